package dev.trivet.io.cpu;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The counters of this process and its machine at one instant. Two give a {@link ProcessUsage}. */
public final class ProcessSnapshot {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final @Nullable CompilationMXBean COMPILER =
      ManagementFactory.getCompilationMXBean();

  /** The kernel needs long to format the machine's counters, which a short query would notice. */
  private static final long MAX_TICKS_AGE_NANOS = 250_000_000;

  private static final String CARRIER_PREFIX = "ForkJoinPool-";
  private static final String NETWORK_PREFIX = "event-loop";
  private static final String DISK_PREFIX = "disk-";

  private record TimedTicks(MachineTicks ticks, long readNanos) {}

  private static volatile @Nullable TimedTicks latestTicks;

  private final Map<Thread, Long> threadCpuNanos = readThreadCpuNanos();
  private final long collectionNanos = SuspensionDetector.readCollectionNanos();
  private final long compilationMillis = COMPILER == null ? 0 : COMPILER.getTotalCompilationTime();
  private final MachineTicks machineTicks = readRecentTicks();

  /** Returns the usage since this snapshot, without that of the threads that have ended. */
  public ProcessUsage measureUsage() {
    ProcessSnapshot end = new ProcessSnapshot();
    MachineTicks ticks = end.machineTicks.subtract(machineTicks);
    return new ProcessUsage(
        sumCpuSeconds(end, CARRIER_PREFIX),
        sumCpuSeconds(end, NETWORK_PREFIX),
        sumCpuSeconds(end, DISK_PREFIX),
        (end.collectionNanos - collectionNanos) / 1e9,
        (end.compilationMillis - compilationMillis) / 1e3,
        ticks.computeFraction(ticks.busy()),
        ticks.computeFraction(ticks.interrupt()),
        ticks.computeFraction(ticks.steal()));
  }

  private double sumCpuSeconds(ProcessSnapshot end, String threadNamePrefix) {
    long nanos = 0;
    for (Map.Entry<Thread, Long> thread : end.threadCpuNanos.entrySet()) {
      if (thread.getKey().getName().startsWith(threadNamePrefix)) {
        nanos += Math.max(0, thread.getValue() - threadCpuNanos.getOrDefault(thread.getKey(), 0L));
      }
    }
    return nanos / 1e9;
  }

  private static Map<Thread, Long> readThreadCpuNanos() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] threads = new Thread[2 * THREADS.getThreadCount()];
    Map<Thread, Long> nanos = new HashMap<>();
    for (int index = root.enumerate(threads) - 1; index >= 0; index--) {
      String name = threads[index].getName();
      if (name.startsWith(CARRIER_PREFIX)
          || name.startsWith(NETWORK_PREFIX)
          || name.startsWith(DISK_PREFIX)) {
        nanos.put(threads[index], THREADS.getThreadCpuTime(threads[index].threadId()));
      }
    }
    return nanos;
  }

  private static MachineTicks readRecentTicks() {
    TimedTicks latest = latestTicks;
    if (latest == null || System.nanoTime() - latest.readNanos > MAX_TICKS_AGE_NANOS) {
      latest = new TimedTicks(MachineTicks.readTicks(), System.nanoTime());
      latestTicks = latest;
    }
    return latest.ticks;
  }
}
