package dev.trivet.coordinator.transaction;

import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedRowMerger;
import dev.trivet.storage.write.StagedRowMerger.BatchSource;
import dev.trivet.storage.write.StagedRowMerger.MergeStagedRows;
import dev.trivet.storage.write.StagedRowMerger.MergedSections;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Finds the staged rows of buckets that no replica has sealed, and has one worker seal each through
 * {@link StagedRowMerger}.
 */
final class SectionRecovery {
  /** A fetched row is read, sent and spilled before it is sealed. */
  private static final int FETCH_WEIGHT = 3;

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
    StagingInventory inventory =
        StagingInventory.fetchInventory(transport, membership, target, candidatesByBucket.keySet());
    Map<String, Map<Integer, List<BatchSource>>> sourcesByNode = new HashMap<>();
    Map<String, Long> workByNode = new HashMap<>();
    for (Map.Entry<Integer, List<String>> entry : candidatesByBucket.entrySet()) {
      int bucket = entry.getKey();
      Map<BatchSource, Long> sources = inventory.findSources(bucket);
      Optional<String> nodeId =
          inventory
              .findSealedHolder(bucket)
              .or(() -> chooseCandidate(bucket, entry.getValue(), sources, workByNode));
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
    listOtherWorkers(sealingIds).forEach(nodeId -> requests.put(nodeId, createDiscardRequest()));
    var _ = WorkerReplies.callWorkers(transport, membership, requests);
  }

  /** Like {@link #discardStagedRows}, but waits for no worker. */
  void startDiscard(Set<String> sealingIds) {
    var _ = transport.callAll(listOtherWorkers(sealingIds), createDiscardRequest());
  }

  private List<String> listOtherWorkers(Set<String> excludedIds) {
    return membership.getUpWorkers().stream()
        .map(WorkerStatus::getNodeId)
        .filter(nodeId -> !excludedIds.contains(nodeId))
        .toList();
  }

  private DiscardStagedRows createDiscardRequest() {
    return new DiscardStagedRows(List.of(target.loadId()));
  }

  /**
   * Returns the candidate that would have the least work, and adds it to {@code workByNode}: the
   * rows that it seals, and those that it has to fetch.
   */
  private Optional<String> chooseCandidate(
      int bucket,
      List<String> candidateIds,
      Map<BatchSource, Long> sources,
      Map<String, Long> workByNode) {
    long rowCount = rowCounts[bucket];
    Map<String, Long> stagedCounts = new HashMap<>();
    sources.forEach((source, count) -> stagedCounts.merge(source.nodeId(), count, Long::sum));
    if (stagedCounts.values().stream().mapToLong(Long::longValue).sum() < rowCount) {
      return Optional.empty();
    }
    ToLongFunction<String> getWork =
        nodeId ->
            workByNode.getOrDefault(nodeId, 0L)
                + rowCount
                + FETCH_WEIGHT * Math.max(0, rowCount - stagedCounts.getOrDefault(nodeId, 0L));
    Optional<String> chosenId = candidateIds.stream().min(Comparator.comparingLong(getWork));
    chosenId.ifPresent(nodeId -> workByNode.put(nodeId, getWork.applyAsLong(nodeId)));
    return chosenId;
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
