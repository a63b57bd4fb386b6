package dev.trivet.io.network;

import dev.trivet.io.Clock;
import dev.trivet.io.SystemClock;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.Usage;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's full-duplex network interface. */
public final class Link {
  /** The limit of the kernel's automatic size. */
  static final int MAX_SOCKET_BUFFER_BYTES = 4 << 20;

  /**
   * Linux doubles this, to two segments on loopback. With room for only one, the sender waits for
   * the receiver's delayed acknowledgment.
   */
  private static final int MIN_SOCKET_BUFFER_BYTES = 64 << 10;

  /** The sockets keep the link busy for this long while their event loops wait for a core. */
  private static final double SOCKET_BUFFER_SECONDS = 0.01;

  /** Over a shorter time, what the buffers accept overstates what the link carries. */
  private static final double MIN_THROUGHPUT_SECONDS = 1;

  private final Clock clock;
  private final BacklogMeter backlogMeter;
  private final TokenBucket sendBucket;
  private final TokenBucket receiveBucket;
  private final LongAdder controlBytes = new LongAdder();
  private final LongAdder sentFrameCount = new LongAdder();
  private volatile double measuredBytesPerSecond = Double.POSITIVE_INFINITY;
  private volatile double roundTripSeconds;
  private volatile long delayNanos;
  private volatile boolean isThrottled = true;
  private volatile Clock timerClock;
  private Usage busyUsage = Usage.NONE;
  private Usage sampledUsage = Usage.NONE;
  private long throughputStartNanos;
  private long throughputStartBytes;

  /** Creates a link with the rate of each direction, or {@link TokenBucket#UNLIMITED}. */
  public Link(Clock clock, long bytesPerSecond) {
    this.clock = clock;
    timerClock = clock;
    backlogMeter = new BacklogMeter(clock);
    throughputStartNanos = clock.getNanoTime();
    sendBucket = new TokenBucket(TokenBucket.Direction.SEND, clock, bytesPerSecond);
    receiveBucket = new TokenBucket(TokenBucket.Direction.RECEIVE, clock, bytesPerSecond);
  }

  public void setRate(long bytesPerSecond) {
    sendBucket.setRate(bytesPerSecond);
    receiveBucket.setRate(bytesPerSecond);
  }

  /** Sets the simulated propagation delay of every sent frame, which applies while throttled. */
  public void setDelayNanos(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  long getDelayNanos() {
    return isThrottled ? delayNanos : 0;
  }

  public void setThrottled(boolean throttled) {
    isThrottled = throttled;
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

  /** Returns the totals of the periods in which the link was the limit, for tracking its rate. */
  public synchronized Usage sampleBusyUsage() {
    Usage total = getUsage();
    Usage reported = total.subtract(sampledUsage);
    sampledUsage = total;
    Usage saturated = backlogMeter.takeUsage();
    Usage excess = takeExcessThroughput();
    busyUsage =
        busyUsage.add(
            Stream.of(saturated, reported)
                .filter(usage -> usage.busySeconds() > 0)
                .findFirst()
                .orElse(excess));
    return busyUsage;
  }

  /** Returns the time for which each throttle and the sockets have had a backlog, summed. */
  public long getSaturatedNanos() {
    return sendBucket.getSaturatedNanos()
        + receiveBucket.getSaturatedNanos()
        + backlogMeter.getSaturatedNanos();
  }

  /** Sets the rate from which socket buffers and the event loop's pauses follow. */
  public void setMeasuredRate(double bytesPerSecond) {
    measuredBytesPerSecond = bytesPerSecond;
  }

  /** Returns the bytes sent without a charge: plans, heartbeats, credits. */
  public long getControlBytes() {
    return controlBytes.sum();
  }

  double getMeasuredRate() {
    return measuredBytesPerSecond;
  }

  public void setRoundTripSeconds(double seconds) {
    roundTripSeconds = seconds;
  }

  int getSocketBufferBytes() {
    double bytes =
        measuredBytesPerSecond
            * (SOCKET_BUFFER_SECONDS / Math.max(1, backlogMeter.getConnectionCount())
                + 2 * roundTripSeconds);
    return Math.clamp((long) bytes, MIN_SOCKET_BUFFER_BYTES, MAX_SOCKET_BUFFER_BYTES);
  }

  BacklogMeter getBacklogMeter() {
    return backlogMeter;
  }

  public long getSentFrameCount() {
    return sentFrameCount.sum();
  }

  /**
   * Runs the real clock's timers on {@code executor}, which saves a thread switch; null undoes it.
   */
  void setTimerExecutor(@Nullable ScheduledExecutorService executor) {
    if (clock instanceof SystemClock) {
      timerClock = executor == null ? clock : new SystemClock(executor);
      sendBucket.setClock(timerClock);
      receiveBucket.setClock(timerClock);
    }
  }

  /** Completes the queued frames of both directions, and ends the throttle. */
  void close() {
    sendBucket.close();
    receiveBucket.close();
  }

  Clock getClock() {
    return clock;
  }

  Clock getTimerClock() {
    return timerClock;
  }

  void countSentFrame(Frame frame) {
    sentFrameCount.increment();
    if (!frame.hasPayload()) {
      controlBytes.add(frame.getWireBytes());
    }
  }

  /** A link that has become faster may never be saturated again, but exceeds its measured rate. */
  private Usage takeExcessThroughput() {
    long sentBytes = backlogMeter.getWrittenBytes();
    Usage sent =
        new Usage(sentBytes - throughputStartBytes, clock.getSecondsSince(throughputStartNanos));
    if (sent.busySeconds() < MIN_THROUGHPUT_SECONDS) {
      return Usage.NONE;
    }
    throughputStartNanos = clock.getNanoTime();
    throughputStartBytes = sentBytes;
    return sent.bytes() > measuredBytesPerSecond * sent.busySeconds() ? sent : Usage.NONE;
  }
}
