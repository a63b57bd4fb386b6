package dev.trivet.io;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Times transfers to one peer. */
final class LinkCalibrator {
  private static final int FRAME_BYTES = 128 << 10;
  private static final int MAX_FRAME_COUNT = 128;
  private static final int MAX_IN_FLIGHT_COUNT = 32;
  private static final int ROUND_TRIP_COUNT = 4;

  /** Long enough to exhaust a traffic shaper's burst, and to make a round trip negligible. */
  private static final double MIN_TRANSFER_SECONDS = 0.05;

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(20);

  /** Carries a payload that the peer discards. */
  record Probe() implements Request<Void> {}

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
    for (int i = 0; i < ROUND_TRIP_COUNT; i++) {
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
    int frameCount = 1;
    double seconds = timeTransfer(frameCount);
    // A device that reports its busy time is measured by that, which a lack of CPU cannot distort.
    if (account.getSendBusySeconds() > 0) {
      return account.getSentBytes() / account.getSendBusySeconds();
    }
    while (seconds < MIN_TRANSFER_SECONDS && frameCount < MAX_FRAME_COUNT) {
      frameCount *= 2;
      seconds = timeTransfer(frameCount);
    }
    // Cold code can make one transfer long, so the size grows until the best of two is.
    while ((seconds = Math.min(timeTransfer(frameCount), timeTransfer(frameCount)))
            < MIN_TRANSFER_SECONDS
        && frameCount < MAX_FRAME_COUNT) {
      frameCount *= 2;
    }
    return (double) frameCount * FRAME_BYTES / Math.max(seconds, 1e-6);
  }

  private double timeTransfer(int frameCount) {
    long startNanos = clock.getNanoTime();
    Queue<CompletableFuture<?>> calls = new ArrayDeque<>();
    for (int i = 0; i < frameCount; i++) {
      if (calls.size() == MAX_IN_FLIGHT_COUNT) {
        Futures.await(calls.remove(), PEER_TIMEOUT);
      }
      calls.add(transport.call(peerNodeId, new Probe(), payload, account));
    }
    calls.forEach(call -> Futures.await(call, PEER_TIMEOUT));
    return clock.getSecondsSince(startNanos);
  }
}
