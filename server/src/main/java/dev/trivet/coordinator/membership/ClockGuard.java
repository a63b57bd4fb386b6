package dev.trivet.coordinator.membership;

import dev.trivet.catalog.CatalogClock;
import dev.trivet.catalog.Retention;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.PeriodicTask;
import dev.trivet.node.ReadClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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
 * local clock is noticed at once. Both clocks stop while a virtual machine is paused, which only a
 * reference's monotonic clock reveals, so each check also waits for one new sample. Thread-safe.
 */
public final class ClockGuard implements CatalogClock, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClockGuard.class);
  private static final long MAX_SKEW_MICROS = TimeUnit.SECONDS.toMicros(5);
  private static final long MIN_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final int MAX_WORKER_COUNT = 4;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * The bounds of a reference's time minus the local monotonic time.
   *
   * @param startMicros the local monotonic time before the request
   * @param maxLeadMicros the upper bound of the reference's time minus the local time of day at the
   *     reply, which a later step of both clocks leaves valid
   */
  private record Sample(
      long minOffsetMicros, long maxOffsetMicros, long startMicros, long maxLeadMicros) {}

  /**
   * The least upper bound, since the last pause, of a reference's monotonic time minus this one.
   */
  private record Baseline(long incarnation, long offsetMicros) {}

  private final Transport transport;
  private final Clock clock;
  private final Membership membership;
  private final List<String> peerIds;
  private final Duration timeout;
  private final long processStartMicros;
  private final PeriodicTask task;
  private final ClockSteps steps = new ClockSteps(MAX_SKEW_MICROS);
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Map<String, Baseline> baselines = new HashMap<>();
  private final Map<String, CompletableFuture<Boolean>> pendingCalls = new ConcurrentHashMap<>();

  /** A pause may have outdated the samples that started before this monotonic time. */
  private volatile long resumeMicros = Long.MIN_VALUE;

  /** Whether a transaction has been accepted without any sample. */
  private volatile boolean isUsedUnchecked;

  // Used only by the thread of the task.
  private boolean wasSkewed;

  public ClockGuard(Node node, Membership membership) {
    this.membership = membership;
    transport = node.getTransport();
    clock = node.getClock();
    processStartMicros = getMonotonicMicros();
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
    awaitNewSamples();
    long skewMicros = computeSkewMicros(listValidSamples());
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
  public long getMaxPeerLeadMicros() {
    // The clocks of two coordinators that are not skewed differ by at most twice the limit.
    return peerIds.stream()
        .map(samples::get)
        .filter(Objects::nonNull)
        .mapToLong(Sample::maxLeadMicros)
        .filter(leadMicros -> leadMicros <= 2 * MAX_SKEW_MICROS)
        .reduce(0, Math::max);
  }

  @Override
  public void samplePeerClocks() {
    Futures.awaitQuietly(requestSamples(peerIds).values(), SAMPLE_INTERVAL);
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
  public long getRetentionMicros(Duration period) {
    return steps.removeRecentSteps(
        getRetentionMicros(), getMonotonicMicros(), TimeUnit.MICROSECONDS.convert(period));
  }

  @Override
  public long getRetentionMicros(Duration period, Retention retention) {
    return retention.removeUnobservedGaps(
        getRetentionMicros(period),
        getMonotonicMicros() - processStartMicros,
        TimeUnit.MICROSECONDS.convert(period));
  }

  @Override
  public void close() {
    task.close();
  }

  /**
   * Waits for one new sample, and for those of all running references if the clock seems skewed.
   */
  private void awaitNewSamples() {
    long startMicros = getMonotonicMicros();
    Set<String> failedIds = new HashSet<>();
    while (getMonotonicMicros() - startMicros < TimeUnit.MICROSECONDS.convert(timeout)) {
      List<String> missingIds = new ArrayList<>(listReferenceIds());
      boolean hasNewSample = missingIds.removeIf(id -> hasSampleSince(id, startMicros));
      if (missingIds.isEmpty()
          || (hasNewSample
              && (failedIds.containsAll(missingIds)
                  || computeSkewMicros(listValidSamples()) == 0))) {
        return;
      }
      missingIds.removeAll(failedIds);
      if (missingIds.isEmpty()) {
        clock.sleep(POLL_INTERVAL);
        failedIds.clear();
      } else {
        Map<String, CompletableFuture<Boolean>> calls = requestSamples(missingIds);
        Futures.awaitQuietly(
            List.of(CompletableFuture.anyOf(calls.values().toArray(CompletableFuture[]::new))),
            POLL_INTERVAL);
        calls.keySet().stream()
            .filter(id -> !Objects.requireNonNull(calls.get(id)).getNow(true))
            .forEach(failedIds::add);
      }
    }
  }

  private boolean hasSampleSince(String nodeId, long startMicros) {
    Sample sample = samples.get(nodeId);
    return sample != null && sample.startMicros >= Math.max(startMicros, resumeMicros);
  }

  private synchronized List<Sample> listValidSamples() {
    return samples.values().stream().filter(sample -> sample.startMicros >= resumeMicros).toList();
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
    // A pause between the two reads must not look like a step back.
    long monotonicMicros = getMonotonicMicros();
    // The median can step long after this clock has.
    long retentionMicros = getRetentionMicros();
    steps.addReading(
        retentionMicros == 0 ? clock.getEpochMicros() : retentionMicros, monotonicMicros);
    long skewMicros = computeSkewMicros(listValidSamples());
    if (skewMicros != 0 && !wasSkewed) {
      LOG.error(describeSkew(skewMicros));
    }
    wasSkewed = skewMicros != 0;
    var _ = requestSamples(listReferenceIds());
  }

  /** Also drops the samples of former references. */
  private List<String> listReferenceIds() {
    List<String> nodeIds = peerIds.isEmpty() ? selectWorkerIds() : peerIds;
    if (nodeIds.stream().anyMatch(samples::containsKey)) {
      samples.keySet().retainAll(nodeIds);
    }
    return nodeIds;
  }

  private Map<String, CompletableFuture<Boolean>> requestSamples(List<String> nodeIds) {
    return nodeIds.stream().collect(Collectors.toMap(id -> id, this::requestSample));
  }

  /** Spreads the choice over the sorted ids, since neighbors often share a host and its clock. */
  private List<String> selectWorkerIds() {
    List<WorkerStatus> workers = membership.getUpWorkers();
    int count = Math.min(MAX_WORKER_COUNT, workers.size());
    return LongStream.range(0, count)
        .mapToObj(index -> workers.get((int) (index * workers.size() / count)).getNodeId())
        .toList();
  }

  /** Concurrent callers share one call. It completes with whether the node has answered. */
  private CompletableFuture<Boolean> requestSample(String nodeId) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    CompletableFuture<Boolean> pending = pendingCalls.putIfAbsent(nodeId, result);
    if (pending != null) {
      return pending;
    }
    long startMicros = getMonotonicMicros();
    var _ =
        transport
            .call(nodeId, new ReadClock())
            .thenAccept(reading -> addSample(nodeId, reading, startMicros))
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    discardDissentingSample(nodeId);
                  }
                  pendingCalls.remove(nodeId);
                  result.complete(error == null);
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
  private synchronized void addSample(String nodeId, ReadClock.Reading reading, long startMicros) {
    long endMicros = getMonotonicMicros();
    if (endMicros - startMicros > MAX_SKEW_MICROS) {
      return;
    }
    long baselineMicros = reading.monotonicMicros() - startMicros;
    Baseline previous = baselines.get(nodeId);
    if (previous != null
        && previous.incarnation == reading.incarnation()
        && reading.monotonicMicros() - endMicros - previous.offsetMicros < MIN_PAUSE_MICROS) {
      baselineMicros = Math.min(baselineMicros, previous.offsetMicros);
    } else {
      resumeMicros = endMicros;
    }
    samples.put(
        nodeId,
        new Sample(
            reading.epochMicros() - endMicros,
            reading.epochMicros() - startMicros,
            startMicros,
            reading.epochMicros() - clock.getEpochMicros() + getMonotonicMicros() - startMicros));
    baselines.put(nodeId, new Baseline(reading.incarnation(), baselineMicros));
  }

  private long getMonotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime());
  }
}
