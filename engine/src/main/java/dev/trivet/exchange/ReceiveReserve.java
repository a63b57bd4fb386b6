package dev.trivet.exchange;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The bytes that one exchange's receivers grant to blocks that their streams' windows cannot cover,
 * because a row is oversized or the budget is exhausted. One block of any size may pass at a time,
 * so an exchange advances without the memory of any other.
 */
final class ReceiveReserve {
  /** Covers the objects around a queued block, and so bounds the number of small ones. */
  private static final int MIN_GRANT_BYTES = 1024;

  private record Request(int bytes, Runnable onGrant) {}

  private final Queue<Request> requests = new ArrayDeque<>(0);
  private long grantedBytes;

  synchronized void requestBytes(int bytes, Runnable onGrant) {
    requests.add(new Request(Math.max(bytes, MIN_GRANT_BYTES), onGrant));
    grantRequests();
  }

  synchronized void releaseBytes(int bytes) {
    grantedBytes -= Math.max(bytes, MIN_GRANT_BYTES);
    grantRequests();
  }

  private void grantRequests() {
    while (!requests.isEmpty()
        && (grantedBytes == 0
            || grantedBytes + requests.element().bytes <= BufferBudget.RESERVE_BYTES)) {
      Request request = requests.remove();
      grantedBytes += request.bytes;
      request.onGrant.run();
    }
  }
}
