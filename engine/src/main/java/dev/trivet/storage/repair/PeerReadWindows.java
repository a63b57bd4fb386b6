package dev.trivet.storage.repair;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the unanswered reads from a smaller worker to its read-ahead budget. A worker holds each
 * reply in its heap until it is sent, and the budget of a large reader can exceed that whole heap.
 */
final class PeerReadWindows {
  private static final class Window {
    final int limitBytes;

    /** Fair, so that long reads do not starve. */
    final Semaphore freeBytes;

    volatile @Nullable TrivetException connectionFailure;

    Window(long budgetBytes) {
      limitBytes = toPermitCount(budgetBytes);
      freeBytes = new Semaphore(limitBytes, true);
    }
  }

  private final int ownLimitBytes;
  private final ToLongFunction<String> fetchBudgetBytes;
  private final Map<String, Window> windows = new ConcurrentHashMap<>();

  /** {@code fetchBudgetBytes} asks a node for its read-ahead budget. */
  PeerReadWindows(long ownBudgetBytes, ToLongFunction<String> fetchBudgetBytes) {
    ownLimitBytes = toPermitCount(ownBudgetBytes);
    this.fetchBudgetBytes = fetchBudgetBytes;
  }

  /** Runs {@code read} once its {@code bytes} fit the node's window, or alone if they exceed it. */
  <T> T runInWindow(String nodeId, int bytes, Supplier<T> read) {
    Window window = getWindow(nodeId);
    if (window.limitBytes >= ownLimitBytes) {
      return read.get();
    }
    int permitCount = Math.min(bytes, window.limitBytes);
    Futures.acquirePermits(window.freeBytes, permitCount);
    try {
      // Queued reads fail together, so that a frozen node costs one timeout.
      TrivetException failure = window.connectionFailure;
      if (failure != null) {
        throw failure;
      }
      return read.get();
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.CONNECTION_FAILURE) {
        windows.remove(nodeId, window);
        window.connectionFailure = e;
      }
      throw e;
    } finally {
      window.freeBytes.release(permitCount);
    }
  }

  /** Discards the budget of a node that may restart with another one. */
  void removeWindow(String nodeId) {
    windows.remove(nodeId);
  }

  private Window getWindow(String nodeId) {
    Window window = windows.get(nodeId);
    if (window != null) {
      return window;
    }
    long budgetBytes = fetchBudgetBytes.applyAsLong(nodeId); // Blocks, so outside the map's lock.
    return windows.computeIfAbsent(nodeId, _ -> new Window(budgetBytes));
  }

  private static int toPermitCount(long bytes) {
    return Math.clamp(bytes, 1, Integer.MAX_VALUE);
  }
}
