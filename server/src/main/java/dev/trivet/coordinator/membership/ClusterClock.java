package dev.trivet.coordinator.membership;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.PeriodicTask;
import dev.trivet.node.ReadClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's clock, unless most other nodes contradict it. Commit times never decrease, so
 * one reading far ahead would put all later commits in the future, and would expire retained rows.
 */
public final class ClusterClock implements Clock, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** A later reply is ignored, so this also bounds the error of a sample. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private static final long MAX_SKEW_MICROS = TimeUnit.SECONDS.toMicros(5);
  private static final int MAX_PEER_COUNT = 6;

  /** One peer that differs may be the wrong one. */
  private static final int MIN_PEER_COUNT = 2;

  private final Transport transport;
  private final Clock localClock;
  private final Supplier<Stream<String>> streamNodeIds;
  private final PeriodicTask polls;

  /**
   * Each peer's time minus the local monotonic time, which no change of a clock affects; sorted.
   */
  private volatile long[] offsetMicros = {};

  private boolean isSkewed;

  /**
   * Compares {@code localClock} with the first few of {@code streamNodeIds}, at once and then
   * periodically.
   */
  public ClusterClock(
      Transport transport, Clock localClock, Supplier<Stream<String>> streamNodeIds) {
    this.transport = transport;
    this.localClock = localClock;
    this.streamNodeIds = streamNodeIds;
    pollPeers();
    polls = new PeriodicTask("cluster-clock", POLL_INTERVAL, this::pollPeers);
    polls.start();
  }

  @Override
  public long getNanoTime() {
    return localClock.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return getEpochMicros() / 1000;
  }

  @Override
  public long getEpochMicros() {
    return correctMicros(localClock.getEpochMicros());
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    localClock.schedule(delayNanos, task);
  }

  @Override
  public void close() {
    polls.close();
  }

  /** Returns the median of all clocks, if that is far from {@code localMicros}. */
  private long correctMicros(long localMicros) {
    long[] offsets = offsetMicros;
    if (offsets.length < MIN_PEER_COUNT) {
      return localMicros;
    }
    long baseMicros = getMonotonicMicros();
    long medianMicros =
        Math.clamp(
            localMicros,
            baseMicros + offsets[offsets.length / 2 - 1],
            baseMicros + offsets[(offsets.length + 1) / 2]);
    return Math.abs(medianMicros - localMicros) > MAX_SKEW_MICROS ? medianMicros : localMicros;
  }

  private void pollPeers() {
    List<String> peerIds =
        streamNodeIds
            .get()
            .filter(nodeId -> !nodeId.equals(transport.getNodeId()))
            .limit(MAX_PEER_COUNT)
            .toList();
    long startMicros = getMonotonicMicros();
    Map<String, CompletableFuture<Long>> calls = transport.callAll(peerIds, new ReadClock());
    Futures.awaitQuietly(calls.values(), REPLY_TIMEOUT);
    long[] offsets =
        Futures.getResults(calls).values().stream()
            .mapToLong(micros -> micros - startMicros)
            .sorted()
            .toArray();
    calls.values().forEach(call -> call.cancel(true));
    // A pause of this process makes the peers seem to be ahead.
    boolean isTimely = getMonotonicMicros() - startMicros < MAX_SKEW_MICROS / 2;
    if (offsets.length >= MIN_PEER_COUNT && isTimely) {
      offsetMicros = offsets;
      long localMicros = localClock.getEpochMicros();
      boolean wasSkewed = isSkewed;
      isSkewed = correctMicros(localMicros) != localMicros;
      if (isSkewed && !wasSkewed) {
        LOG.error("the clock differs from most of nodes {}; commits get their time", peerIds);
      }
    }
  }

  private long getMonotonicMicros() {
    return localClock.getNanoTime() / 1000;
  }
}
