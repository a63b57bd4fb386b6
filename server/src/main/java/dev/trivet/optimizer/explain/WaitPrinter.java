package dev.trivet.optimizer.explain;

import dev.trivet.io.LaneState;
import dev.trivet.io.LaneTimes;
import dev.trivet.io.cpu.ProcessUsage;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The text format of a {@link WaitProfile}. */
final class WaitPrinter {
  private static final int MAX_AWAITED_WORKER_COUNT = 3;

  /** A smaller part would be printed as 0%. */
  private static final double MIN_FRACTION = 0.005;

  private WaitPrinter() {}

  static List<String> formatLines(List<FragmentRun> runs) {
    WaitProfile profile = WaitProfile.create(runs);
    double totalSeconds = profile.total().sumSeconds();
    List<String> lines = new ArrayList<>();
    if (totalSeconds == 0) {
      return lines;
    }
    lines.add("Time of all lanes, %s:".formatted(Formats.formatSeconds(totalSeconds)));
    addPhases(profile.total(), lines);
    profile.awaitedWorkers().stream()
        .limit(MAX_AWAITED_WORKER_COUNT)
        .filter(worker -> worker.waits().sumSeconds() >= MIN_FRACTION * totalSeconds)
        .forEach(
            worker -> {
              lines.add(
                  String.format(
                      Locale.ROOT,
                      "Waited for %s %s. Its rows are %.1f times the median, and its CPU time per row %.1f times:",
                      worker.nodeId(),
                      formatShares(worker.waits(), totalSeconds),
                      worker.rowRatio(),
                      worker.cpuPerRowRatio()));
              addPhases(worker.time(), lines);
            });
    lines.add(
        "Worker processes: cpu %s, of which operators %s and sockets %s; collection pauses %s, compilation %s"
            .formatted(
                formatSum(runs, FragmentStatistics::cpuSeconds),
                formatSum(runs, FragmentStatistics::operatorCpuSeconds),
                formatUsage(runs, ProcessUsage::networkSeconds),
                formatUsage(runs, ProcessUsage::collectionPauseSeconds),
                formatUsage(runs, ProcessUsage::compilationSeconds)));
    return lines;
  }

  private static void addPhases(WorkerTime time, List<String> lines) {
    if (time.build().sumSeconds() > 0) {
      lines.add("  Builds " + formatShares(time.build(), time.sumSeconds()));
    }
    if (time.probe().sumSeconds() > 0) {
      lines.add("  Probes " + formatShares(time.probe(), time.sumSeconds()));
    }
  }

  private static String formatShares(LaneTimes times, double totalSeconds) {
    String parts =
        Arrays.stream(LaneState.values())
            .filter(state -> times.getSeconds(state) >= MIN_FRACTION * totalSeconds)
            .map(
                state ->
                    Formats.formatName(state)
                        + " "
                        + formatPercent(times.getSeconds(state) / totalSeconds))
            .collect(Collectors.joining(", "));
    return formatPercent(times.sumSeconds() / totalSeconds) + (parts.isEmpty() ? "" : ": " + parts);
  }

  private static String formatPercent(double fraction) {
    return Math.round(100 * fraction) + "%";
  }

  private static String formatUsage(
      List<FragmentRun> runs, ToDoubleFunction<ProcessUsage> measure) {
    return formatSum(runs, worker -> measure.applyAsDouble(worker.activity().process()));
  }

  private static String formatSum(
      List<FragmentRun> runs, ToDoubleFunction<FragmentStatistics> measure) {
    return Formats.formatSeconds(
        runs.stream().mapToDouble(run -> Measurements.sum(run, measure)).sum());
  }
}
