package dev.trivet.benchmark.shapes;

import dev.trivet.benchmark.ResourceUse;
import dev.trivet.benchmark.chart.Chart;
import dev.trivet.benchmark.chart.UtilizationSampler;
import dev.trivet.benchmark.chart.UtilizationTrace;
import dev.trivet.benchmark.chart.UtilizationTrace.Utilization;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Runs each trial of one query once more, and shows what the workers' resources did meanwhile. */
record UtilizationReport(String url, int workerCount, PrintWriter output) {
  private static final int SAMPLE_COUNT = 40;

  /** Each sample costs two calls per worker. */
  private static final long MIN_INTERVAL_MILLIS = 200;

  /** Prints the means, and draws each kind of worker over time and each worker's mean. */
  void write(String sql, List<ShapeTrial> trials, Path chartFile) throws IOException, SQLException {
    List<Chart> panels = new ArrayList<>();
    for (ShapeTrial trial : trials) {
      long intervalMillis = (long) (1000 * trial.getMedianSeconds() / SAMPLE_COUNT);
      try (UtilizationSampler sampler =
          new UtilizationSampler(
              url, Duration.ofMillis(Math.max(MIN_INTERVAL_MILLIS, intervalMillis)))) {
        long startNanos = System.nanoTime();
        ResourceUse use = ResourceUse.measure(trial.getConnection(), sql);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        UtilizationTrace trace = sampler.finishTrace();
        String name = trial.getVariant().name();
        printMeans(name, use, seconds, trace.computeMeansByDiskCount());
        for (int diskCount : trace.computeMeansByDiskCount().keySet()) {
          panels.add(
              trace.createTimeChart("%s: %d-disk workers".formatted(name, diskCount), diskCount));
        }
        panels.add(trace.createWorkerChart(name + ": each worker"));
      }
    }
    Chart.writeSvg(chartFile, panels);
  }

  /**
   * A link's demanded rate is the one at which it would have sent the same bytes, had the worker
   * waited only for the busier of its disks and its CPU.
   */
  private void printMeans(
      String name, ResourceUse use, double seconds, Map<Integer, Utilization> means) {
    output.printf(
        Locale.ROOT,
        "  %s: %.2f s, disk %.0f MB, sent %.0f MB, CPU %.0f s; the busiest disk has %.2f times the mean busy time%n",
        name,
        seconds,
        use.diskBytes() / 1e6,
        use.networkBytes() / 1e6,
        use.cpuSeconds(),
        use.diskSkew());
    double deliveredRate = use.networkBytes() / 1e6 / workerCount / seconds;
    means.forEach(
        (diskCount, busy) ->
            output.printf(
                Locale.ROOT,
                "    %d-disk workers: disk %.0f%%, network %.0f%%, CPU %.0f%%; the mean link delivered %.1f MB/s; demanded %.1f MB/s by the disks, %.1f MB/s with the CPU's limit%n",
                diskCount,
                busy.disk(),
                busy.network(),
                busy.cpu(),
                deliveredRate,
                deliveredRate * 100 / busy.disk(),
                deliveredRate * 100 / Math.max(busy.disk(), busy.cpu())));
  }
}
