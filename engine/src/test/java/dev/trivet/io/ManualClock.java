package dev.trivet.io;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A clock that moves only when a test advances it. */
public final class ManualClock implements Clock {
  private record Timer(long deadlineNanos, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNanos));
  private volatile long nowNanos;

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public synchronized void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, task));
  }

  /** Advances the time, and runs each timer at its deadline. */
  public void advance(Duration duration) {
    long targetNanos = nowNanos + duration.toNanos();
    while (runNextTimer(targetNanos)) {}
    nowNanos = targetNanos;
  }

  /** Advances the time in one step, and runs the timers late, as a starved process would. */
  public void jump(Duration duration) {
    nowNanos = getNanoTime() + duration.toNanos();
    advance(Duration.ZERO);
  }

  private boolean runNextTimer(long targetNanos) {
    Timer timer;
    synchronized (this) {
      if (timers.isEmpty() || timers.element().deadlineNanos > targetNanos) {
        return false;
      }
      timer = timers.remove();
      nowNanos = Math.max(getNanoTime(), timer.deadlineNanos);
    }
    timer.task.run();
    return true;
  }
}
