package dev.trivet.storage.write;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bytes of the {@link AppendRows} messages that a worker holds at once. A message is in
 * the heap before its handler runs, so its writer must ask first. To save that round trip, a
 * limited number of writers get a slot, which admits their ordinary messages until their load ends.
 */
public final class AppendPermits {
  /** A smaller message needs no permit, because a waiting request takes about as much memory. */
  private static final int MIN_PERMIT_BYTES = 4 << 10;

  private static final int SLOT_BYTES = 2 * ReplicaSender.MESSAGE_BYTES;

  /** A node that has frozen or ended blocks the others for at most this long. */
  private static final long EXPIRY_SECONDS = 10;

  private static final long POLL_INTERVAL_MILLIS = 100;

  /** Waits for room for {@code bytes} in a writer's next message. */
  @MessageId("storage.acquire_permit")
  public record AcquirePermit(long loadId, long writerId, int bytes) implements Request<Grant> {}

  public enum Grant {
    /** The writer must ask again: its node has let a permit expire, and may be frozen. */
    NONE,
    PERMIT,
    PERMIT_AND_SLOT
  }

  private record Slot(long loadId, long writerId) {}

  private record Permit(AcquirePermit request, String nodeId, long grantNanos, boolean isInUse) {}

  private final Clock clock = Clock.getSystemClock();
  private final StagingArea staging;
  private final long limitBytes;
  private final long slotCount;

  /** Is held by the first waiter, so that permits are granted in order. */
  private final Semaphore queueHead = new Semaphore(1, true);

  private final Map<Long, Permit> permitsByWriter = new HashMap<>();
  private final Map<AcquirePermit, String> nodeIdsByWaitingRequest = new ConcurrentHashMap<>();
  private final Set<Slot> slots = new HashSet<>();

  public AppendPermits(StagingArea staging, Sizing sizing) {
    this.staging = staging;
    limitBytes = sizing.getStagingBytes() / 2;
    slotCount = limitBytes / SLOT_BYTES;
  }

  static boolean needsPermit(int messageBytes, boolean hasSlot) {
    return messageBytes >= (hasSlot ? SLOT_BYTES : MIN_PERMIT_BYTES);
  }

  /** Waits until the message fits the limit, or is the only one. Throws if its load has ended. */
  public Grant acquirePermit(AcquirePermit request, String nodeId) {
    nodeIdsByWaitingRequest.put(request, nodeId);
    try {
      return awaitGrant(request, nodeId);
    } finally {
      nodeIdsByWaitingRequest.remove(request);
    }
  }

  private Grant awaitGrant(AcquirePermit request, String nodeId) {
    Futures.acquirePermits(queueHead, 1);
    try {
      synchronized (this) {
        while (!hasRoom(request.bytes)) {
          wait(POLL_INTERVAL_MILLIS);
        }
        if (!nodeIdsByWaitingRequest.containsKey(request)) {
          return Grant.NONE;
        }
        var _ = staging.openLoad(request.loadId);
        permitsByWriter.put(
            request.writerId, new Permit(request, nodeId, clock.getNanoTime(), false));
        Slot slot = new Slot(request.loadId, request.writerId);
        return slots.contains(slot) || (slots.size() < slotCount && slots.add(slot))
            ? Grant.PERMIT_AND_SLOT
            : Grant.PERMIT;
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    } finally {
      queueHead.release();
    }
  }

  /** Keeps the permit of a message that has arrived from expiring, until it is released. */
  public synchronized void usePermit(long writerId) {
    permitsByWriter.computeIfPresent(
        writerId,
        (_, permit) -> new Permit(permit.request, permit.nodeId, permit.grantNanos, true));
  }

  public synchronized void releasePermit(long writerId) {
    permitsByWriter.remove(writerId);
    notifyAll();
  }

  private boolean hasRoom(int bytes) {
    Set<Long> loadIds = Set.copyOf(staging.listLoadIds());
    slots.removeIf(slot -> !loadIds.contains(slot.loadId));
    permitsByWriter.values().removeIf(permit -> !loadIds.contains(permit.request.loadId));
    for (Permit permit : List.copyOf(permitsByWriter.values())) {
      if (!permit.isInUse && clock.getSecondsSince(permit.grantNanos) > EXPIRY_SECONDS) {
        permitsByWriter.remove(permit.request.writerId);
        nodeIdsByWaitingRequest.values().removeIf(permit.nodeId::equals);
      }
    }
    long grantedBytes =
        permitsByWriter.values().stream().mapToLong(permit -> permit.request.bytes).sum();
    return permitsByWriter.isEmpty() || grantedBytes + bytes <= limitBytes;
  }
}
