package dev.trivet.io.cpu;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Measures the fraction of the time for which this process is not suspended, from the lateness of
 * short sleeps. Waits for a core and collections count as neither running nor suspended, so the
 * load of the host does not change the result.
 */
public final class RunTimeMeter {
  private static final long SLEEP_NANOS = 2_000_000;
  private static final long SAMPLE_NANOS = 500_000_000;

  private final LongSupplier readNanos;
  private final LongConsumer parkNanos;

  public RunTimeMeter() {
    this(RunTimeMeter::readUnexplainedNanos, LockSupport::parkNanos);
  }

  /** {@code readNanos} is a clock that omits the delays that the process's load causes. */
  RunTimeMeter(LongSupplier readNanos, LongConsumer parkNanos) {
    this.readNanos = readNanos;
    this.parkNanos = parkNanos;
  }

  /** Blocks the calling thread, which must be a platform thread, for at least half a second. */
  public double measureRunningFraction() {
    long startNanos = readNanos.getAsLong();
    long elapsedNanos = 0;
    long suspendedNanos = 0;
    while (elapsedNanos < SAMPLE_NANOS) {
      parkNanos.accept(SLEEP_NANOS);
      long previousNanos = elapsedNanos;
      elapsedNanos = Math.max(elapsedNanos, readNanos.getAsLong() - startNanos);
      long delayNanos = elapsedNanos - previousNanos - SLEEP_NANOS;
      // A shorter delay is the timer's own latency.
      suspendedNanos += delayNanos > SLEEP_NANOS ? delayNanos : 0;
    }
    return 1 - (double) suspendedNanos / elapsedNanos;
  }

  private static long readUnexplainedNanos() {
    return System.nanoTime() - SuspensionDetector.readExplainedNanos();
  }
}
