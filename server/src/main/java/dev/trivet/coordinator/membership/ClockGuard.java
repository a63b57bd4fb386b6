package dev.trivet.coordinator.membership;

import dev.trivet.catalog.CatalogClock;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.PeriodicTask;
import dev.trivet.node.ReadClock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this coordinator's clock with those of its <em>references</em>: the other coordinators,
 * or a few workers if there is none. The clock is <em>skewed</em> if it is far ahead of all that
 * have answered, or far behind them. Of three clocks, the median is never skewed.
 *
 * <p>A skewed coordinator refuses transactions rather than use another time, so {@code now()} and
 * the commit times have one source. Samples advance with the monotonic clock, so a step of the
 * local clock is noticed at once, and a commit sends no message. Thread-safe.
 */
public final class ClockGuard implements CatalogClock, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClockGuard.class);
  private static final long MAX_SKEW_MICROS = TimeUnit.SECONDS.toMicros(5);
  private static final int MAX_WORKER_COUNT = 4;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** The bounds of a reference's time minus the local monotonic time. */
  private record Sample(long minOffsetMicros, long maxOffsetMicros) {}

  private final Transport transport;
  private final Clock clock;
  private final Membership membership;
  private final List<String> peerIds;
  private final Duration timeout;
  private final PeriodicTask task;
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> pendingCalls = new ConcurrentHashMap<>();

  /** Whether a transaction has been accepted without any sample. */
  private volatile boolean isUsedUnchecked;

  // Used only by the thread of the task.
  private boolean wasSkewed;

  public ClockGuard(Node node, Membership membership) {
    this.membership = membership;
    transport = node.getTransport();
    clock = node.getClock();
    timeout = node.getConfig().timing().failureTimeout();
    peerIds =
        node.getConfig().getCoordinatorIds().stream()
            .filter(id -> !id.equals(transport.getNodeId()))
            .toList();
    task = new PeriodicTask("clock-guard", SAMPLE_INTERVAL, this::refreshSamples);
    task.start();
  }

  @Override
  public void checkLocalClock() {
    if (isConfirmed()) {
      return;
    }
    // A sample is outdated after a suspension, or after a step of all clocks.
    List<CompletableFuture<Void>> calls = requestSamples();
    long deadlineNanos = clock.getNanoTime() + timeout.toNanos();
    boolean haveCallsEnded = false;
    while (!haveCallsEnded && !isConfirmed() && deadlineNanos - clock.getNanoTime() > 0) {
      haveCallsEnded = Futures.awaitQuietly(calls, POLL_INTERVAL);
    }
    long skewMicros = computeSkewMicros(List.copyOf(samples.values()));
    if (skewMicros != 0) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, describeSkew(skewMicros));
    }
    if (samples.isEmpty()) {
      isUsedUnchecked = true;
    }
  }

  @Override
  public OptionalLong findCommitMicros() {
    List<Sample> current = List.copyOf(samples.values());
    long localMicros = clock.getEpochMicros();
    if (current.isEmpty()) {
      return isUsedUnchecked ? OptionalLong.of(localMicros) : OptionalLong.empty();
    }
    // The references may be the wrong ones, and commit times never decrease again.
    return OptionalLong.of(
        computeSkewMicros(current, localMicros) > 0
            ? Math.min(localMicros, computeMedianMicros(current, localMicros))
            : localMicros);
  }

  @Override
  public long getRetentionMicros() {
    List<Sample> current = List.copyOf(samples.values());
    if (current.isEmpty()) {
      return 0;
    }
    long localMicros = clock.getEpochMicros();
    long medianMicros = computeMedianMicros(current, localMicros);
    return localMicros - medianMicros > MAX_SKEW_MICROS ? medianMicros : localMicros;
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean isConfirmed() {
    List<Sample> current = List.copyOf(samples.values());
    return !current.isEmpty() && computeSkewMicros(current) == 0;
  }

  private long computeSkewMicros(Collection<Sample> current) {
    return computeSkewMicros(current, clock.getEpochMicros());
  }

  /** Returns by how much a skewed clock is ahead of the nearest sample, and otherwise 0. */
  private long computeSkewMicros(Collection<Sample> current, long localMicros) {
    long offsetMicros = localMicros - getMonotonicMicros();
    long skewMicros =
        offsetMicros
            - Math.clamp(
                offsetMicros,
                current.stream().mapToLong(Sample::minOffsetMicros).min().orElse(offsetMicros),
                current.stream().mapToLong(Sample::maxOffsetMicros).max().orElse(offsetMicros));
    return Math.abs(skewMicros) > MAX_SKEW_MICROS ? skewMicros : 0;
  }

  /** Returns the lower median of {@code localMicros} and the samples' earliest times. */
  private long computeMedianMicros(Collection<Sample> current, long localMicros) {
    long monotonicMicros = getMonotonicMicros();
    return LongStream.concat(
            LongStream.of(localMicros),
            current.stream().mapToLong(sample -> monotonicMicros + sample.minOffsetMicros))
        .sorted()
        .toArray()[current.size() / 2];
  }

  private String describeSkew(long skewMicros) {
    return ("the clock of coordinator %s is %d s %s that of %s, so it refuses commits and reads of"
            + " the past: synchronize the clocks")
        .formatted(
            transport.getNodeId(),
            TimeUnit.MICROSECONDS.toSeconds(Math.abs(skewMicros)),
            skewMicros > 0 ? "ahead of" : "behind",
            new TreeSet<>(samples.keySet()));
  }

  private void refreshSamples() {
    long skewMicros = computeSkewMicros(List.copyOf(samples.values()));
    if (skewMicros != 0 && !wasSkewed) {
      LOG.error(describeSkew(skewMicros));
    }
    wasSkewed = skewMicros != 0;
    var _ = requestSamples();
  }

  private List<CompletableFuture<Void>> requestSamples() {
    List<String> nodeIds = peerIds.isEmpty() ? selectWorkerIds() : peerIds;
    if (nodeIds.stream().anyMatch(samples::containsKey)) {
      samples.keySet().retainAll(nodeIds);
    }
    return nodeIds.stream().map(this::requestSample).toList();
  }

  /** Spreads the choice over the sorted ids, since neighbors often share a host and its clock. */
  private List<String> selectWorkerIds() {
    List<WorkerStatus> workers = membership.getUpWorkers();
    int count = Math.min(MAX_WORKER_COUNT, workers.size());
    return LongStream.range(0, count)
        .mapToObj(index -> workers.get((int) (index * workers.size() / count)).getNodeId())
        .toList();
  }

  /** Concurrent callers share one call. It never completes exceptionally. */
  private CompletableFuture<Void> requestSample(String nodeId) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Void> pending = pendingCalls.putIfAbsent(nodeId, result);
    if (pending != null) {
      return pending;
    }
    long startMicros = getMonotonicMicros();
    var _ =
        transport
            .call(nodeId, new ReadClock())
            .thenAccept(micros -> addSample(nodeId, micros, startMicros))
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    discardDissentingSample(nodeId);
                  }
                  pendingCalls.remove(nodeId);
                  result.complete(null);
                });
    return result;
  }

  /**
   * An absent node with a wrong clock must not confirm a later step of this one. One that agrees
   * still breaks a tie, and the last sample stays so that a skewed clock remains refused.
   */
  private synchronized void discardDissentingSample(String nodeId) {
    Sample sample = samples.get(nodeId);
    if (sample != null && samples.size() > 1 && computeSkewMicros(List.of(sample)) != 0) {
      samples.remove(nodeId);
    }
  }

  /** A round trip that outlasts the tolerance, as across a pause, would confirm a skewed clock. */
  private void addSample(String nodeId, long micros, long startMicros) {
    long endMicros = getMonotonicMicros();
    if (endMicros - startMicros <= MAX_SKEW_MICROS) {
      samples.put(nodeId, new Sample(micros - endMicros, micros - startMicros));
    }
  }

  private long getMonotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime());
  }
}
