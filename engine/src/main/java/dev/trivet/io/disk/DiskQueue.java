package dev.trivet.io.disk;

import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.RequestQueue;
import dev.trivet.io.Usage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one disk, and the platform thread that serves them one transfer at a time.
 *
 * <p>{@link RequestQueue} picks the account whose turn it is. A turn lasts while requests of its
 * priority continue at the disk's head, up to {@link DiskRates#SEEKS_PER_RUN} seek times. So
 * interleaved queries lose little to seeks, and an urgent request waits for one turn at most.
 */
public final class DiskQueue {
  /** Small enough to stay in the CPU cache between the kernel's copy and this thread's. */
  private static final int TRANSFER_BYTES = 256 << 10;

  /** The kernel does not read ahead of an uncached transfer, so it needs to be longer. */
  private static final int UNCACHED_TRANSFER_BYTES = 2 << 20;

  /** Under a backlog, one wakeup serves several transfers. */
  private static final long BACKLOG_SLEEP_NANOS = 4_000_000;

  private final Clock clock;
  private final DiskThrottle throttle;
  private final DiskMeter meter;
  private final Executor executor;
  private final RequestQueue<DiskRequest> requests = new RequestQueue<>();
  private boolean isServing;

  // Only the serving thread uses these.
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private String headFileName = "";
  private long headPosition;
  private @Nullable IoAccount turnAccount;
  private double turnSeconds;
  private long turnCostBytes;

  DiskQueue(Clock clock, DiskThrottle throttle, DiskMeter meter, Executor executor) {
    this.clock = clock;
    this.throttle = throttle;
    this.meter = meter;
    this.executor = executor;
  }

  synchronized void submit(DiskRequest request) {
    requests.addLast(request.account, request);
    if (!isServing) {
      executor.execute(this::serveRequests);
      isServing = true;
    }
  }

  /** Releases a canceled request's array now, not when its turn comes. */
  synchronized void remove(DiskRequest request) {
    requests.removeIf(request.account, request::equals);
  }

  private void serveRequests() {
    for (DiskRequest request = takeRequest(null); request != null; request = takeRequest(request)) {
      try {
        if (!request.completion.isDone()) {
          serveTransfer(request);
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        request.completion.completeExceptionally(e);
      }
    }
  }

  private synchronized @Nullable DiskRequest takeRequest(@Nullable DiskRequest previous) {
    if (previous != null && !previous.completion.isDone()) {
      requests.addFirst(previous.account, previous);
    }
    if (turnAccount != null) {
      DiskRequest next =
          turnSeconds < DiskRates.SEEKS_PER_RUN * meter.getRates().seekSeconds()
              ? requests.pollFirstIf(this::continuesTurn)
              : null;
      if (next != null) {
        return next;
      }
      requests.chargeFlow(turnAccount, turnCostBytes);
    }
    DiskRequest next = requests.pollNext();
    next =
        next == null
            ? null
            : requests.exchangeForLowest(next.account, next, request -> request.order);
    turnAccount = next == null ? null : next.account;
    turnSeconds = 0;
    turnCostBytes = 0;
    isServing = next != null;
    return next;
  }

  /** Each request of a peer's scan has an account of its own, but all have one priority. */
  private boolean continuesTurn(DiskRequest request) {
    return turnAccount != null
        && request.account.getPriority().equals(turnAccount.getPriority())
        && continuesAtHead(request);
  }

  /** A read also continues across a gap that is cheaper to read than to seek over. */
  private boolean continuesAtHead(DiskRequest request) {
    long gap = request.getPosition() - headPosition;
    return request.file.getName().equals(headFileName) && gap >= 0 && gap <= getMaxGap(request);
  }

  private long getMaxGap(DiskRequest request) {
    return request.isWrite || request.file.isUncached() ? 0 : meter.getRates().getSeekBytes();
  }

  private void serveTransfer(DiskRequest request) {
    boolean isSeek = !continuesAtHead(request);
    long start = isSeek ? request.getPosition() : headPosition;
    int maxBytes =
        throttle.limitTransfer(
            request.file.isUncached() ? UNCACHED_TRANSFER_BYTES : TRANSFER_BYTES);
    if (buffer.capacity() < maxBytes) {
      buffer =
          ByteBuffer.allocateDirect(maxBytes + DiskFile.ALIGNMENT_BYTES)
              .alignedSlice(DiskFile.ALIGNMENT_BYTES);
    }
    long startNanos = clock.getNanoTime();
    int bytes = request.transfer(start, maxBytes, getMaxGap(request), buffer);
    long realNanos = clock.getNanoTime() - startNanos;
    long throttleNanos = throttle.chargeTransfer(bytes, isSeek, request.arrivalNanos);
    // The real time of a throttled transfer is a copy, and says nothing about the device.
    Usage usage = new Usage(bytes, (throttleNanos > 0 ? throttleNanos : realNanos) / 1e9);
    headFileName = request.file.getName();
    headPosition = start + bytes;
    turnSeconds += usage.busySeconds();
    turnCostBytes += bytes + (isSeek ? meter.getRates().getSeekBytes() : 0);
    request.account.addDiskUsage(this, usage);
    meter.addUsage(usage);
    // The kernel writes back later, so an unthrottled write does not show the device's time.
    // An uncached read does not show how much the page cache saves queries.
    if (throttleNanos > 0 || !(request.isWrite || request.file.isUncached())) {
      meter.addTransfer(usage, isSeek, throttleNanos == 0);
    }
    awaitThrottle(request.isServed());
    if (request.isServed()) {
      request.completion.complete(null);
    }
  }

  private void awaitThrottle(boolean completesRequest) {
    long delayNanos = throttle.getBusyUntilNanos() - clock.getNanoTime();
    if (delayNanos > (completesRequest ? 0 : BACKLOG_SLEEP_NANOS)) {
      clock.sleep(Duration.ofNanos(Math.max(delayNanos, hasBacklog() ? BACKLOG_SLEEP_NANOS : 0)));
    }
  }

  private synchronized boolean hasBacklog() {
    return !requests.isEmpty();
  }
}
