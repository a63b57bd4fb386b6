package dev.trivet.reuse;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the heap of all states that running plans hold as constants. Thread-safe. */
final class ExpansionMemory {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ExpansionMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Runs {@code action}, which expands {@code states}, or returns empty if they do not fit now. */
  <T> Optional<T> callIfFits(List<StoredRows> states, Supplier<T> action) {
    long bytes = states.stream().mapToLong(StoredRows::getExpandedBytes).sum();
    long previousBytes = usedBytes.getAndAdd(bytes);
    try {
      // The limit on a state bounds the first statement, so that any state is usable.
      return previousBytes == 0 || previousBytes + bytes <= capacityBytes
          ? Optional.of(action.get())
          : Optional.empty();
    } finally {
      usedBytes.addAndGet(-bytes);
    }
  }
}
