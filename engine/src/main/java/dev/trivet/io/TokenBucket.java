package dev.trivet.io;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The throttle of one direction of a link, which serves one request at a time at a fixed rate.
 *
 * <p>Service happens in virtual time: a request starts when its predecessor ends, but no earlier
 * than {@link #BURST_NANOS} before it arrived. A late timer therefore delays completions and costs
 * no throughput, like a real device that works through its queue while the CPU is busy. {@link
 * RequestQueue} decides the order.
 */
public final class TokenBucket {
  /** The rate that stands for no throttle. */
  public static final long UNLIMITED = 0;

  public static final long BURST_NANOS = 20_000_000;

  /** Under a backlog, one wakeup completes several requests. */
  private static final long BACKLOG_TIMER_NANOS = 4_000_000;

  private static final int MIN_QUANTUM_BYTES = 16 << 10;

  /** A longer request is served in parts, so that it cannot delay a more urgent one for long. */
  private static final double QUANTUM_SECONDS = 0.032;

  public enum Direction {
    SEND,
    RECEIVE
  }

  private record Entry(IoAccount account, long bytes, long arrivalNanos, Runnable onCompletion) {
    Entry takePrefix(long prefixBytes) {
      return new Entry(account, prefixBytes, arrivalNanos, () -> {});
    }

    Entry dropPrefix(long prefixBytes) {
      return new Entry(account, bytes - prefixBytes, arrivalNanos, onCompletion);
    }
  }

  private final Direction direction;
  private volatile Clock clock;
  private final RequestQueue<Entry> queue = new RequestQueue<>();
  private final Stopwatch saturation = new Stopwatch();
  private long bytesPerSecond;
  private boolean enabled = true;
  private boolean isClosed;
  private long busyUntilNanos;
  private @Nullable Entry inService;
  private Usage usage = Usage.NONE;
  private long maxTotalBytes = Long.MAX_VALUE;

  public TokenBucket(Direction direction, Clock clock, long bytesPerSecond) {
    this.direction = direction;
    this.clock = clock;
    this.bytesPerSecond = checkRate(bytesPerSecond);
    busyUntilNanos = clock.getNanoTime() - BURST_NANOS;
  }

  /** Changes the rate, from the next request on. */
  public synchronized void setRate(long newBytesPerSecond) {
    bytesPerSecond = checkRate(newBytesPerSecond);
  }

  /** Switches the throttle, from the next request on, and keeps its rate. */
  public synchronized void setEnabled(boolean newEnabled) {
    enabled = newEnabled;
  }

  /** Injects a stall: no request completes while the bytes of {@link #getUsage} exceed this. */
  public synchronized void setMaxTotalBytes(long newMaxTotalBytes) {
    maxTotalBytes = newMaxTotalBytes;
  }

  /** Returns the totals since the start. */
  public synchronized Usage getUsage() {
    return usage;
  }

  /** Returns the total time for which a request has waited, which begins after a burst. */
  public synchronized long getSaturatedNanos() {
    return saturation.getElapsedNanos(clock.getNanoTime());
  }

  /** Moves the timers to {@code newClock}, which must tell the same time. */
  public synchronized void setClock(Clock newClock) {
    clock = newClock;
    if (inService != null) {
      scheduleTimer(clock.getNanoTime());
    }
  }

  /** Queues a request. {@code onCompletion} runs on this thread or a timer and must not block. */
  public void submit(IoAccount account, long bytes, Runnable onCompletion) {
    Entry entry = new Entry(account, bytes, clock.getNanoTime(), onCompletion);
    synchronized (this) {
      if (inService != null) {
        queue.addLast(account, entry);
        return;
      }
      // A quantum is longer than the burst, so a request that completes here was not split.
      Entry started = startService(entry);
      if (busyUntilNanos > entry.arrivalNanos || isStalled()) {
        inService = started;
        saturation.setRunning(true, entry.arrivalNanos);
        scheduleTimer(entry.arrivalNanos);
        return;
      }
    }
    onCompletion.run();
  }

  /**
   * Completes all queued requests on this thread, and later ones without delay. A pending timer
   * would otherwise keep their callbacks reachable until the end of their service time.
   */
  public void close() {
    synchronized (this) {
      isClosed = true;
      busyUntilNanos = clock.getNanoTime() - BURST_NANOS;
    }
    completeRequests();
  }

  private boolean isStalled() {
    return !isClosed && usage.bytes() > maxTotalBytes;
  }

  private boolean isThrottled() {
    return enabled && !isClosed && bytesPerSecond != UNLIMITED;
  }

  /** Starts the first quantum of {@code request}, returns it, and queues the remainder. */
  private Entry startService(Entry request) {
    long quantumBytes =
        isThrottled()
            ? Math.max(MIN_QUANTUM_BYTES, (long) (QUANTUM_SECONDS * bytesPerSecond))
            : request.bytes;
    Entry entry = request;
    if (request.bytes > quantumBytes) {
      entry = request.takePrefix(quantumBytes);
      queue.addFirst(request.account, request.dropPrefix(quantumBytes));
    }
    long serviceNanos = isThrottled() ? Math.round(entry.bytes * 1e9 / bytesPerSecond) : 0;
    busyUntilNanos = Math.max(busyUntilNanos, entry.arrivalNanos - BURST_NANOS) + serviceNanos;
    Usage increment = new Usage(entry.bytes, serviceNanos / 1e9);
    usage = usage.add(increment);
    entry.account.addLinkUsage(direction, increment);
    return entry;
  }

  private void scheduleTimer(long nowNanos) {
    long minimumDelayNanos = queue.isEmpty() && !isStalled() ? 0 : BACKLOG_TIMER_NANOS;
    clock.schedule(Math.max(busyUntilNanos - nowNanos, minimumDelayNanos), this::completeRequests);
  }

  private void completeRequests() {
    List<Entry> completed = new ArrayList<>();
    synchronized (this) {
      long nowNanos = clock.getNanoTime();
      while (inService != null && busyUntilNanos <= nowNanos && !isStalled()) {
        completed.add(inService);
        inService = startNextRequest();
      }
      saturation.setRunning(inService != null, nowNanos);
      if (inService != null) {
        scheduleTimer(nowNanos);
      }
    }
    completed.forEach(entry -> entry.onCompletion.run());
  }

  private @Nullable Entry startNextRequest() {
    Entry next = queue.pollNext();
    if (next == null) {
      return null;
    }
    Entry started = startService(next);
    queue.chargeFlow(started.account, started.bytes);
    return started;
  }

  private static long checkRate(long bytesPerSecond) {
    if (bytesPerSecond < 0) {
      throw new IllegalArgumentException("bytesPerSecond is negative: " + bytesPerSecond);
    }
    return bytesPerSecond;
  }
}
