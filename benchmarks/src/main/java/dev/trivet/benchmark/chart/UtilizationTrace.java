package dev.trivet.benchmark.chart;

import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.trivet.benchmark.chart.Chart.Series;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The workers' counters over time. A resource's utilization is its busy time over elapsed time, so
 * an unthrottled link shows 0. CPU time counts against the mean of the workers' calibrated cores.
 *
 * @param samples in time order; each has the workers that replied, by node identifier
 */
public record UtilizationTrace(List<Map<String, WorkerTotals>> samples) {
  /** Bounds the size of a chart's file. */
  private static final int MAX_POINT_COUNT = 120;

  private static final String PERCENT_LABEL = "busy, %";

  /** A row of {@code system.worker_usage}. */
  public record WorkerTotals(
      double timeSeconds,
      int diskCount,
      double coreCount,
      double diskBusySeconds,
      double sendBusySeconds,
      double receiveBusySeconds,
      double cpuSeconds,
      long reservedMemoryBytes) {}

  /** Percentages. {@code network} is that of the busier direction. */
  public record Utilization(double disk, double network, double cpu) {}

  private record WorkerUtilization(int diskCount, Utilization utilization) {}

  /** Returns the mean over the whole trace, for the workers of each disk count. */
  public SortedMap<Integer, Utilization> computeMeansByDiskCount() {
    SortedMap<Integer, Utilization> means = new TreeMap<>();
    compareSamples(0, samples.size() - 1).stream()
        .collect(groupingBy(WorkerUtilization::diskCount, toList()))
        .forEach((diskCount, workers) -> means.put(diskCount, computeMean(workers)));
    return means;
  }

  public double getDurationSeconds() {
    return getTimeSeconds(samples.size() - 1) - getTimeSeconds(0);
  }

  /** Returns the most memory that any worker had reserved in any sample. */
  public long findPeakMemoryBytes() {
    return samples.stream()
        .flatMap(sample -> sample.values().stream())
        .mapToLong(WorkerTotals::reservedMemoryBytes)
        .max()
        .orElse(0);
  }

  /** Returns the mean utilization over time of the workers that have {@code diskCount} disks. */
  public Chart createTimeChart(String title, int diskCount) {
    int stride = Math.max(1, Math.ceilDiv(samples.size() - 1, MAX_POINT_COUNT));
    List<Double> seconds = new ArrayList<>();
    List<Utilization> means = new ArrayList<>();
    for (int end = stride; end < samples.size(); end += stride) {
      List<WorkerUtilization> workers =
          compareSamples(end - stride, end).stream().filter(w -> w.diskCount == diskCount).toList();
      if (!workers.isEmpty()) {
        seconds.add(getTimeSeconds(end) - getTimeSeconds(0));
        means.add(computeMean(workers));
      }
    }
    return new Chart.Lines(title, "measured seconds", PERCENT_LABEL, seconds, toSeries(means));
  }

  /** Returns each worker's utilization over the whole trace. */
  public Chart createWorkerChart(String title) {
    List<Utilization> workers =
        compareSamples(0, samples.size() - 1).stream()
            .sorted(Comparator.comparingInt(WorkerUtilization::diskCount))
            .map(WorkerUtilization::utilization)
            .toList();
    List<Double> numbers =
        IntStream.rangeClosed(1, workers.size()).asDoubleStream().boxed().toList();
    return new Chart.Lines(
        title, "workers, by ascending disk count", PERCENT_LABEL, numbers, toSeries(workers));
  }

  /** Omits a worker that has fewer than two samples in the range, or that restarted within it. */
  private List<WorkerUtilization> compareSamples(int startIndex, int endIndex) {
    Map<String, List<WorkerTotals>> histories = new LinkedHashMap<>();
    for (Map<String, WorkerTotals> sample : samples.subList(startIndex, endIndex + 1)) {
      sample.forEach(
          (nodeId, totals) ->
              histories.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(totals));
    }
    double coreCount =
        histories.values().stream().collect(averagingDouble(all -> all.getLast().coreCount));
    return histories.values().stream()
        .filter(all -> all.size() > 1 && all.getLast().cpuSeconds >= all.getFirst().cpuSeconds)
        .map(all -> compareTotals(all.getFirst(), all.getLast(), coreCount))
        .toList();
  }

  private static WorkerUtilization compareTotals(
      WorkerTotals start, WorkerTotals end, double coreCount) {
    double percentPerSecond = 100 / (end.timeSeconds - start.timeSeconds);
    double networkSeconds =
        Math.max(
            end.sendBusySeconds - start.sendBusySeconds,
            end.receiveBusySeconds - start.receiveBusySeconds);
    return new WorkerUtilization(
        end.diskCount,
        new Utilization(
            (end.diskBusySeconds - start.diskBusySeconds) * percentPerSecond,
            networkSeconds * percentPerSecond,
            (end.cpuSeconds - start.cpuSeconds) / coreCount * percentPerSecond));
  }

  private double getTimeSeconds(int sampleIndex) {
    return samples.get(sampleIndex).values().stream()
        .collect(averagingDouble(WorkerTotals::timeSeconds));
  }

  private static Utilization computeMean(List<WorkerUtilization> workers) {
    ToDoubleFunction<ToDoubleFunction<Utilization>> mean =
        field ->
            workers.stream().map(WorkerUtilization::utilization).collect(averagingDouble(field));
    return new Utilization(
        mean.applyAsDouble(Utilization::disk),
        mean.applyAsDouble(Utilization::network),
        mean.applyAsDouble(Utilization::cpu));
  }

  private static List<Series> toSeries(List<Utilization> points) {
    Function<Function<Utilization, Double>, List<Double>> values =
        field -> points.stream().map(field).toList();
    return List.of(
        new Series("disk", values.apply(Utilization::disk)),
        new Series("network", values.apply(Utilization::network)),
        new Series("CPU", values.apply(Utilization::cpu)));
  }
}
