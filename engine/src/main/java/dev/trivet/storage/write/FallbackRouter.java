package dev.trivet.storage.write;

import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.ReplicaMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one writer's batches to other workers in place of failed replicas, so that each batch is
 * staged twice, or at least once. {@link StagedRowMerger} finds each batch somewhere. A failed
 * worker is used again once it answers a probe, and no batch that has another destination waits for
 * that.
 *
 * <p>A fallback may receive a batch twice, or one that it already has as a replica. So it stages
 * them under the bucket's number plus the bucket count, which is never sealed.
 */
final class FallbackRouter {
  /** Bounds the time for which a writer that reaches no worker tries. */
  private static final int MAX_CANDIDATE_COUNT = 5;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** For how long after its start a probe can delay a batch that lacks a destination. */
  private static final Duration PROBE_WAIT = Duration.ofSeconds(2);

  /** A second sender to a worker that may have restarted, opened at {@code lastSequence}. */
  private record ReopenedSender(ReplicaSender sender, int lastSequence) {}

  /** A liveness test of the worker of {@code failedSender}. */
  private record Probe(ReplicaSender failedSender, CompletableFuture<?> reply, long startNanos) {}

  private final ReplicaMap replicaMap;
  private final Function<String, ReplicaSender> openSender;
  private final Function<String, ReplicaSender> createSender;
  private final Map<String, ReopenedSender> reopenedSenders = new HashMap<>();
  private final Map<String, Probe> probes = new HashMap<>();
  private boolean toleratesRestarts;
  private boolean isExhausted;
  private int maxSequence;
  private int previousSequence;
  private int previousWorkingCount;

  /**
   * @param openSender returns the writer's own sender to a worker
   * @param createSender returns a new one
   */
  FallbackRouter(
      ReplicaMap replicaMap,
      Function<String, ReplicaSender> openSender,
      Function<String, ReplicaSender> createSender) {
    this.replicaMap = replicaMap;
    this.openSender = openSender;
    this.createSender = createSender;
  }

  /**
   * Also replaces each replica whose connection is lost. Without this, only a bucket whose replicas
   * have all failed gets a fallback, and only after a disk failure: that suffices for a writer
   * whose statement can restart.
   */
  void tolerateRestarts() {
    toleratesRestarts = true;
  }

  Stream<ReplicaSender> streamReopenedSenders() {
    return reopenedSenders.values().stream().map(ReopenedSender::sender);
  }

  /** Permits one more probe of each failed worker. */
  void renewProbes() {
    probes
        .values()
        .removeIf(
            probe ->
                probe.reply.isCompletedExceptionally()
                    || probe.failedSender != getLatestSender(probe.failedSender.getNodeId()));
  }

  /**
   * Returns whether the writer can continue, although all replicas of {@code bucket} have failed.
   * If all are silent, the fault is probably that of the writer's own link.
   */
  boolean acceptsBucket(int bucket) {
    List<String> nodeIds = replicaMap.getReplicas(bucket);
    return !isExhausted
        && (nodeIds.stream().anyMatch(this::mayKeepRows)
            || !chooseWorkingSenders(nodeIds, 1).isEmpty());
  }

  /**
   * Replaces the failed ones of {@code replicas}, the senders of the bucket of {@code entry}. If
   * that leaves it without any copy, {@link #acceptsBucket} is false afterwards.
   */
  void sendBatch(BatchEntry entry, List<ReplicaSender> replicas) {
    int bucketCount = replicaMap.getBucketCount();
    int bucket = entry.bucket() % bucketCount;
    List<String> workingIds =
        replicas.stream()
            .filter(sender -> sender.getFailure() == null)
            .map(ReplicaSender::getNodeId)
            .toList();
    // Each failed replica's sender passes the same batch on.
    if (entry.bucket() == bucket
        && entry.sequence() == previousSequence
        && workingIds.size() == previousWorkingCount) {
      return;
    }
    previousSequence = entry.sequence();
    previousWorkingCount = workingIds.size();
    maxSequence = Math.max(maxSequence, entry.sequence());
    int lostCount = (int) replicas.stream().filter(this::hasLostConnection).count();
    List<ReplicaSender> fallbacks =
        workingIds.isEmpty()
            ? chooseOnlySenders(bucket, Math.max(1, lostCount))
            : chooseWorkingSenders(listCandidates(bucket, workingIds), lostCount);
    BatchEntry copy =
        new BatchEntry(bucket + bucketCount, entry.sequence(), entry.summary(), entry.bytes());
    fallbacks.forEach(sender -> sender.addBatch(copy));
  }

