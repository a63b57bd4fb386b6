package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.Prediction.Boundary;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The text format: the segments and why the other shapes lost, and then each segment's stages. */
final class TextExplainer {
  /** Predictions that differ by less are the same to the cost model. */
  private static final double SAME_TIME_FRACTION = 0.01;

  private final OptimizedPlan plan;
  private final Prediction prediction;
  private final Measurements measurements;
  private final OperatorProfile profile;
  private final PipelinePrinter printer;
  private final List<String> lines = new ArrayList<>();

  TextExplainer(OptimizedPlan plan, Measurements measurements) {
    this.plan = plan;
    this.measurements = measurements;
    prediction = plan.prediction();
    profile = OperatorProfile.create(plan, measurements);
    printer = new PipelinePrinter(plan, profile);
  }

  List<String> explain() {
    addSummary();
    for (int index = 0; index < prediction.segments().size(); index++) {
      Segment segment = prediction.segments().get(index);
      addSegmentHeader(index + 1, segment, printer.listInputs(segment));
    }
    if (prediction.segments().stream().anyMatch(segment -> segment.joinCount() > 0)) {
      lines.add("Other shapes:");
      plan.alternatives().get().entrySet().stream()
          .sorted(Comparator.comparingDouble(entry -> entry.getValue().seconds()))
          .forEach(
              entry ->
                  lines.add(
                      "  "
                          + Formats.formatName(entry.getKey())
                          + ": "
                          + describeAlternative(prediction, entry.getValue())));
    }
    if (!plan.firedRules().isEmpty()) {
      lines.add(
          "Rules: "
              + String.join(", ", plan.firedRules().stream().map(Formats::formatName).toList()));
    }
    for (int index = 0; index < prediction.segments().size(); index++) {
      lines.add("Stages of segment " + (index + 1) + ":");
      printer.print(prediction.segments().get(index)).forEach(line -> lines.add("  " + line));
    }
    lines.addAll(WaitPrinter.formatLines(measurements.getRuns()));
    lines.addAll(OperatorTable.formatLines(profile, printer));
    return lines;
  }

  /**
   * Returns the time of {@code other}, and the largest reason why it differs from {@code chosen}.
   */
  static String describeAlternative(Prediction chosen, Prediction other) {
    String summary =
        Formats.formatSeconds(other.seconds())
            + " in "
            + Formats.formatCounted(other.segments().size(), "segment");
    double extraSeconds = other.seconds() - chosen.seconds();
    if (extraSeconds <= SAME_TIME_FRACTION * chosen.seconds()) {
      return summary
          + (extraSeconds < -SAME_TIME_FRACTION * chosen.seconds()
              ? ", faster than the chosen shape"
              : ", no faster");
    }
    Work extra = other.getTotalWork().add(chosen.getTotalWork().multiply(-1));
    double extraWorkSeconds =
        Math.max(extra.diskSeconds(), Math.max(extra.getNetworkSeconds(), extra.cpuSeconds()));
    return extraWorkSeconds < extraSeconds / 3
        ? summary + ", because its phases overlap less"
        : "%s, because of %s more %s time%s"
            .formatted(
                summary,
                Formats.formatSeconds(extraWorkSeconds),
                Formats.formatName(extra.getBottleneck()),
                extra.getBottleneck() == Work.Resource.DISK ? describeWrites(chosen, other) : "");
  }

  private static String describeWrites(Prediction chosen, Prediction other) {
    List<String> causes = new ArrayList<>();
    if (other.getStoredBytes() > chosen.getStoredBytes()) {
      causes.add("stores " + Formats.formatBytes(other.getStoredBytes()));
    }
    if (other.spills()) {
      causes.add("spills");
    }
    return causes.isEmpty() ? "" : ": it " + String.join(" and ", causes);
  }

