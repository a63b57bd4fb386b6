package dev.trivet.benchmark;

import dev.trivet.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Measures what one write costs a local cluster and this process's children. Needs Linux. */
record IngestMeter(LocalCluster cluster) {
  private static final long SAMPLE_INTERVAL_MILLIS = 50;

  /**
   * After the command's name in /proc/PID/stat, the index of {@code cutime}; {@code cstime}
   * follows.
   */
  private static final int CHILD_USER_TIME_INDEX = 13;

  private static final double TICKS_PER_SECOND = 100;

  interface Write {
    void run() throws IOException, SQLException;
  }

  /**
   * The cost of one write.
   *
   * @param loaderSeconds the CPU time of the programs that it ran, from their start to their exit
   * @param nodeSeconds the CPU time of all workers and coordinators
   * @param storedBytes the growth of the workers' directories
   * @param peakBytes their largest growth
   */
  record Cost(
      double wallSeconds,
      double loaderSeconds,
      double nodeSeconds,
      long storedBytes,
      long peakBytes) {
    double getCpuSeconds() {
      return loaderSeconds + nodeSeconds;
    }
  }

  Cost measureWrite(Write write) throws IOException, SQLException {
    long startBytes = measureWorkerBytes();
    AtomicLong peakBytes = new AtomicLong();
    try (ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          sampler.scheduleWithFixedDelay(
              () -> peakBytes.accumulateAndGet(measureWorkerBytes(), Math::max),
              0,
              SAMPLE_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
      double childSeconds = readChildSeconds();
      long nodeNanos = cluster.getCpuTime().toNanos();
      long startNanos = System.nanoTime();
      write.run();
      double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
      long endBytes = measureWorkerBytes();
      return new Cost(
          wallSeconds,
          readChildSeconds() - childSeconds,
          (cluster.getCpuTime().toNanos() - nodeNanos) / 1e9,
          endBytes - startBytes,
          Math.max(endBytes, peakBytes.get()) - startBytes);
    }
  }

  long measureWorkerBytes() {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.getDataDirectories().stream())
        .mapToLong(directory -> measureBytes(directory.toFile()))
        .sum();
  }

  /** Unlike {@code Files.walk}, tolerates files that are deleted meanwhile. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(IngestMeter::measureBytes).sum();
  }

  private static double readChildSeconds() throws IOException {
    String status = Files.readString(Path.of("/proc/self/stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fields[CHILD_USER_TIME_INDEX])
            + Long.parseLong(fields[CHILD_USER_TIME_INDEX + 1]))
        / TICKS_PER_SECOND;
  }
}
