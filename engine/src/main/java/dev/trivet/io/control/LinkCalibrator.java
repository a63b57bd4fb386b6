package dev.trivet.io.control;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/** Times transfers to one peer. */
final class LinkCalibrator {
  static final int FRAME_BYTES = 128 << 10;

  /** 128 MB, which takes {@link #MIN_TRANSFER_SECONDS} at 10 Gbit/s. */
  private static final int MAX_FRAME_COUNT = 1024;

  private static final int MAX_IN_FLIGHT_COUNT = 32;
  private static final int SAMPLE_COUNT = 3;

  /** Ends the calibration also on a clock that does not advance. */
  private static final int MAX_SAMPLE_COUNT = 16;

  /**
   * Cold code makes the first transfers slow. A fixed time also keeps the workers in step: one that
   * continued after its peer would measure a link that carries only one direction.
   */
  private static final double MIN_TOTAL_SECONDS = 0.8;

  /** Long enough to exhaust a traffic shaper's burst, and to make a round trip negligible. */
  private static final double MIN_TRANSFER_SECONDS = 0.1;

  /** A link that slows down during a calibration gets transfers of its former size. */
  private static final double MAX_TRANSFER_SECONDS = 2;

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(20);

  /** Carries a payload that the peer discards. The response is its arrival time in nanoseconds. */
  @MessageId("link.probe")
  record Probe() implements Request<Long> {}

  private final Transport transport;
  private final Clock clock;
  private final String peerNodeId;
  private final IoAccount account = new IoAccount();
  private final byte[] payload = new byte[FRAME_BYTES];

  LinkCalibrator(Transport transport, Clock clock, String peerNodeId) {
    this.transport = transport;
    this.clock = clock;
    this.peerNodeId = peerNodeId;
  }

  /** Returns the rate, and gives it to the link. */
  double calibrateLink() {
    double roundTripSeconds = Double.POSITIVE_INFINITY;
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      long startNanos = clock.getNanoTime();
      Futures.await(transport.call(peerNodeId, new Probe()), PEER_TIMEOUT);
      roundTripSeconds = Math.min(roundTripSeconds, clock.getSecondsSince(startNanos));
    }
    double rate = measureRate();
    transport.getLink().setRoundTripSeconds(roundTripSeconds);
    transport.getLink().setMeasuredRate(rate);
    return rate;
  }

  private double measureRate() {
    Futures.await(transport.call(peerNodeId, new Probe(), payload, account), PEER_TIMEOUT);
    // A device that reports its busy time is measured by that, which a lack of CPU cannot distort.
    if (account.getSendBusySeconds() > 0) {
      return account.getSentBytes() / account.getSendBusySeconds();
    }
    return sampleRate(this::timeTransfer);
  }

  /**
   * Doubles the transfer until it takes {@link #MIN_TRANSFER_SECONDS}, and repeats it for {@link
   * #MIN_TOTAL_SECONDS}.
   *
   * @param transferSeconds transfers a number of frames, and returns the time
   * @return the median bytes per second of the last {@link #SAMPLE_COUNT} transfers
   */
  static double sampleRate(IntToDoubleFunction transferSeconds) {
    int frameCount = 1;
    List<Double> rates = new ArrayList<>();
    double totalSeconds = 0;
    while (rates.size() < SAMPLE_COUNT
        || (totalSeconds < MIN_TOTAL_SECONDS && rates.size() < MAX_SAMPLE_COUNT)) {
      double seconds = transferSeconds.applyAsDouble(frameCount);
      totalSeconds += seconds;
      if (seconds < MIN_TRANSFER_SECONDS && frameCount < MAX_FRAME_COUNT) {
        frameCount *= 2;
        rates.clear();
      } else {
        rates.add((double) frameCount * FRAME_BYTES / Math.max(seconds, 1e-6));
      }
    }
    return rates.reversed().stream().limit(SAMPLE_COUNT).sorted().toList().get(SAMPLE_COUNT / 2);
  }

  private double timeTransfer(int frameCount) {
    return timeFrames(
        frameCount,
        clock,
        () -> transport.call(peerNodeId, new Probe(), payload, account).thenApply(Reply::response));
  }

  /**
   * Uses the peer's clock, from an extra first frame on, because replies queue behind its data.
   * After {@link #MAX_TRANSFER_SECONDS}, it extrapolates from the frames that it has sent.
   *
   * @param sendFrame returns the frame's arrival time in nanoseconds
   */
  static double timeFrames(
      int frameCount, Clock clock, Supplier<CompletableFuture<Long>> sendFrame) {
    long startNanos = clock.getNanoTime();
    List<CompletableFuture<Long>> calls = new ArrayList<>();
    for (int i = 0; i <= frameCount; i++) {
      if (i >= MAX_IN_FLIGHT_COUNT) {
        Futures.await(calls.get(i - MAX_IN_FLIGHT_COUNT), PEER_TIMEOUT);
        if (clock.getSecondsSince(startNanos) > MAX_TRANSFER_SECONDS) {
          break;
        }
      }
      calls.add(sendFrame.get());
    }
    LongSummaryStatistics arrivals =
        calls.stream().mapToLong(call -> Futures.await(call, PEER_TIMEOUT)).summaryStatistics();
    return (arrivals.getMax() - arrivals.getMin()) / 1e9 * frameCount / (calls.size() - 1);
  }
}
