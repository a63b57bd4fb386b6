package dev.trivet.io.cpu;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the CPU time that this process obtains, and how long its lanes ask for a core. The
 * latter comes from Linux's scheduler statistics of the virtual threads' carriers, and is 0 on
 * other systems.
 */
public final class CpuMeter {
  private static final Logger LOG = LoggerFactory.getLogger(CpuMeter.class);
  private static final Path CURRENT_THREAD = Path.of("/proc/thread-self");
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /**
   * Totals from an arbitrary origin.
   *
   * @param cpuSeconds the CPU time of the whole process, so of all queries together
   * @param runnableSeconds the mean time for which a lane ran or waited for a core
   */
  public record Reading(double elapsedSeconds, double cpuSeconds, double runnableSeconds) {}

  private final int laneCount;

  /** The runnable nanoseconds of each known carrier at the last reading, by its statistics file. */
  private final Map<Path, Long> carriers = new HashMap<>();

  private long runnableNanos;

  public CpuMeter(int laneCount) {
    this.laneCount = laneCount;
  }

  /** A virtual thread that calls this adds its carrier to those that later readings cover. */
  public synchronized Reading read() {
    if (carriers.size() < laneCount && Thread.currentThread().isVirtual()) {
      addCurrentCarrier();
    }
    for (Path file : List.copyOf(carriers.keySet())) {
      try {
        long nanos = readRunnableNanos(file);
        runnableNanos += nanos - requireNonNull(carriers.put(file, nanos));
      } catch (IOException _) {
        carriers.remove(file); // An idle carrier ends.
      }
    }
    return new Reading(
        System.nanoTime() / 1e9,
        OPERATING_SYSTEM.getProcessCpuTime() / 1e9,
        runnableNanos / 1e9 / Math.max(1, carriers.size()));
  }

  private void addCurrentCarrier() {
    try {
      Path file = CURRENT_THREAD.toRealPath().resolve("schedstat");
      carriers.putIfAbsent(file, readRunnableNanos(file));
    } catch (IOException e) {
      LOG.debug("the scheduler statistics of {} cannot be read", CURRENT_THREAD, e);
    }
  }

  /** Returns for how long the current platform thread has waited for a core; 0 if unknown. */
  static long readRunQueueNanos() {
    try {
      return Long.parseLong(readStatistics(CURRENT_THREAD.resolve("schedstat"))[1]);
    } catch (IOException _) {
      return 0;
    }
  }

  private static long readRunnableNanos(Path file) throws IOException {
    String[] fields = readStatistics(file);
    return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
  }

  /** The file has the nanoseconds on a core, those in a run queue, and a count. */
  private static String[] readStatistics(Path file) throws IOException {
    return Files.readString(file).split(" ", 3);
  }
}
