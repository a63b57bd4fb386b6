package dev.trivet.io.disk;

import dev.trivet.io.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The faults and space limits that tests inject into one {@link Disk}. There are none at first. */
final class InjectedFaults {
  private static final Duration STALL_POLL_INTERVAL = Duration.ofMillis(10);

  volatile long maxFreeBytes = Long.MAX_VALUE;
  volatile long capacityBytes = Long.MAX_VALUE;
  volatile Runnable appendInterceptor = () -> {};

  private volatile DiskFault fault = DiskFault.NONE;
  private volatile CompletableFuture<?> readStallEnd = CompletableFuture.completedFuture(null);

  synchronized void setFault(DiskFault newFault) {
    fault = newFault;
    if (newFault != DiskFault.STALLED_READS) {
      readStallEnd.complete(null);
    } else if (readStallEnd.isDone()) {
      readStallEnd = new CompletableFuture<>();
    }
  }

  boolean isFull() {
    return fault == DiskFault.FULL;
  }

  /** Calls {@code getUsedBytes} only if a capacity is injected. */
  long getRemainingCapacity(LongSupplier getUsedBytes) {
    return capacityBytes == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(0, capacityBytes - getUsedBytes.getAsLong());
  }

  void checkDevice() throws IOException {
    if (fault == DiskFault.FAILED) {
      throw new IOException("Input/output error (injected)");
    }
  }

  /** Returns the fault that follows the stall. */
  DiskFault awaitEndOfSyncStall(Clock clock) {
    while (fault == DiskFault.STALLED) {
      clock.sleep(STALL_POLL_INTERVAL);
    }
    return fault;
  }

  void runAfterReadStall(Runnable submitRead) {
    var _ = readStallEnd.thenRun(submitRead);
  }
}
