package dev.trivet.coordinator.backup;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import dev.trivet.storage.backup.BackupMessages.SectionArchive;
import dev.trivet.storage.backup.BackupMessages.TransferId;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Has all workers load a backup's rows into a table of {@code transaction}. They hash each row
 * again, so the bucket counts of the two clusters need no relation.
 */
public record TableRestorer(
    Transport transport,
    Membership membership,
    Transaction transaction,
    BackupManifest backup,
    StoreLocation location) {
  /** Bounds the work that a failure repeats, unless one load of the backup is larger. */
  private static final double LOAD_BYTES_PER_MEMORY_BYTE = 0.25;

  /** The part of the free space that the staged rows of one load may take. */
  private static final double STAGED_SPACE_FRACTION = 0.3;

  private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

  public void restoreTable(Table source, long tableId) {
    TableVersion rows = backup.getTableVersion(source);
    for (List<StoredLoad> loads :
        Groups.cutByWeight(rows.loads(), StoredLoad::storedBytes, getMaxLoadBytes())) {
      restoreLoads(source, tableId, rows.withLoads(loads));
    }
  }

  /**
   * Staged rows can take many times their stored size, so each new load takes only as many buckets
   * as fit without any encoding. Consecutive buckets are spread evenly over the workers.
   */
  private void restoreLoads(Table source, long tableId, TableVersion rows) {
    long expectedRowCount = rows.loads().stream().mapToLong(StoredLoad::getLiveRowCount).sum();
    double stagedBytes = expectedRowCount * estimateStagedRowBytes(source.statistics());
    List<Integer> buckets = findFilledBuckets(rows);
    AtomicLong rowCount = new AtomicLong();
    for (int start = 0; start < buckets.size(); ) {
      double fraction = stagedBytes <= getMaxLoadBytes() ? 1 : fetchMaxStagedBytes() / stagedBytes;
      int count = Math.clamp((long) (fraction * buckets.size()), 1, buckets.size() - start);
      List<Integer> selectedBuckets = buckets.subList(start, start + count);
      WorkerRetry.runWithRetries(
          transport,
          membership,
          id -> {
            Load load = transaction.beginLoadWithLabels(tableId, source.name(), source.layout());
            try {
              WriteSummary summary = writeRows(id, rows, selectedBuckets, load.getTarget());
              load.finish(summary);
              rowCount.addAndGet(summary.getRowCount());
            } catch (TrivetException e) {
              transaction.abortLoad(load);
              throw e;
            }
          });
      start += count;
    }
    if (rowCount.get() != expectedRowCount) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the backup files of table \"%s\" have %d rows; expected %d"
              .formatted(rows.tableName(), rowCount.get(), expectedRowCount));
    }
  }

  private long getMaxLoadBytes() {
    return (long)
        (LOAD_BYTES_PER_MEMORY_BYTE
            * membership.getUpWorkers().stream().mapToLong(WorkerStatus::memoryBytes).sum());
  }

  /** Returns the bytes of one replica that the workers can stage together. */
  private double fetchMaxStagedBytes() {
    Map<String, CompletableFuture<Inventory>> calls =
        transport.callAll(
            membership.getUpWorkers().stream().map(WorkerStatus::getNodeId).toList(),
            new ListInventory());
    Futures.awaitQuietly(calls.values(), INVENTORY_TIMEOUT);
    long minFreeBytes =
        Futures.getResults(calls).values().stream().mapToLong(Inventory::freeBytes).min().orElse(0);
    return Math.max(
        (double) getMaxLoadBytes(),
        STAGED_SPACE_FRACTION * minFreeBytes * calls.size() / ReplicaMap.REPLICA_COUNT);
  }

  private static double estimateStagedRowBytes(TableStatistics statistics) {
    double valueBytes = statistics.columns().stream().mapToLong(ColumnStatistics::valueBytes).sum();
    return Long.BYTES * statistics.columns().size()
        + valueBytes / Math.max(1, statistics.rowCount());
  }

  private static List<Integer> findFilledBuckets(TableVersion rows) {
    return IntStream.range(0, rows.bucketCount())
        .filter(
            bucket ->
                rows.loads().stream()
                    .anyMatch(load -> rows.findStoredBuckets(load, new int[] {bucket}).length > 0))
        .boxed()
        .toList();
  }

  private WriteSummary writeRows(
      TransferId id, TableVersion source, List<Integer> buckets, LoadTarget target) {
    List<String> nodeIds = target.replicaMap().nodeIds();
    SectionArchive archive = new SectionArchive(location, backup.clusterId());
    Map<String, RestoreRows> requests = new HashMap<>();
    for (int index = 0; index < buckets.size(); index++) {
      requests
          .computeIfAbsent(
              nodeIds.get(index % nodeIds.size()),
              _ -> new RestoreRows(id, archive, source, new ArrayList<>(), target))
          .buckets()
          .add(buckets.get(index));
    }
    return WriteSummary.mergeAll(
        target, WorkerReplies.callWorkers(transport, membership, requests).requireAll());
  }
}
