package dev.trivet.worker;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.execution.pipeline.FragmentProfiler;
import dev.trivet.execution.pipeline.FragmentTables;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.Storage;
import dev.trivet.storage.scan.ParallelScan;
import dev.trivet.storage.scan.ReadAhead;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.SharedReads;
import dev.trivet.storage.table.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Translates the scan nodes of one attempt to requests of the worker's storage. */
record AttemptTables(
    FragmentAttempt attempt,
    Storage storage,
    FragmentProfiler profiler,
    int batchRowCount,
    CompletableFuture<Void> diskLag,
    Map<Long, SharedReads> sharedReadsByTableId)
    implements FragmentTables {
  @Override
  public ReadAhead createReadAhead(Scan scan) {
    return storage.createReadAhead(attempt.account, sharedReadsByTableId.get(scan.tableId()));
  }

  @Override
  public ParallelScan planScan(
      Scan scan, int[] buckets, List<ScanFilter> filters, ReadAhead readAhead, int readOrder) {
    return storage.planScan(
        createRequest(scan, buckets, filters, readOrder),
        attempt.laneCount,
        readAhead,
        profiler.getScanCounters(scan),
        diskLag);
  }

  @Override
  public void visitPages(Scan scan, int[] buckets, List<ScanFilter> filters) {
    ParallelScan pages =
        storage.planScan(
            createRequest(scan, buckets, filters, 0),
            1,
            storage.createReadAhead(attempt.account, null),
            new ScanCounters(),
            diskLag);
    pages.startReads();
    try (BatchReader reader = pages.openReaders(List.of(filters)).getFirst()) {
      while (reader.read() != null) {}
    }
  }

  private ScanRequest createRequest(
      Scan scan, int[] buckets, List<ScanFilter> filters, int readOrder) {
    int[] storageIndexes = new int[scan.columns().size()];
    Column[] columns = new Column[storageIndexes.length];
    for (int index = 0; index < columns.length; index++) {
      storageIndexes[index] = scan.columns().get(index).storageIndex();
      columns[index] = scan.columns().get(index).column();
    }
    return new ScanRequest(
        findTable(scan),
        buckets,
        storageIndexes,
        filters,
        Column.findIndexes(scan.outputs(), List.of(columns)),
        batchRowCount,
        attempt.request.options().usesBufferCache(),
        attempt.account,
        readOrder,
        attempt.replicaShares);
  }

  @Override
  public boolean isClustered(Scan scan, int[] buckets, ScanColumn column) {
    return storage.isClustered(findTable(scan), buckets, column.storageIndex(), column.domain());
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
