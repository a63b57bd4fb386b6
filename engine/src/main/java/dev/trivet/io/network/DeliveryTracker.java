package dev.trivet.io.network;

/**
 * Detects that the frames of a session do not arrive although its socket is open: the peer is
 * frozen, the path is cut, or it passes small frames and drops data.
 *
 * <p>Replies and messages confirm how many frames their sender has received. A PROBE asks for that
 * only if something is still awaited after {@link #PROBE_DELAY_TICKS}: a call's reply, a reply's
 * payload, or a watched message. A mesh in which nothing waits therefore sends no probes.
 *
 * <p>Data and control frames are counted apart, because later control frames would make up for a
 * dropped data frame. Time is counted in ticks, so that a node which was itself frozen does not
 * blame its peers.
 */
final class DeliveryTracker {
  private static final int PROBE_DELAY_TICKS = 3;

  private static final int MAX_SHORT_REPLIES = 3;
  private static final long DATA_FRAME = 1L << Integer.SIZE;

  // Each value has two counters that wrap around: data frames in the high half, others in the low.
  private long sentCounts;
  private long receivedCounts;
  private long confirmedCounts;

  /** The value of {@link #sentCounts} at {@link #unconfirmedTicks} ticks ago. */
  private long markedCounts;

  private int unconfirmedTicks;
  private int handshakeTicks;
  private int silentTicks;
  private int unansweredTicks;
  private int shortReplyCount;
  private int probedDataFrameCount;
  private boolean awaitingReply;
  private boolean hasUnconfirmedPayloadReply;
  private long lastMessageNanos = Long.MIN_VALUE;

  synchronized void countSentFrame(Frame frame) {
    sentCounts = addFrame(sentCounts, frame);
    if (frame.type() == Frame.Type.MESSAGE) {
      lastMessageNanos = System.nanoTime();
    } else if (frame.type() == Frame.Type.REPLY && frame.hasPayload()) {
      hasUnconfirmedPayloadReply = true;
    }
  }

  synchronized void countReceivedFrame(Frame frame) {
    receivedCounts = addFrame(receivedCounts, frame);
    if (frame.type() == Frame.Type.REPLY || frame.type() == Frame.Type.MESSAGE) {
      confirmFrames(frame.context());
    }
  }

  /** Returns what the peer needs in order to confirm its frames. */
  synchronized long getReceivedCounts() {
    return receivedCounts;
  }

  synchronized void onProbeReply(long peerReceivedCounts, CongestionTimeout timeout) {
    timeout.recordReply(unansweredTicks);
    confirmFrames(peerReceivedCounts);
    awaitingReply = false;
    unansweredTicks = 0;
    // A probe overtakes the data in a SendQueue, so a path that still delivers data is only slow.
    int dataFrameCount = (int) (confirmedCounts >>> Integer.SIZE);
    shortReplyCount = dataFrameCount == probedDataFrameCount ? shortReplyCount : 0;
    probedDataFrameCount = dataFrameCount;
    shortReplyCount = coversCounts(confirmedCounts, markedCounts) ? 0 : shortReplyCount + 1;
  }

  /**
   * Advances time, and returns whether the caller must send a probe.
   *
   * @param watchedSinceNanos messages that were sent earlier are no longer awaited
   */
  synchronized boolean advanceTick(boolean hasPendingCalls, long watchedSinceNanos) {
    if (awaitingReply) {
      unansweredTicks++;
      return false;
    }
    if (coversCounts(confirmedCounts, markedCounts)) {
      markedCounts = sentCounts;
      unconfirmedTicks = 0;
      shortReplyCount = 0;
    }
    unconfirmedTicks++;
    silentTicks = hasPendingCalls ? silentTicks + 1 : 0;
    hasUnconfirmedPayloadReply &= !coversCounts(confirmedCounts, sentCounts);
    boolean isAwaited =
        hasPendingCalls || hasUnconfirmedPayloadReply || lastMessageNanos >= watchedSinceNanos;
    awaitingReply =
        silentTicks >= PROBE_DELAY_TICKS || (isAwaited && unconfirmedTicks >= PROBE_DELAY_TICKS);
    return awaitingReply;
  }

  /** Returns the ticks so far in which the session had no connection. */
  synchronized int countHandshakeTick() {
    return ++handshakeTicks;
  }

  synchronized boolean hasFailed(long timeoutTicks) {
    return unansweredTicks >= timeoutTicks || shortReplyCount >= MAX_SHORT_REPLIES;
  }

  private void confirmFrames(long peerReceivedCounts) {
    silentTicks = 0;
    if (coversCounts(peerReceivedCounts, confirmedCounts)) {
      confirmedCounts = peerReceivedCounts;
    }
  }

  private static long addFrame(long counts, Frame frame) {
    return frame.hasPayload()
        ? counts + DATA_FRAME
        : (counts & -DATA_FRAME) | Integer.toUnsignedLong((int) counts + 1);
  }

  private static boolean coversCounts(long counts, long expectedCounts) {
    return (int) counts - (int) expectedCounts >= 0
        && (int) (counts >>> Integer.SIZE) - (int) (expectedCounts >>> Integer.SIZE) >= 0;
  }
}
