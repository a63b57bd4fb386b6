package dev.trivet.io;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects that the frames of a session do not arrive although its socket is open: the peer is
 * frozen, the path is cut, or it passes small frames and drops data.
 *
 * <p>A PROBE asks the peer how many frames it has received. Data frames are also counted apart,
 * because later control frames would make up for a dropped one. Time is counted in ticks, so that a
 * node which was itself frozen does not blame its peers.
 */
final class DeliveryTracker {
  /** A full collection on a saturated host silences a healthy node for a few seconds. */
  private static final int MAX_UNANSWERED_TICKS = 10;

  private static final int MAX_SHORT_REPLIES = 3;

  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong receivedCount = new AtomicLong();
  private final AtomicLong sentDataCount = new AtomicLong();
  private final AtomicLong receivedDataCount = new AtomicLong();
  private long confirmedCount;
  private long probedDataCount;
  private int probeAgeTicks;
  private int shortReplyCount;
  private boolean awaitingReply;
  private boolean probeRequested;
  private int unprobedTicks;

  void countSentFrame(Frame frame) {
    if (frame.hasPayload()) {
      sentDataCount.incrementAndGet();
    }
    sentCount.incrementAndGet();
  }

  void countReceivedFrame(Frame frame) {
    if (frame.hasPayload()) {
      receivedDataCount.incrementAndGet();
    }
    receivedCount.incrementAndGet();
  }

  Frame createProbeReply() {
    return new Frame(
        Frame.Type.PROBE_REPLY,
        receivedCount.get(),
        receivedDataCount.get(),
        0,
        "",
        Reply.NO_PAYLOAD,
        Reply.NO_PAYLOAD);
  }

  long getReceivedCount() {
    return receivedCount.get();
  }

  /** Takes the count that a call's reply carries, which spares heartbeats their probes. */
  synchronized void confirmFrames(long peerReceivedCount) {
    confirmedCount = Math.max(confirmedCount, peerReceivedCount);
    if (confirmedCount >= sentCount.get()) {
      unprobedTicks = 0;
    }
  }

  synchronized void onProbeReply(Frame reply) {
    confirmFrames(reply.id());
    awaitingReply = false;
    probeAgeTicks = 0;
    shortReplyCount = reply.context() < probedDataCount ? shortReplyCount + 1 : 0;
  }

  /** Advances time. Returns how urgently a probe is needed; 0 for not at all. */
  synchronized int advanceTick() {
    if (awaitingReply) {
      probeAgeTicks++;
      return 0;
    }
    if (shortReplyCount > 0) {
      return Integer.MAX_VALUE;
    }
    return probeRequested || sentCount.get() > confirmedCount ? unprobedTicks++ : 0;
  }

  /** Asks for a probe even if every frame is confirmed. */
  synchronized void requestProbe() {
    probeRequested = true;
  }

  synchronized void startProbe() {
    if (shortReplyCount == 0) {
      probedDataCount = sentDataCount.get();
    }
    awaitingReply = true;
    probeRequested = false;
    unprobedTicks = 0;
  }

  synchronized boolean hasFailed() {
    return probeAgeTicks >= MAX_UNANSWERED_TICKS || shortReplyCount >= MAX_SHORT_REPLIES;
  }
}
