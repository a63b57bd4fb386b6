package dev.trivet.io;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A node's full-duplex network interface. */
public final class Link {
  private final Clock clock;
  private final TokenBucket sendBucket;
  private final TokenBucket receiveBucket;
  private final LongAdder controlBytes = new LongAdder();
  private final LongAdder sentFrameCount = new LongAdder();

  /** Creates a link with the rate of each direction, or {@link TokenBucket#UNLIMITED}. */
  public Link(Clock clock, long bytesPerSecond) {
    this.clock = clock;
    sendBucket = new TokenBucket(TokenBucket.Resource.LINK_SEND, clock, bytesPerSecond, 0);
    receiveBucket = new TokenBucket(TokenBucket.Resource.LINK_RECEIVE, clock, bytesPerSecond, 0);
  }

  public void setRate(long bytesPerSecond) {
    sendBucket.setRate(bytesPerSecond);
    receiveBucket.setRate(bytesPerSecond);
  }

  public void setThrottled(boolean throttled) {
    sendBucket.setEnabled(throttled);
    receiveBucket.setEnabled(throttled);
  }

  public TokenBucket getSendBucket() {
    return sendBucket;
  }

  public TokenBucket getReceiveBucket() {
    return receiveBucket;
  }

  /** Returns the totals of both directions. */
  public Usage getUsage() {
    return sendBucket.getUsage().add(receiveBucket.getUsage());
  }

  /** Returns the bytes sent without a charge: plans, heartbeats, credits. */
  public long getControlBytes() {
    return controlBytes.sum();
  }

  long getSentFrameCount() {
    return sentFrameCount.sum();
  }

  /**
   * Runs the real clock's timers on {@code executor}, which saves a thread switch; null undoes it.
   */
  void setTimerExecutor(@Nullable ScheduledExecutorService executor) {
    if (clock instanceof SystemClock) {
      Clock timerClock = executor == null ? clock : new SystemClock(executor);
      sendBucket.setClock(timerClock);
      receiveBucket.setClock(timerClock);
    }
  }

  Clock getClock() {
    return clock;
  }

  void countSentFrame(Frame frame) {
    sentFrameCount.increment();
    if (!frame.hasPayload()) {
      controlBytes.add(frame.getWireBytes());
    }
  }
}
