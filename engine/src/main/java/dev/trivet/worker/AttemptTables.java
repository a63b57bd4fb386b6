package dev.trivet.worker;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.execution.pipeline.FragmentProfiler;
import dev.trivet.execution.pipeline.FragmentTables;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.Storage;
import dev.trivet.storage.scan.ParsedIndexes;
import dev.trivet.storage.scan.SharedReads;
import dev.trivet.storage.scan.SplitSource;
import dev.trivet.storage.table.TableVersion;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives the scan nodes of one attempt their sources. */
record AttemptTables(
    FragmentAttempt attempt,
    Storage storage,
    FragmentProfiler profiler,
    int batchRowCount,
    int laneCount,
    CompletableFuture<Void> diskLag,
    Map<Long, SharedReads> sharedReadsByTableId,
    @Nullable ParsedIndexes indexes)
    implements FragmentTables {
  @Override
  public SplitSource openSource(Scan scan) {
    return new TableSource(this, scan);
  }

  @Override
  public FragmentTables getSliceTables() {
    return new AttemptTables(
        attempt, storage, profiler, batchRowCount, 1, diskLag, Map.of(), attempt.sliceIndexes);
  }

  @Override
  public CompletableFuture<Void> getPrefetchSignal() {
    return storage.getPrefetchSignal();
  }

  @Override
  public Optional<BatchReader> openTableCopy(Scan scan) {
    int[] columnIndexes = scan.columns().stream().mapToInt(ScanColumn::storageIndex).toArray();
    return attempt
        .tableCopies
        .findCopy(scan.tableId())
        .map(copy -> BatchCodec.openReader(findTable(scan).types(), columnIndexes, copy));
  }

  private TableVersion findTable(Scan scan) {
    return attempt.request.getTable(scan.tableId());
  }
}
