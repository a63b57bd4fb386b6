package dev.trivet.storage.write;

import dev.trivet.io.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one thread's tasks on the worker's encoder slots, and consumes their results in order. */
final class EncoderQueue {
  private final EncoderSlots slots;

  /** For each task, the action that passes its result to its consumer. */
  private final Deque<CompletableFuture<Runnable>> pending = new ArrayDeque<>();

  EncoderQueue(EncoderSlots slots) {
    this.slots = slots;
  }

  /** Waits for a slot and starts {@code task}. A later call runs {@code consumer}. */
  <T> void submitTask(long workingBytes, Supplier<T> task, Consumer<T> consumer) {
    // Finished results hold no slot, so a slow task does not idle the others.
    while (!pending.isEmpty()
        && (pending.element().isDone() || pending.size() >= 2 * slots.getSlotCount() - 1)) {
      consumeResult();
    }
    Runnable releaseSlot = slots.acquireSlot(workingBytes);
    pending.add(
        Futures.supplyAsync(
            () -> {
              try {
                T result = task.get();
                return () -> consumer.accept(result);
              } finally {
                releaseSlot.run();
              }
            }));
  }

  /** Runs {@code action} after the consumers of all tasks so far. */
  void submitAction(Runnable action) {
    pending.add(CompletableFuture.completedFuture(action));
  }

  void consumeAllResults() {
    while (!pending.isEmpty()) {
      consumeResult();
    }
  }

  private void consumeResult() {
    Futures.await(pending.remove()).run();
  }
}
