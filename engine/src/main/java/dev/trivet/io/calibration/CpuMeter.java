package dev.trivet.io.calibration;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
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

  /** The JVM never ends the first thread of each compiler, and a small worker has no others. */
  private static final List<Path> COMPILER_THREADS = findCompilerThreads();

  /**
   * Totals from an arbitrary origin.
   *
   * @param cpuSeconds the CPU time of the whole process, so of all queries together
   * @param runnableSeconds the mean time for which a lane ran or waited for a core
   */
  public record Reading(double elapsedSeconds, double cpuSeconds, double runnableSeconds) {}

  private final int laneCount;

  /** The runnable nanoseconds of each known carrier at the last reading, by its statistics file. */
  @GuardedBy("this")
  private final Map<Path, Long> carriers = new HashMap<>();

  @GuardedBy("this")
  private long runnableNanos;

  public CpuMeter(int laneCount) {
    this.laneCount = laneCount;
  }

  /**
   * Returns the process's CPU time. Collection and sockets are costs of queries, so they count;
   * compilation is not, and on Linux it is left out.
   */
  public static long readQueryCpuNanos() {
    long nanos = OPERATING_SYSTEM.getProcessCpuTime();
    try {
      for (Path file : COMPILER_THREADS) {
        nanos -= readStatistics(file)[0];
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return nanos;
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

  @GuardedBy("this")
  private void addCurrentCarrier() {
    try {
      Path file = CURRENT_THREAD.toRealPath().resolve("schedstat");
      carriers.putIfAbsent(file, readRunnableNanos(file));
    } catch (IOException e) {
      LOG.debug("the scheduler statistics of {} cannot be read", CURRENT_THREAD, e);
    }
  }

  private static List<Path> findCompilerThreads() {
    Map<String, Path> files = new HashMap<>();
    // Linux lists threads in the order of their creation.
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String name = Files.readString(thread.resolve("comm"));
        if (name.contains(" Compiler") && Files.exists(thread.resolve("schedstat"))) {
          files.putIfAbsent(name, thread.resolve("schedstat"));
        }
      }
    } catch (IOException e) {
      LOG.debug("the threads of this process cannot be listed", e);
    }
    return List.copyOf(files.values());
  }

  private static long readRunnableNanos(Path file) throws IOException {
    long[] statistics = readStatistics(file);
    return statistics[0] + statistics[1];
  }

  /** Returns a thread's nanoseconds on a core, and those in a run queue. */
  private static long[] readStatistics(Path file) throws IOException {
    String[] fields = Files.readString(file).split(" ", 3);
    return new long[] {Long.parseLong(fields[0]), Long.parseLong(fields[1])};
  }
}
