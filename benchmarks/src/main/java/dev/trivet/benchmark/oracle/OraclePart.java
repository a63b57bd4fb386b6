package dev.trivet.benchmark.oracle;

import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * The work that one machine takes at a time.
 *
 * @param scanName {@link #COMMON_SCAN}, or the query whose own scan it belongs to
 * @param rowCount about how many rows of the database its work stands for
 * @param tasks independent steps, each of which adds to the result of its thread
 */
public record OraclePart(String scanName, long rowCount, List<Consumer<PartialResult>> tasks) {
  public static final String COMMON_SCAN = "common";

  /** Runs the tasks of all {@code parts}. An interrupt ends it after the running tasks. */
  public static PartialResult computeResult(List<OraclePart> parts, int threadCount)
      throws InterruptedException {
    Queue<Consumer<PartialResult>> pending =
        new ConcurrentLinkedQueue<>(parts.stream().flatMap(part -> part.tasks.stream()).toList());
    Callable<PartialResult> drainTasks =
        () -> {
          PartialResult result = new PartialResult();
          for (Consumer<PartialResult> task; (task = pending.poll()) != null; ) {
            task.accept(result);
          }
          return result;
        };
    ExecutorService threads =
        Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
    try {
      PartialResult total = new PartialResult();
      for (Future<PartialResult> result :
          threads.invokeAll(Collections.nCopies(threadCount, drainTasks))) {
        total.addResult(result.get());
      }
      return total;
    } catch (ExecutionException error) {
      throw new IllegalStateException("a task of the oracle failed: " + error.getCause(), error);
    } finally {
      pending.clear();
      threads.shutdownNow();
    }
  }
}
