package dev.trivet.coordinator.transaction;

import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedRowMerger;
import dev.trivet.storage.write.StagedRowMerger.BatchSource;
import dev.trivet.storage.write.StagedRowMerger.ListStagedBuckets;
import dev.trivet.storage.write.StagedRowMerger.MergeStagedRows;
import dev.trivet.storage.write.StagedRowMerger.MergedSections;
import dev.trivet.storage.write.StagedRowMerger.StagedBuckets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the staged rows of buckets that no replica has sealed, and has one worker seal each through
 * {@link StagedRowMerger}.
 */
final class SectionRecovery {
  private final Transport transport;
  private final Membership membership;
  private final LoadTarget target;
  private final long[] rowCounts;

  /** {@code rowCounts} has what the writers have sent to each bucket. */
  SectionRecovery(Transport transport, Membership membership, LoadTarget target, long[] rowCounts) {
    this.transport = transport;
    this.membership = membership;
    this.target = target;
    this.rowCounts = rowCounts;
  }

  /** Returns false for an error that the rows cause, and that every worker would repeat. */
  static boolean isRecoverable(TrivetException error) {
    return Retry.ON_SAME_REPLICA.appliesTo(error) || Retry.ON_OTHER_WORKERS.appliesTo(error);
  }

  /**
   * Seals each bucket on one of its {@code candidatesByBucket}. Calls no worker if a bucket has no
   * candidate, or too few rows on the workers that are up.
   */
  WorkerReplies<MergedSections> sealBuckets(Map<Integer, List<String>> candidatesByBucket) {
    Map<String, StagedBuckets> inventories = listInventories(candidatesByBucket.keySet());
    Map<String, Map<Integer, List<BatchSource>>> sourcesByNode = new HashMap<>();
    for (Map.Entry<Integer, List<String>> entry : candidatesByBucket.entrySet()) {
      int bucket = entry.getKey();
      Map<BatchSource, Long> sources = findSources(bucket, inventories);
      Optional<String> nodeId =
          findSealedHolder(bucket, inventories)
              .or(() -> chooseCandidate(bucket, entry.getValue(), sources));
      if (nodeId.isEmpty()) {
        return new WorkerReplies<>(Map.of(), Map.of());
      }
      sourcesByNode
          .computeIfAbsent(nodeId.get(), _ -> new TreeMap<>())
          .put(bucket, new ArrayList<>(sources.keySet()));
    }
    Map<String, MergeStagedRows> requests = new HashMap<>();
    sourcesByNode.forEach((nodeId, sources) -> requests.put(nodeId, createRequest(sources)));
    WorkerReplies<MergedSections> replies =
        WorkerReplies.callWorkers(transport, membership, requests);
    replies
        .responses()
        .values()
        .forEach(reply -> reply.sealed().sections().forEach(this::checkRowCount));
    return replies;
  }

  /** Frees the staged rows of all workers but {@code sealingIds}, and the space for the copies. */
  void discardStagedRows(Set<String> sealingIds) {
    Map<String, DiscardStagedRows> requests = new HashMap<>();
    membership
        .getUpWorkers()
        .forEach(
            worker ->
                requests.put(worker.getNodeId(), new DiscardStagedRows(List.of(target.loadId()))));
    requests.keySet().removeAll(sealingIds);
    var _ = WorkerReplies.callWorkers(transport, membership, requests);
  }

  private Map<String, StagedBuckets> listInventories(Set<Integer> buckets) {
    ListStagedBuckets request =
        new ListStagedBuckets(
            target.loadId(), buckets.stream().mapToInt(Integer::intValue).toArray());
    Map<String, ListStagedBuckets> requests = new HashMap<>();
    membership.getUpWorkers().forEach(worker -> requests.put(worker.getNodeId(), request));
    return WorkerReplies.callWorkers(transport, membership, requests).responses();
  }

  /** Returns the row count of each source. */
  private Map<BatchSource, Long> findSources(int bucket, Map<String, StagedBuckets> inventories) {
    Map<BatchSource, Long> sources = new HashMap<>();
    inventories.forEach(
        (nodeId, inventory) -> {
          for (int stagedBucket : new int[] {bucket, bucket + rowCounts.length}) {
            Long rowCount = inventory.rowCounts().get(stagedBucket);
            if (rowCount != null) {
              sources.put(new BatchSource(nodeId, stagedBucket), rowCount);
            }
          }
        });
    return sources;
  }

  /** A seal that has failed may have written some buckets, and has then freed their staged rows. */
  private static Optional<String> findSealedHolder(
      int bucket, Map<String, StagedBuckets> inventories) {
    return inventories.entrySet().stream()
        .filter(entry -> entry.getValue().sealedBuckets().contains(bucket))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the candidate that has to fetch the fewest rows. */
  private Optional<String> chooseCandidate(
      int bucket, List<String> candidateIds, Map<BatchSource, Long> sources) {
    return sources.values().stream().mapToLong(Long::longValue).sum() < rowCounts[bucket]
        ? Optional.empty()
        : candidateIds.stream()
            .max(
                Comparator.comparingLong(
                    nodeId -> sources.getOrDefault(new BatchSource(nodeId, bucket), 0L)));
  }

  private MergeStagedRows createRequest(Map<Integer, List<BatchSource>> sourcesByBucket) {
    return new MergeStagedRows(
        new SealLoad(
            target.loadId(),
            target.layout(),
            rowCounts.length,
            sourcesByBucket.keySet().stream().mapToInt(Integer::intValue).toArray(),
            sourcesByBucket.keySet().stream().mapToLong(bucket -> rowCounts[bucket]).toArray()),
        sourcesByBucket);
  }

  /** No second replica confirms such a section by its checksum. */
  private void checkRowCount(SectionSummary section) {
    if (section.rowCount() != rowCounts[section.bucket()]) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "bucket %d of load %d has %d rows, but the writers sent %d"
              .formatted(
                  section.bucket(),
                  target.loadId(),
                  section.rowCount(),
                  rowCounts[section.bucket()]));
    }
  }
}
