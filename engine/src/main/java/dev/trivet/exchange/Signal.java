package dev.trivet.exchange;

import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Parks threads until their conditions hold or their exchange fails. */
final class Signal {
  private final Runnable failureCheck;
  private final Queue<Thread> waiters = new ConcurrentLinkedQueue<>();

  /** Creates a signal whose waiters throw what {@code failureCheck} throws. */
  Signal(Runnable failureCheck) {
    this.failureCheck = failureCheck;
  }

  /** Evaluates {@code condition} until it is true once, so it may acquire a resource. */
  void await(BooleanSupplier condition) {
    failureCheck.run();
    if (condition.getAsBoolean()) {
      return;
    }
    Thread thread = Thread.currentThread();
    waiters.add(thread);
    try (WorkMeter.Activation _ = WorkMeter.suspendCurrent()) {
      while (!condition.getAsBoolean()) {
        failureCheck.run();
        Futures.checkInterrupted();
        LockSupport.park(this);
      }
    } finally {
      waiters.remove(thread);
    }
  }

  /** Call after any change that can make an awaited condition true. */
  void wakeAll() {
    waiters.forEach(LockSupport::unpark);
  }

  /** For waiters with one condition, each of which calls this again if it leaves it true. */
  void wakeFirst() {
    LockSupport.unpark(waiters.peek());
  }
}
