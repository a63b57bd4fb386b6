package dev.trivet.benchmark;

import static dev.trivet.benchmark.Statistics.computeGeometricMean;

import dev.trivet.cluster.Profile;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints one line for each query as it finishes, and the geometric mean last. */
final class BenchmarkReport {
  private final Profile profile;
  private final int coreCount;
  private final boolean comparesDuckDb;
  private final ProcessMeter meter;
  private final PrintWriter output;
  private final List<Double> seconds = new ArrayList<>();
  private final List<Double> rooflineRatios = new ArrayList<>();
  private final List<Double> duckDbRatios = new ArrayList<>();
  private int predictedWithin2xCount;
  private Instant pauseIntervalStart = Instant.now();
  private double longestPauseMillis;
  private double rooflineSeconds;
  private double cpuSeconds;
  private double duckDbCpuSeconds;

  BenchmarkReport(
      Profile profile,
      int coreCount,
      boolean comparesDuckDb,
      ProcessMeter meter,
      PrintWriter output) {
    this.meter = meter;
    this.profile = profile;
    this.coreCount = coreCount;
    this.comparesDuckDb = comparesDuckDb;
    this.output = output;
  }

  void printHeader() {
    var _ = endPauseInterval();
    printLine(
        "query   median_s predicted_s  worst_s  first_s projected_s  disk_mb network_mb query_cpu_s process_cpu_s cpu_skew roofline_s bottleneck busiest_over_mean pause_ms resident_ratio"
            + (comparesDuckDb ? " duckdb_s duckdb_cpu_s  ratio" : ""));
  }

  void printQuery(
      String name,
      QueryTimer timer,
      double predictedSeconds,
      ResourceUse use,
      @Nullable QueryTimer duckDb) {
    double median = timer.getMedianSeconds();
    double availableCoreCount = coreCount * timer.computeMeanCpuSpeed(profile);
    double roofline = use.computeRooflineSeconds(profile, availableCoreCount);
    ResourceUse.Resource bottleneck = use.findBottleneck(profile, availableCoreCount);
    rooflineSeconds += roofline;
    seconds.add(median);
    if (predictedSeconds <= 2 * median && median <= 2 * predictedSeconds) {
      predictedWithin2xCount++;
    }
    rooflineRatios.add(roofline / median);
    cpuSeconds += timer.getMeanCpuSeconds();
    printLine(
        "%-7s %8.3f %11.3f %8.3f %8.3f %11.1f %8.1f %10.1f %11.2f %13.2f %8.2f %10.3f %10s %17.2f %8.0f %14.2f%s",
        name,
        median,
        predictedSeconds,
        timer.getWorstSeconds(),
        timer.getFirstSeconds(),
        median * profile.timeFactor(),
        use.diskBytes() / 1e6,
        use.networkBytes() / 1e6,
        use.cpuSeconds(),
        timer.getMeanCpuSeconds(),
        use.cpuSkew(),
        roofline,
        bottleneck.getName(),
        use.getSkew(bottleneck),
        endPauseInterval(),
        meter.findPeakResidentRatio(),
        duckDb == null ? "" : addComparison(median, duckDb));
  }

  void printFailure(String name, String failure) {
    seconds.add(Double.POSITIVE_INFINITY);
    printLine("%-7s FAILED: %s", name, failure);
  }

  boolean hasFailure() {
    return seconds.contains(Double.POSITIVE_INFINITY);
  }

  void printSummary() {
    printLine("%d of %d answers equal the reference", rooflineRatios.size(), seconds.size());
    if (!rooflineRatios.isEmpty()) {
      printLine(
          "predicted within 2x of the measured time: %d of %d queries (%.0f%%)",
          predictedWithin2xCount, seconds.size(), 100.0 * predictedWithin2xCount / seconds.size());
      printLine(
          "roofline over measured time, median query: %.2f; CPU of all nodes: %.1f s",
          Statistics.computeMedian(rooflineRatios), cpuSeconds);
      double totalSeconds = seconds.stream().mapToDouble(Double::doubleValue).sum();
      printLine(
          "all queries: %.2f s, %.2f times their rooflines",
          totalSeconds, totalSeconds / rooflineSeconds);
    }
    if (!duckDbRatios.isEmpty()) {
      printLine(
          "time over DuckDB's, across %d queries: %.2f; DuckDB's CPU: %.1f s",
          duckDbRatios.size(), computeGeometricMean(duckDbRatios), duckDbCpuSeconds);
    }
    var _ = endPauseInterval();
    printLine(
        "longest pause of a worker, with warm-ups: %.0f ms; peak resident memory over memory_bytes: %.2f",
        longestPauseMillis, meter.findPeakResidentRatio());
    double mean = computeGeometricMean(seconds);
    printLine(
        "geometric mean: %.3f s measured (%.1f s projected)", mean, mean * profile.timeFactor());
  }

  /** Returns the longest pause since the last call, in milliseconds. */
  private double endPauseInterval() {
    Instant start = pauseIntervalStart;
    pauseIntervalStart = Instant.now();
    double pauseMillis = meter.findLongestPauseMillis(start);
    longestPauseMillis = Math.max(longestPauseMillis, pauseMillis);
    return pauseMillis;
  }

  private String addComparison(double median, QueryTimer duckDb) {
    if (duckDb.getFailure() != null) {
      return " DuckDB failed: " + duckDb.getFailure();
    }
    duckDbRatios.add(median / duckDb.getMedianSeconds());
    duckDbCpuSeconds += duckDb.getMeanCpuSeconds();
    return String.format(
        Locale.ROOT,
        " %8.3f %12.2f %6.2f",
        duckDb.getMedianSeconds(),
        duckDb.getMeanCpuSeconds(),
        duckDbRatios.getLast());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
  }
}
