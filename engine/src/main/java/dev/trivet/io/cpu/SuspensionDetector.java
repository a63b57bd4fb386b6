package dev.trivet.io.cpu;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Infers from late timers that signals or a hypervisor keep suspending this process. {@link
 * CpuMeter} cannot show that, because a suspended thread neither runs nor waits for a core. One
 * platform thread uses an instance.
 */
public final class SuspensionDetector {
  private static final long MIN_SUSPENSION_NANOS = 10_000_000;
  private static final int WINDOW_SIZE = 8;
  private static final int MIN_SUSPENDED_COUNT = 4;

  /** The lookup costs far more than a reading. */
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private final LongSupplier readExplainedNanos;
  private long explainedNanos;

  /** One bit for each of the last {@link #WINDOW_SIZE} timers. */
  private int suspendedBits;

  public SuspensionDetector() {
    this(SuspensionDetector::readExplainedNanos);
  }

  /** {@code readExplainedNanos} returns the total of the delays that the process's load causes. */
  SuspensionDetector(LongSupplier readExplainedNanos) {
    this.readExplainedNanos = readExplainedNanos;
  }

  /** Records a timer that fired {@code delayNanos} late. */
  public void recordTimer(long delayNanos) {
    suspendedBits = (suspendedBits << 1) & ((1 << WINDOW_SIZE) - 1);
    if (delayNanos >= MIN_SUSPENSION_NANOS) {
      long previousNanos = explainedNanos;
      explainedNanos = readExplainedNanos.getAsLong();
      if (delayNanos - (explainedNanos - previousNanos) >= MIN_SUSPENSION_NANOS) {
        suspendedBits |= 1;
      }
    }
  }

  public boolean wasRecentlySuspended() {
    return suspendedBits != 0;
  }

  public boolean isOftenSuspended() {
    return Integer.bitCount(suspendedBits) >= MIN_SUSPENDED_COUNT;
  }

  /** Returns the total of the current thread's waits for a core, and of all collections. */
  static long readExplainedNanos() {
    return CpuMeter.readRunQueueNanos() + readCollectionNanos();
  }

  static long readCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum());
  }
}
