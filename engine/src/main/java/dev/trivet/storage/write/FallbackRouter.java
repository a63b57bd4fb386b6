package dev.trivet.storage.write;

import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.ReplicaMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one writer's batches to another worker once all replicas of their bucket have failed. A
 * replica whose disks are full, or that has shut down, keeps the batches that it has acknowledged,
 * so {@link StagedRowMerger} finds each batch somewhere.
 *
 * <p>A fallback may receive a batch twice, or one that it already has as a replica. So it stages
 * them under the bucket's number plus the bucket count, which is never sealed.
 */
final class FallbackRouter {
  /** Bounds the time for which a writer that reaches no worker tries. */
  private static final int MAX_CANDIDATE_COUNT = 5;

  /** A second sender to a worker that may have restarted, opened at {@code lastSequence}. */
  private record ReopenedSender(ReplicaSender sender, int lastSequence) {}

  private final ReplicaMap replicaMap;
  private final Function<String, ReplicaSender> openSender;
  private final Function<String, ReplicaSender> createSender;
  private final Map<String, ReopenedSender> reopenedSenders = new HashMap<>();
  private final Map<Integer, ReplicaSender> sendersByBucket = new HashMap<>();
  private boolean toleratesRestarts;
  private boolean isExhausted;
  private int maxSequence;
  private int previousSequence;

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
   * Also falls back after a closed connection. Only the seal shows whether that was a crash, which
   * loses the staged rows, so a writer whose statement can restart should fail at once instead.
   */
  void tolerateRestarts() {
    toleratesRestarts = true;
  }

  Stream<ReplicaSender> streamReopenedSenders() {
    return reopenedSenders.values().stream().map(ReopenedSender::sender);
  }

  /**
   * Returns whether the writer can continue, although all replicas of {@code bucket} have failed.
   */
  boolean acceptsBucket(int bucket) {
    return !isExhausted
        && replicaMap.getReplicas(bucket).stream()
            .anyMatch(nodeId -> mayKeepRows(openSender.apply(nodeId).getFailure()));
  }

  /** Drops {@code entry} if {@link #acceptsBucket} is false afterwards. */
  void sendBatch(BatchEntry entry) {
    int bucketCount = replicaMap.getBucketCount();
    int bucket = entry.bucket() % bucketCount;
    // Each replica's sender passes the same batch on.
    if (!acceptsBucket(bucket)
        || (entry.bucket() == bucket && entry.sequence() == previousSequence)) {
      return;
    }
    previousSequence = entry.sequence();
    maxSequence = Math.max(maxSequence, entry.sequence());
    ReplicaSender sender = chooseSender(bucket).orElse(null);
    if (sender == null) {
      isExhausted = true;
      return;
    }
    sendersByBucket.put(bucket, sender);
    sender.addBatch(
        new BatchEntry(bucket + bucketCount, entry.sequence(), entry.summary(), entry.bytes()));
  }

  private Optional<ReplicaSender> chooseSender(int bucket) {
    ReplicaSender current = sendersByBucket.get(bucket);
    if (current != null && current.getFailure() == null) {
      return Optional.of(current);
    }
    List<String> nodeIds = replicaMap.nodeIds();
    return Stream.concat(
            replicaMap.getReplicas(bucket).stream(),
            IntStream.range(0, nodeIds.size())
                .mapToObj(offset -> nodeIds.get((bucket + offset) % nodeIds.size())))
        .distinct()
        .filter(nodeId -> !isDiskFailure(openSender.apply(nodeId).getFailure()))
        .limit(MAX_CANDIDATE_COUNT)
        .map(this::findWorkingSender)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Connects to a worker again at most once for each new batch, so that the attempts end. */
  private @Nullable ReplicaSender findWorkingSender(String nodeId) {
    ReopenedSender reopened = reopenedSenders.get(nodeId);
    ReplicaSender sender = reopened == null ? openSender.apply(nodeId) : reopened.sender;
    if (sender.getFailure() == null) {
      return sender;
    }
    if (!mayBeRestart(sender.getFailure())
        || (reopened != null && reopened.lastSequence == maxSequence)) {
      return null;
    }
    ReplicaSender created = createSender.apply(nodeId);
    reopenedSenders.put(nodeId, new ReopenedSender(created, maxSequence));
    return created;
  }

  private boolean mayKeepRows(@Nullable TrivetException failure) {
    return isDiskFailure(failure) || mayBeRestart(failure);
  }

  private boolean mayBeRestart(@Nullable TrivetException failure) {
    return toleratesRestarts
        && failure != null
        && Retry.ON_OTHER_WORKERS.appliesTo(failure)
        && !isDiskFailure(failure)
        && !(failure.getCause() instanceof TimeoutException);
  }

  private static boolean isDiskFailure(@Nullable TrivetException failure) {
    return failure != null
        && (failure.getSqlState() == SqlState.DISK_FULL
            || failure.getSqlState() == SqlState.IO_ERROR);
  }
}
