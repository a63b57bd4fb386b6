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
import dev.trivet.io.external.StoreLocation;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import dev.trivet.storage.backup.BackupMessages.SectionArchive;
import dev.trivet.storage.backup.BackupMessages.TransferId;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /** Bounds the staged rows on each disk, and the work that a failure repeats. */
  private static final double LOAD_BYTES_PER_MEMORY_BYTE = 0.25;

  public void restoreTable(Table source, long tableId) {
    TableVersion rows = backup.getTableVersion(source);
    double maxBytes =
        LOAD_BYTES_PER_MEMORY_BYTE
            * membership.getUpWorkers().stream().mapToLong(WorkerStatus::memoryBytes).sum();
    for (List<StoredLoad> loads :
        Groups.cutByWeight(rows.loads(), StoredLoad::storedBytes, (long) maxBytes)) {
      WorkerRetry.runWithRetries(
          transport,
          membership,
          id -> {
            Load load = transaction.beginLoadWithLabels(tableId, source.name(), source.layout());
            try {
              load.finish(writeRows(id, rows.withLoads(loads), load.getTarget()));
            } catch (TrivetException e) {
              transaction.abortLoad(load);
              throw e;
            }
          });
    }
  }

  private WriteSummary writeRows(TransferId id, TableVersion source, LoadTarget target) {
    List<String> nodeIds = target.replicaMap().nodeIds();
    SectionArchive archive = new SectionArchive(location, backup.clusterId());
    Map<String, RestoreRows> requests = new HashMap<>();
    int[] buckets =
        IntStream.range(0, source.bucketCount())
            .filter(
                bucket ->
                    source.loads().stream()
                        .anyMatch(
                            load -> source.findStoredBuckets(load, new int[] {bucket}).length > 0))
            .toArray();
    for (int index = 0; index < buckets.length; index++) {
      requests
          .computeIfAbsent(
              nodeIds.get(index % nodeIds.size()),
              _ -> new RestoreRows(id, archive, source, new ArrayList<>(), target))
          .buckets()
          .add(buckets[index]);
    }
    WriteSummary summary =
        WriteSummary.mergeAll(
            target, WorkerReplies.callWorkers(transport, membership, requests).requireAll());
    long expectedRowCount = source.loads().stream().mapToLong(StoredLoad::getLiveRowCount).sum();
    if (summary.getRowCount() != expectedRowCount) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the backup files of table \"%s\" have %d rows; expected %d"
              .formatted(source.tableName(), summary.getRowCount(), expectedRowCount));
    }
    return summary;
  }
}
