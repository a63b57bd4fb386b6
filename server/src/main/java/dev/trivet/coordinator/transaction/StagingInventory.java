package dev.trivet.coordinator.transaction;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedRowMerger.BatchSource;
import dev.trivet.storage.write.StagedRowMerger.ListStagedBuckets;
import dev.trivet.storage.write.StagedRowMerger.StagedBuckets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the workers that are up have staged of one load with {@code bucketCount} buckets. */
record StagingInventory(int bucketCount, WorkerReplies<StagedBuckets> replies) {
  /** Also asks which of {@code buckets} the workers have sealed. */
  static StagingInventory fetchInventory(
      Transport transport, Membership membership, LoadTarget target, Set<Integer> buckets) {
    ListStagedBuckets request =
        new ListStagedBuckets(
            target.loadId(), buckets.stream().mapToInt(Integer::intValue).toArray());
    Map<String, ListStagedBuckets> requests = new HashMap<>();
    membership.getUpWorkers().forEach(worker -> requests.put(worker.getNodeId(), request));
    return new StagingInventory(
        target.replicaMap().getBucketCount(),
        WorkerReplies.callWorkers(transport, membership, requests));
  }

  boolean isComplete() {
    return replies.errors().isEmpty();
  }

  /** Returns the row count of each source. */
  Map<BatchSource, Long> findSources(int bucket) {
    Map<BatchSource, Long> sources = new HashMap<>();
    replies
        .responses()
        .forEach(
            (nodeId, staged) -> {
              for (int stagedBucket : new int[] {bucket, bucket + bucketCount}) {
                Long rowCount = staged.rowCounts().get(stagedBucket);
                if (rowCount != null) {
                  sources.put(new BatchSource(nodeId, stagedBucket), rowCount);
                }
              }
            });
    return sources;
  }

  /** A seal that has failed may have written some buckets, and has then freed their staged rows. */
  Optional<String> findSealedHolder(int bucket) {
    return replies.responses().entrySet().stream()
        .filter(entry -> entry.getValue().sealedBuckets().contains(bucket))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