  private void addSummary() {
    QueryPlan queryPlan = plan.plan();
    lines.add(
        "Strategy %s on %s: predicted %s, %s of memory per worker"
            .formatted(
                Formats.formatName(plan.settings().strategy()),
                Formats.formatCounted(
                    Set.copyOf(queryPlan.layout().taskNodeIds()).size(), "worker"),
                Formats.formatSeconds(prediction.seconds()),
                Formats.formatBytes((double) queryPlan.memoryBytes())));
    QueryStatistics statistics = measurements.statistics();
    if (statistics != null) {
      lines.add(
          "Actual: %s for %s rows, of which planning %s and queueing %s"
              .formatted(
                  Formats.formatSeconds(statistics.elapsedSeconds()),
                  Formats.formatCount((double) statistics.resultRowCount()),
                  Formats.formatSeconds(statistics.planningSeconds()),
                  Formats.formatSeconds(statistics.queuedSeconds())));
      if (statistics.replanCount() > 0) {
        lines.add(
            "Planned again %s, after assumptions proved wrong; this is the last plan"
                .formatted(Formats.formatCounted(statistics.replanCount(), "time")));
      }
      int shareCount = queryPlan.layout().replicaShares().size();
      if (shareCount > 0) {
        lines.add("Replica reads: planned for " + Formats.formatCounted(shareCount, "bucket"));
      }
      double discardedCpuSeconds = statistics.sumDiscarded(FragmentStatistics::operatorCpuSeconds);
      if (discardedCpuSeconds > 0) {
        lines.add(
            "Discarded attempts: cpu %s, disk %s, sent %s"
                .formatted(
                    Formats.formatSeconds(discardedCpuSeconds),
                    Formats.formatBytes(statistics.sumDiscarded(FragmentStatistics::diskBytes)),
                    Formats.formatBytes(
                        statistics.sumDiscarded(FragmentStatistics::networkSentBytes))));
      }
      OperatorProfile.Entry costliest = profile.costliest();
      if (costliest != null) {
        lines.add(
            "Costliest operator (* below): %s; %s %s on its busiest worker"
                .formatted(
                    printer.describeOperator(costliest.operator()),
                    Formats.formatName(costliest.work().getBottleneck()),
                    Formats.formatSeconds(costliest.getBusySeconds())));
      }
    }
  }

  private void addSegmentHeader(int number, Segment segment, List<String> inputs) {
    lines.add(
        "Segment %d (%s): %s, output %s"
            .formatted(
                number,
                String.join(", ", inputs),
                Formats.formatCounted(segment.joinCount(), "join"),
                describeBoundary(segment)));
    lines.add(
        "  Predicted: %s rows, %s; %s; bottleneck %s"
            .formatted(
                Formats.formatCount(segment.rowCount()),
                Formats.formatBytes(segment.outputBytes()),
                Formats.formatWork(segment.work()),
                Formats.formatName(segment.work().getBottleneck())));
    FragmentRun run = measurements.findRun(segment.fragmentId());
    if (run != null && segment.consumerJoinId() == Segment.NO_JOIN) {
      long segmentCount =
          prediction.segments().stream()
              .filter(other -> other.fragmentId() == segment.fragmentId())
              .count();
      addMeasuredRun(
          run, segmentCount > 1 ? "Actual, with the segments that it builds on" : "Actual");
    }
  }

  private String describeBoundary(Segment segment) {
    if (segment.consumerJoinId() != Segment.NO_JOIN) {
      return "memory, as the table of join #" + segment.consumerJoinId();
    }
    Fragment fragment = plan.plan().fragments().get(segment.fragmentId());
    String residentShare =
        segment.boundary() == Boundary.HYBRID
            ? ", " + Math.round(100 * fragment.residentFraction()) + "% in memory"
            : "";
    return Formats.formatName(segment.boundary())
        + residentShare
        + (fragment.mirrored() ? ", mirrored" : "");
  }

  private void addMeasuredRun(FragmentRun run, String label) {
    lines.add(
        "  %s: %s in %s; busiest worker: disk %s, sent %s, cpu %s, memory %s"
            .formatted(
                label,
                Formats.formatSeconds(run.elapsedSeconds()),
                Formats.formatCounted(run.attemptCount(), "attempt"),
                Formats.formatSeconds(
                    Measurements.findMaximum(run, FragmentStatistics::diskBusySeconds)),
                Formats.formatBytes(
                    Measurements.findMaximum(run, FragmentStatistics::networkSentBytes)),
                Formats.formatSeconds(
                    Measurements.findMaximum(run, FragmentStatistics::cpuSeconds)),
                Formats.formatBytes(
                    Measurements.findMaximum(run, FragmentStatistics::peakMemoryBytes))));
    lines.add(
        "  All workers: disk %s (spilled %s), sent %s, cpu %s"
            .formatted(
                Formats.formatBytes(Measurements.sum(run, FragmentStatistics::diskBytes)),
                Formats.formatBytes(Measurements.sum(run, FragmentStatistics::spilledBytes)),
                Formats.formatBytes(Measurements.sum(run, FragmentStatistics::networkSentBytes)),
                Formats.formatSeconds(Measurements.sum(run, FragmentStatistics::cpuSeconds))));
    if (!run.ranges().equals(QueryStatistics.RangeStatistics.NONE)) {
      double fraction = run.ranges().resumedFraction();
      lines.add(
          "  Checkpoints: "
              + (fraction == 0
                  ? ""
                  : "resumed at %.0f%% of the buckets with %s kept, "
                      .formatted(
                          100 * fraction,
                          Formats.formatCounted(run.ranges().reusedTableCount(), "hash table")))
              + "probed in "
              + Formats.formatCounted(run.ranges().rangeCount(), "range"));
    }
  }
}
