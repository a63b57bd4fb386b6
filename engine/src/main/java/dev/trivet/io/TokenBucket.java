package dev.trivet.io;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device that serves one request at a time at a fixed rate.
 *
 * <p>Service happens in virtual time: a request starts when its predecessor ends, but no earlier
 * than {@link #BURST_NANOS} before it arrived. A late timer therefore delays completions and costs
 * no throughput, like a real device that works through its queue while the CPU is busy. {@link
 * RequestQueue} decides the order.
 */
public final class TokenBucket {
  /** The rate that stands for no throttle. */
  public static final long UNLIMITED = 0;

  static final long BURST_NANOS = 20_000_000;

  /** Under a backlog, one wakeup completes several requests. */
  private static final long BACKLOG_TIMER_NANOS = 4_000_000;

  /** The time of a smaller disk request is mostly that of its seek. */
  private static final int MIN_BULK_BYTES = 16 << 10;

  /** A longer request is served in parts, so that it cannot delay a more urgent one for long. */
  private static final double QUANTUM_SECONDS = 0.032;

  enum Resource {
    DISK,
    LINK_SEND,
    LINK_RECEIVE
  }

  /** The start of a disk request. */
  record Position(String fileName, long offset) {
    Position advanceBy(long bytes) {
      return new Position(fileName, offset + bytes);
    }
  }

  private record Entry(
      IoAccount account,
      long bytes,
      @Nullable Position position,
      long arrivalNanos,
      Runnable onCompletion) {
    Entry takePrefix(long prefixBytes) {
      return new Entry(account, prefixBytes, position, arrivalNanos, () -> {});
    }

    Entry dropPrefix(long prefixBytes) {
      Position start = position == null ? null : position.advanceBy(prefixBytes);
      return new Entry(account, bytes - prefixBytes, start, arrivalNanos, onCompletion);
    }
  }

  private final Resource resource;
  private volatile Clock clock;
  private final long seekBytes;
  private final RequestQueue<Entry> queue = new RequestQueue<>();
  private long bytesPerSecond;
  private boolean enabled = true;
  private long busyUntilNanos;
  private @Nullable Entry inService;
  private @Nullable Position headPosition;
  private Usage usage = Usage.NONE;
  private Usage bulkUsage = Usage.NONE;

  TokenBucket(Resource resource, Clock clock, long bytesPerSecond, long seekBytes) {
    this.resource = resource;
    this.clock = clock;
    this.seekBytes = seekBytes;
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

  /** Returns the totals since the start. */
  public synchronized Usage getUsage() {
    return usage;
  }

  /** Returns the totals of the requests that are large enough to show the sequential rate. */
  public synchronized Usage getBulkUsage() {
    return bulkUsage;
  }

  /** Moves the timers to {@code newClock}, which must tell the same time. */
  synchronized void setClock(Clock newClock) {
    clock = newClock;
    if (inService != null) {
      scheduleTimer(clock.getNanoTime());
    }
  }

  /** Returns how long {@code bytes} take; 0 without a throttle. */
  synchronized long getServiceNanos(long bytes) {
    return isThrottled() ? Math.round(bytes * 1e9 / bytesPerSecond) : 0;
  }

  Resource getResource() {
    return resource;
  }

  /** Queues a request. {@code onCompletion} runs on this thread or a timer and must not block. */
  void submit(IoAccount account, long bytes, @Nullable Position position, Runnable onCompletion) {
    Entry entry = new Entry(account, bytes, position, clock.getNanoTime(), onCompletion);
    synchronized (this) {
      if (inService != null) {
        queue.addLast(account, entry);
        return;
      }
      // A quantum is longer than the burst, so a request that completes here was not split.
      Entry started = startService(entry);
      if (busyUntilNanos > entry.arrivalNanos) {
        inService = started;
        scheduleTimer(entry.arrivalNanos);
        return;
      }
    }
    onCompletion.run();
  }

  /** Drops what has not started of the request that was submitted with {@code onCompletion}. */
  synchronized void cancel(IoAccount account, Runnable onCompletion) {
    queue.removeIf(account, entry -> entry.onCompletion.equals(onCompletion));
  }

  /** Counts the real duration of an operation as busy time, unless a throttle determines that. */
  synchronized void addRealTime(IoAccount account, long bytes, double seconds) {
    if (!isThrottled()) {
      addUsage(account, bytes, new Usage(0, seconds));
    }
  }

  private boolean isThrottled() {
    return enabled && bytesPerSecond != UNLIMITED;
  }

  /** Starts the first quantum of {@code request}, returns it, and queues the remainder. */
  private Entry startService(Entry request) {
    long quantumBytes =
        isThrottled()
            ? Math.max(MIN_BULK_BYTES, (long) (QUANTUM_SECONDS * bytesPerSecond))
            : request.bytes;
    Entry entry = request;
    if (request.bytes > quantumBytes) {
      entry = request.takePrefix(quantumBytes);
      queue.addFirst(request.account, request.dropPrefix(quantumBytes));
    }
    long chargedBytes = entry.bytes;
    if (entry.position != null) {
      chargedBytes += entry.position.equals(headPosition) ? 0 : seekBytes;
      headPosition = entry.position.advanceBy(entry.bytes);
    }
    long serviceNanos = getServiceNanos(chargedBytes);
    busyUntilNanos = Math.max(busyUntilNanos, entry.arrivalNanos - BURST_NANOS) + serviceNanos;
    addUsage(entry.account, entry.bytes, new Usage(entry.bytes, serviceNanos / 1e9));
    return entry;
  }

  private void addUsage(IoAccount account, long requestBytes, Usage increment) {
    if (requestBytes >= MIN_BULK_BYTES) {
      bulkUsage = bulkUsage.add(increment);
    }
    usage = usage.add(increment);
    account.addUsage(this, increment);
  }

  private void scheduleTimer(long nowNanos) {
    long minimumDelayNanos = queue.isEmpty() ? 0 : BACKLOG_TIMER_NANOS;
    clock.schedule(Math.max(busyUntilNanos - nowNanos, minimumDelayNanos), this::completeRequests);
  }

  private void completeRequests() {
    List<Entry> completed = new ArrayList<>();
    synchronized (this) {
      long nowNanos = clock.getNanoTime();
      while (inService != null && busyUntilNanos <= nowNanos) {
        completed.add(inService);
        inService = startNextRequest();
      }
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
    queue.chargeFlow(started.account, started.bytes + seekBytes);
    return started;
  }

  private static long checkRate(long bytesPerSecond) {
    if (bytesPerSecond < 0) {
      throw new IllegalArgumentException("bytesPerSecond is negative: " + bytesPerSecond);
    }
    return bytesPerSecond;
  }
}
