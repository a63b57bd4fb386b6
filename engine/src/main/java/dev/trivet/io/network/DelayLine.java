package dev.trivet.io.network;

import dev.trivet.io.Clock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks after a delay, in the order of their arrival even if the delay changes. One timer
 * serves all tasks that are due, so a delay adds no wakeup for each frame.
 */
final class DelayLine {
  private record Entry(long dueNanos, Runnable task) {}

  private final Supplier<Clock> clock;
  private final Queue<Entry> entries = new ArrayDeque<>();

  /** True from the arrival of a task until the last one has returned. */
  private volatile boolean hasTasks;

  DelayLine(Supplier<Clock> clock) {
    this.clock = clock;
  }

  boolean hasTasks() {
    return hasTasks;
  }

  synchronized void addTask(long delayNanos, Runnable task) {
    entries.add(new Entry(clock.get().getNanoTime() + delayNanos, task));
    if (!hasTasks) {
      hasTasks = true;
      clock.get().schedule(delayNanos, this::runDueTasks);
    }
  }

  private void runDueTasks() {
    for (Runnable task = pollDueTask(); task != null; task = pollDueTask()) {
      task.run();
    }
  }

  /** Returns null if no task is due, after it has set the timer for the next one. */
  private synchronized @Nullable Runnable pollDueTask() {
    Entry first = entries.peek();
    if (first == null) {
      hasTasks = false;
      return null;
    }
    long remainingNanos = first.dueNanos - clock.get().getNanoTime();
    if (remainingNanos > 0) {
      clock.get().schedule(remainingNanos, this::runDueTasks);
      return null;
    }
    return entries.remove().task;
  }
}