  /** Returns up to {@code count} senders for a bucket that has no working replica. */
  private List<ReplicaSender> chooseOnlySenders(int bucket, int count) {
    List<ReplicaSender> senders = List.of();
    if (acceptsBucket(bucket)) {
      List<String> candidateIds = listCandidates(bucket, List.of());
      senders = chooseWorkingSenders(candidateIds, count);
      if (senders.isEmpty()) {
        senders =
            candidateIds.stream().filter(this::mayRetry).limit(1).map(this::reopenSender).toList();
      }
    }
    isExhausted |= senders.isEmpty();
    return senders;
  }

  private List<String> listCandidates(int bucket, List<String> excludedIds) {
    List<String> nodeIds = replicaMap.nodeIds();
    return Stream.concat(
            replicaMap.getReplicas(bucket).stream(),
            IntStream.range(0, nodeIds.size())
                .mapToObj(offset -> nodeIds.get((bucket + offset) % nodeIds.size())))
        .distinct()
        .filter(nodeId -> !excludedIds.contains(nodeId))
        .filter(nodeId -> !isDiskFailure(openSender.apply(nodeId).getFailure()))
        .limit(MAX_CANDIDATE_COUNT)
        .toList();
  }

  /** Waits for recent probes only if fewer than {@code count} of {@code nodeIds} work. */
  private List<ReplicaSender> chooseWorkingSenders(List<String> nodeIds, int count) {
    List<ReplicaSender> senders = listWorkingSenders(nodeIds, count);
    if (senders.size() == count) {
      return senders;
    }
    nodeIds.stream().map(probes::get).filter(Objects::nonNull).forEach(FallbackRouter::awaitProbe);
    return listWorkingSenders(nodeIds, count);
  }

  private static void awaitProbe(Probe probe) {
    Duration remaining = PROBE_WAIT.minusNanos(System.nanoTime() - probe.startNanos);
    if (!probe.reply.isDone() && remaining.isPositive()) {
      boolean _ = Futures.awaitQuietly(List.of(probe.reply), remaining);
    }
  }

  private List<ReplicaSender> listWorkingSenders(List<String> nodeIds, int count) {
    return nodeIds.stream()
        .map(this::findWorkingSender)
        .filter(Objects::nonNull)
        .limit(count)
        .toList();
  }

  /** Starts a probe of a worker whose connection is lost, unless it has one. */
  private @Nullable ReplicaSender findWorkingSender(String nodeId) {
    ReplicaSender sender = getLatestSender(nodeId);
    if (!hasLostConnection(sender)) {
      return sender.getFailure() == null ? sender : null;
    }
    Probe probe = probes.computeIfAbsent(nodeId, _ -> startProbe(sender));
    return probe.failedSender == sender && probe.reply.state() == Future.State.SUCCESS
        ? reopenSender(nodeId)
        : null;
  }

  private static Probe startProbe(ReplicaSender sender) {
    return new Probe(
        sender,
        sender.sendProbe().orTimeout(PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS),
        System.nanoTime());
  }

  /** Permits one connection without a probe for each new batch, so that the attempts end. */
  private boolean mayRetry(String nodeId) {
    ReopenedSender reopened = reopenedSenders.get(nodeId);
    return mayBeRestart(getLatestSender(nodeId))
        && (reopened == null || reopened.lastSequence != maxSequence);
  }

  private ReplicaSender reopenSender(String nodeId) {
    ReplicaSender created = createSender.apply(nodeId);
    reopenedSenders.put(nodeId, new ReopenedSender(created, maxSequence));
    return created;
  }

  private ReplicaSender getLatestSender(String nodeId) {
    ReopenedSender reopened = reopenedSenders.get(nodeId);
    return reopened == null ? openSender.apply(nodeId) : reopened.sender;
  }

  private boolean mayKeepRows(String nodeId) {
    ReplicaSender sender = openSender.apply(nodeId);
    return isDiskFailure(sender.getFailure())
        || mayBeRestart(sender)
        || reopenedSenders.containsKey(nodeId);
  }

  private boolean mayBeRestart(ReplicaSender sender) {
    return hasLostConnection(sender)
        && !(Objects.requireNonNull(sender.getFailure()).getCause() instanceof TimeoutException);
  }

  /** Is false without {@link #tolerateRestarts}. */
  private boolean hasLostConnection(ReplicaSender sender) {
    TrivetException failure = sender.getFailure();
    return toleratesRestarts
        && failure != null
        && Retry.ON_OTHER_WORKERS.appliesTo(failure)
        && !isDiskFailure(failure);
  }

  private static boolean isDiskFailure(@Nullable TrivetException failure) {
    return failure != null
        && (failure.getSqlState() == SqlState.DISK_FULL
            || failure.getSqlState() == SqlState.IO_ERROR);
  }
}
