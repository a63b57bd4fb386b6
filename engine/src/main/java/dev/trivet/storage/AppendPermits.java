package dev.trivet.storage;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Reply;
import dev.trivet.io.Request;
import dev.trivet.io.Sizing;
import dev.trivet.io.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bytes of the large {@link AppendRows} messages that a worker holds at once. A message
 * is in the heap before its handler runs, so its writer must ask first.
 */
final class AppendPermits {
  /** A smaller message is sent without a permit, which saves a round trip. */
  private static final int MIN_PERMIT_BYTES = 256 << 10;

  /** A writer that has frozen or ended blocks the others for at most this long. */
  private static final long EXPIRY_SECONDS = 10;

  private static final long POLL_INTERVAL_MILLIS = 100;

  /** Returns once the worker has room for {@code bytes} in the next message of a writer. */
  record AcquirePermit(long loadId, long writerId, int bytes) implements Request<Void> {}

  private record Permit(AcquirePermit request, long grantNanos, boolean isInUse) {}

  private final Clock clock = Clock.getSystemClock();
  private final StagingArea staging;
  private final long limitBytes;

  /** Is held by the first waiter, so that permits are granted in order. */
  private final Semaphore queueHead = new Semaphore(1, true);

  private final Map<Long, Permit> permitsByWriter = new HashMap<>();

  AppendPermits(StagingArea staging, Sizing sizing) {
    this.staging = staging;
    limitBytes = sizing.getStagingBytes() / 2;
  }

  /** Sends {@code payload} to a worker, after its permit if it needs one. */
  static CompletableFuture<?> sendRows(
      Transport transport, String nodeId, AppendRows request, byte[] payload, IoAccount account) {
    if (payload.length < MIN_PERMIT_BYTES) {
      return transport.call(nodeId, request, payload, account);
    }
    AcquirePermit permit = new AcquirePermit(request.loadId(), request.writerId(), payload.length);
    return transport
        .call(nodeId, permit, Reply.NO_PAYLOAD, account)
        .thenComposeAsync(
            _ -> transport.call(nodeId, request, payload, account), Thread::startVirtualThread);
  }

  /** Waits until the message fits the limit, or is the only one. Throws if its load has ended. */
  void acquirePermit(AcquirePermit request) {
    Futures.acquirePermits(queueHead, 1);
    try {
      synchronized (this) {
        while (!hasRoom(request.bytes)) {
          wait(POLL_INTERVAL_MILLIS);
        }
        var _ = staging.openLoad(request.loadId);
        permitsByWriter.put(request.writerId, new Permit(request, clock.getNanoTime(), false));
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    } finally {
      queueHead.release();
    }
  }

  /** Keeps the permit of a message that has arrived from expiring, until it is released. */
  synchronized void usePermit(long writerId) {
    permitsByWriter.computeIfPresent(
        writerId, (_, permit) -> new Permit(permit.request, permit.grantNanos, true));
  }

  synchronized void releasePermit(long writerId) {
    permitsByWriter.remove(writerId);
    notifyAll();
  }

  private boolean hasRoom(int bytes) {
    List<Long> loadIds = staging.listLoadIds();
    permitsByWriter
        .values()
        .removeIf(
            permit ->
                !loadIds.contains(permit.request.loadId)
                    || (!permit.isInUse
                        && clock.getSecondsSince(permit.grantNanos) > EXPIRY_SECONDS));
    long grantedBytes =
        permitsByWriter.values().stream().mapToLong(permit -> permit.request.bytes).sum();
    return permitsByWriter.isEmpty() || grantedBytes + bytes <= limitBytes;
  }
}
