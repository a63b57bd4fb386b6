package dev.trivet.exchange;

import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Parks threads until their conditions hold or their exchange fails. */
final class Signal {
  private static final ScopedValue<String> WAKER_ID = ScopedValue.newInstance();

  private record Waiter(Thread thread, WorkMeter.Suspension suspension) {
    void wakeThread() {
      suspension.markRunnable(WAKER_ID.isBound() ? WAKER_ID.get() : null);
      LockSupport.unpark(thread);
    }
  }

  private final Runnable failureCheck;
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();

  /** Creates a signal whose waiters throw what {@code failureCheck} throws. */
  Signal(Runnable failureCheck) {
    this.failureCheck = failureCheck;
  }

  /** Runs {@code action}, and attributes the waits that it ends to the node {@code peerId}. */
  static void runForPeer(String peerId, Runnable action) {
    ScopedValue.where(WAKER_ID, peerId).run(action);
  }

  /** Evaluates {@code condition} until it is true once, so it may acquire a resource. */
  void await(Wait cause, BooleanSupplier condition) {
    failureCheck.run();
    if (condition.getAsBoolean()) {
      return;
    }
    WorkMeter.Suspension suspension = WorkMeter.suspendCurrent(cause);
    Waiter waiter = new Waiter(Thread.currentThread(), suspension);
    try (suspension) {
      waiters.add(waiter);
      for (boolean hasParked = false; !condition.getAsBoolean(); hasParked = true) {
        failureCheck.run();
        Futures.checkInterrupted();
        if (hasParked) {
          suspension.markBlocked();
        }
        LockSupport.park(this);
      }
    } finally {
      waiters.remove(waiter);
    }
  }

  /** Call after any change that can make an awaited condition true. */
  void wakeAll() {
    waiters.forEach(Waiter::wakeThread);
  }

  /** For waiters with one condition, each of which calls this again if it leaves it true. */
  void wakeFirst() {
    Waiter first = waiters.peek();
    if (first != null) {
      first.wakeThread();
    }
  }
}
