package dev.trivet.io.calibration;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.rpc.CallKind;
import dev.trivet.io.rpc.Reply;
import dev.trivet.io.rpc.Request;
import dev.trivet.io.rpc.Transport;
import dev.trivet.io.scheduling.IoAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Times transfers to one peer, and then to several. */
final class LinkCalibrator {
  private static final int FRAME_BYTES = 128 << 10;
  private static final int MAX_FRAME_COUNT = 128;
  private static final int MAX_IN_FLIGHT_COUNT = 32;
  private static final int SAMPLE_COUNT = 3;
  private static final int MAX_PARALLEL_PEER_COUNT = 4;
  private static final Duration PARALLEL_DURATION = Duration.ofMillis(400);

  /** Long enough to exhaust a traffic shaper's burst, and to make a round trip negligible. */
  private static final double MIN_TRANSFER_SECONDS = 0.1;

  private static final Duration NEXT_PEER_DELAY = Duration.ofMillis(500);

  /** Carries a payload that the peer discards. The response is its arrival time in nanoseconds. */
  record Probe() implements Request<Long> {}

  private final Transport transport;
  private final Clock clock;
  private final List<String> peerNodeIds;
  private final String peerNodeId;
  private final IoAccount account = new IoAccount();
  private final byte[] payload = new byte[FRAME_BYTES];
  private double roundTripSeconds = Double.POSITIVE_INFINITY;

  LinkCalibrator(Transport transport, Clock clock, List<String> peerNodeIds) {
    this.transport = transport;
    this.clock = clock;
    this.peerNodeIds = peerNodeIds;
    peerNodeId = findPeer(transport, peerNodeIds);
  }

  /** Returns the first peer that answers. A peer is asked only if all before it are late. */
  private static String findPeer(Transport transport, List<String> peerNodeIds) {
    CompletableFuture<String> firstId = new CompletableFuture<>();
    for (String nodeId : peerNodeIds) {
      var _ =
          transport
              .call(nodeId, new Probe(), new byte[1], new IoAccount())
              .thenRun(() -> firstId.complete(nodeId));
      if (Futures.awaitQuietly(List.of(firstId), NEXT_PEER_DELAY)) {
        break;
      }
    }
    return Futures.await(firstId, transport.getTimeout(CallKind.CALIBRATION_START));
  }

  /** Returns the rate, and gives it to the link. */
  double calibrateLink() {
    timeRoundTrip();
    double rate = measureRate();
    transport.getLink().setRoundTripSeconds(roundTripSeconds);
    transport.getLink().setMeasuredRate(rate);
    return rate;
  }

  /** Keeps the shortest, since most also wait for cold code or for the peer's own calibration. */
  private void timeRoundTrip() {
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      long startNanos = clock.getNanoTime();
      Futures.await(
          transport.call(peerNodeId, new Probe()),
          transport.getTimeout(CallKind.CALIBRATION_TRANSFER));
      roundTripSeconds = Math.min(roundTripSeconds, clock.getSecondsSince(startNanos));
    }
  }

  private double measureRate() {
    Futures.await(
        transport.call(peerNodeId, new Probe(), payload, account),
        transport.getTimeout(CallKind.CALIBRATION_TRANSFER));
    // A device that reports its busy time is measured by that, which a lack of CPU cannot distort.
    if (account.getSendBusySeconds() > 0) {
      return account.getSentBytes() / account.getSendBusySeconds();
    }
    int frameCount = 1;
    double[] seconds = new double[SAMPLE_COUNT];
    int sampleCount = 0;
    while (sampleCount < SAMPLE_COUNT) {
      seconds[sampleCount] = timeTransfer(frameCount);
      timeRoundTrip();
      if (seconds[sampleCount] < MIN_TRANSFER_SECONDS && frameCount < MAX_FRAME_COUNT) {
        frameCount *= 2;
        sampleCount = 0;
      } else {
        sampleCount++;
      }
    }
    Arrays.sort(seconds);
    double rate = (double) frameCount * FRAME_BYTES / Math.max(seconds[SAMPLE_COUNT / 2], 1e-6);
    return peerNodeIds.size() == 1 ? rate : Math.max(rate, measureParallelRate(frameCount));
  }

  /**
   * Clouds and bonded interfaces limit each connection to a part of the link. The first half of the
   * time is not counted, because it includes a shaper's burst.
   */
  private double measureParallelRate(int frameCount) {
    LongAdder replyCount = new LongAdder();
    long endNanos = clock.getNanoTime() + PARALLEL_DURATION.toNanos();
    for (String nodeId : peerNodeIds.stream().limit(MAX_PARALLEL_PEER_COUNT).toList()) {
      for (int i = 0; i < Math.ceilDiv(frameCount, 2 * MAX_PARALLEL_PEER_COUNT); i++) {
        sendUntil(endNanos, nodeId, replyCount);
      }
    }
    clock.sleep(PARALLEL_DURATION.dividedBy(2));
    long startNanos = clock.getNanoTime();
    replyCount.reset();
    clock.sleep(PARALLEL_DURATION.dividedBy(2));
    return replyCount.doubleValue() * FRAME_BYTES / clock.getSecondsSince(startNanos);
  }

  private void sendUntil(long endNanos, String nodeId, LongAdder replyCount) {
    if (clock.getNanoTime() - endNanos < 0) {
      var _ =
          transport
              .call(nodeId, new Probe(), payload, account)
              .thenRun(replyCount::increment)
              .thenRun(() -> sendUntil(endNanos, nodeId, replyCount));
    }
  }

  /** Uses the peer's clock, from an extra first frame on, because replies queue behind its data. */
  private double timeTransfer(int frameCount) {
    List<CompletableFuture<Reply<Long>>> calls = new ArrayList<>();
    for (int i = 0; i <= frameCount; i++) {
      if (i >= MAX_IN_FLIGHT_COUNT) {
        Futures.await(
            calls.get(i - MAX_IN_FLIGHT_COUNT),
            transport.getTimeout(CallKind.CALIBRATION_TRANSFER));
      }
      calls.add(transport.call(peerNodeId, new Probe(), payload, account));
    }
    LongSummaryStatistics arrivals =
        calls.stream()
            .mapToLong(
                call ->
                    Futures.await(call, transport.getTimeout(CallKind.CALIBRATION_TRANSFER))
                        .response())
            .summaryStatistics();
    return (arrivals.getMax() - arrivals.getMin()) / 1e9;
  }
}
