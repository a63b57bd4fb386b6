package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedRowMerger.BatchSource;
import dev.trivet.storage.write.StagedRowMerger.BucketCopy;
import dev.trivet.storage.write.StagedRowMerger.CopyStagedBatches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a worker's failure, gives each staged batch of a running load a second copy again. The
 * writers do that for the batches that they send later. A <em>pass</em> of copies runs when the
 * worker returns, or has been away for the failure timeout. More follow at doubling intervals,
 * because a batch that the worker had acknowledged may reach its other replica late.
 *
 * <p>A pass only adds copies, which a seal identifies by writer and sequence number, so it can fail
 * or overlap any other step. Without a failure, nothing runs. Thread-safe.
 */
final class StagedRowReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(StagedRowReplicator.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration FIRST_PASS_INTERVAL = Duration.ofSeconds(1);

  /** Copies that keep failing, as on full disks, must not keep a worker from becoming ready. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final Clock clock = Clock.getSystemClock();
  private final Transport transport;
  private final Membership membership;
  private final FailureDiagnoser diagnoser;
  private final Duration failureTimeout;
  private final Placement placement;
  private final LoadTarget target;

  /** The workers that have failed since the load began. */
  private final Set<String> failedIds = new HashSet<>();

  /** Those of {@link #failedIds} for which no pass has succeeded since their return. */
  private final Set<String> pendingIds = new HashSet<>();

  private long failureCount;
  private int failedAttemptCount;
  private long nextPassNanos;
  private Duration passInterval = FIRST_PASS_INTERVAL;
  private boolean isCopyingStopped;
  private boolean isClosed;

  StagedRowReplicator(Transactions transactions, Placement placement, LoadTarget target) {
    transport = transactions.getTransport();
    membership = transactions.getMembership();
    diagnoser = transactions.getDiagnoser();
    failureTimeout = transactions.getFailureTimeout();
    this.placement = placement;
    this.target = target;
  }

  /** Does not block. */
  synchronized void recordFailure(String nodeId) {
    if (isClosed) {
      return;
    }
    failedIds.add(nodeId);
    pendingIds.add(nodeId);
    failedAttemptCount = 0;
    passInterval = FIRST_PASS_INTERVAL;
    long deadlineNanos = clock.getNanoTime() + failureTimeout.toNanos();
    if (failureCount++ == 0) {
      nextPassNanos = deadlineNanos;
      Thread.startVirtualThread(this::runPasses);
    } else if (deadlineNanos - nextPassNanos < 0) {
      nextPassNanos = deadlineNanos;
    }
  }

  synchronized boolean hasSeenFailure() {
    return failureCount > 0;
  }

  /** Returns the workers that must not be ready, because a second failure could lose rows. */
  synchronized Set<String> getPendingIds() {
    return Set.copyOf(pendingIds);
  }

  /** At the seal, which makes the second copies itself. Failed workers then stay pending. */
  synchronized void stopCopying() {
    isCopyingStopped = true;
  }

  synchronized void close() {
    isCopyingStopped = true;
    isClosed = true;
    pendingIds.clear();
  }

  private void runPasses() {
    while (true) {
      long startFailureCount;
      Set<String> knownFailedIds;
      Set<String> knownPendingIds;
      boolean isDue;
      boolean isRetry;
      synchronized (this) {
        if (isCopyingStopped) {
          return;
        }
        startFailureCount = failureCount;
        knownFailedIds = new HashSet<>(failedIds);
        knownPendingIds = Set.copyOf(pendingIds);
        isDue = clock.getNanoTime() - nextPassNanos >= 0;
        isRetry = failedAttemptCount > 0;
      }
      List<String> returnedIds = knownPendingIds.stream().filter(membership::isUp).toList();
      // A worker that has shut down has saved its staged rows, and normally returns soon.
      if (returnedIds.isEmpty()
          ? isDue && knownPendingIds.stream().noneMatch(this::isStopped)
          : isDue || !isRetry) {
        recordPass(tryCopyBatches(knownFailedIds), startFailureCount, returnedIds);
      }
      clock.sleep(POLL_INTERVAL);
    }
  }

  private boolean isStopped(String nodeId) {
    return membership.findWorker(nodeId).filter(diagnoser::hasAnnouncedShutdown).isPresent();
  }

  private synchronized void recordPass(
      boolean hasSucceeded, long startFailureCount, List<String> returnedIds) {
    // A seal frees staged rows, so a pass that overlaps it may have found nothing to copy.
    if (failureCount != startFailureCount || isCopyingStopped) {
      return;
    }
    if (!returnedIds.isEmpty()) {
      passInterval = failedAttemptCount == 0 ? FIRST_PASS_INTERVAL : passInterval;
      if (hasSucceeded || ++failedAttemptCount == MAX_ATTEMPT_COUNT) {
        returnedIds.forEach(pendingIds::remove);
        failedAttemptCount = 0;
      }
    }
    nextPassNanos = clock.getNanoTime() + passInterval.toNanos();
    passInterval = passInterval.multipliedBy(2);
  }

  private boolean tryCopyBatches(Set<String> affectedIds) {
    try {
      return copyBatches(affectedIds);
    } catch (RuntimeException error) {
      LOG.warn("could not copy staged rows of load {}", target.loadId(), error);
      return false;
    }
  }

  /** Runs one pass, and returns whether all workers that are up have done their part. */
  private boolean copyBatches(Set<String> affectedIds) {
    Set<String> upIds =
        membership.getUpWorkers().stream().map(WorkerStatus::getNodeId).collect(Collectors.toSet());
    List<String> downIds =
        placement.getNodeIds().stream().filter(nodeId -> !upIds.contains(nodeId)).toList();
    affectedIds.addAll(downIds);
    Set<String> avoidedIds = membership.getAvoidedIds();
    StagingInventory inventory =
        StagingInventory.fetchInventory(transport, membership, target, Set.of());
    int bucketCount = target.replicaMap().getBucketCount();
    Map<String, CopyStagedBatches> requests = new HashMap<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      List<String> replicaIds = target.replicaMap().getReplicas(bucket);
      List<BatchSource> sources = List.copyOf(inventory.findSources(bucket).keySet());
      boolean isIntact =
          replicaIds.stream().noneMatch(affectedIds::contains)
              && sources.stream().allMatch(source -> source.stagedBucket() < bucketCount);
      if (!isIntact && !sources.isEmpty()) {
        List<String> targetIds = placement.chooseReplicas(bucket, replicaIds, downIds, avoidedIds);
        for (String nodeId : targetIds) {
          requests
              .computeIfAbsent(
                  nodeId,
                  _ -> new CopyStagedBatches(target.loadId(), bucketCount, new ArrayList<>()))
              .copies()
              .add(new BucketCopy(bucket, sources, targetIds));
        }
      }
    }
    WorkerReplies<Boolean> replies = WorkerReplies.callWorkers(transport, membership, requests);
    replies
        .errors()
        .forEach(
            (nodeId, error) ->
                LOG.warn(
                    "could not copy staged rows of load {} to {}: {}",
                    target.loadId(),
                    nodeId,
                    error.getMessage()));
    return inventory.isComplete()
        && replies.errors().isEmpty()
        && !replies.responses().containsValue(false);
  }
}
