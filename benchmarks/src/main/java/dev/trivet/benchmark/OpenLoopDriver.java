package dev.trivet.benchmark;

import dev.trivet.io.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Starts tasks at given times, however many are still running. Time in which none runs can be
 * skipped, which changes no task's wait unless background work needs it.
 */
final class OpenLoopDriver {
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final boolean skipsIdleTime;
  private long originNanos = System.nanoTime();

  OpenLoopDriver(boolean skipsIdleTime) {
    this.skipsIdleTime = skipsIdleTime;
  }

  /**
   * Starts {@code task} at {@code seconds} on the schedule, which must not decrease between calls.
   * The task gets that moment as a {@link System#nanoTime}, to measure its wait from.
   */
  <T> CompletableFuture<T> startAt(double seconds, LongFunction<T> task) {
    long offsetNanos = (long) (seconds * 1e9);
    tasks.removeIf(CompletableFuture::isDone);
    CompletableFuture<Void> idle =
        skipsIdleTime
            ? CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new))
            : new CompletableFuture<>();
    Futures.await(
        idle.handle((_, _) -> true)
            .completeOnTimeout(
                false, originNanos + offsetNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    originNanos = Math.min(originNanos, System.nanoTime() - offsetNanos);
    long dueNanos = originNanos + offsetNanos;
    CompletableFuture<T> result = Futures.supplyAsync(() -> task.apply(dueNanos));
    tasks.add(result);
    return result;
  }
}
