package dev.trivet.optimizer.explain;

import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.RuntimeChoices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The text format of an {@link OperatorProfile}: one table for each fragment. */
final class OperatorTable {
  private static final String ROW_FORMAT = "%s %9s %7s %9s %8s %8s %8s %8s %11s  %s";
  private static final String HEADER =
      ROW_FORMAT.formatted(
          " ", "Estimated", "Rows", "CPU", "Read", "Sent", "Spilled", "Memory", "Skew", "Operator");

  private OperatorTable() {}

  static List<String> formatLines(OperatorProfile profile, PipelinePrinter printer) {
    List<String> lines = new ArrayList<>();
    for (OperatorProfile.Entry entry : profile.entries()) {
      if (entry.depth() == 0) {
        lines.add(formatTitle(entry.run()));
        lines.add(HEADER);
      }
      OperatorStatistics statistics = entry.statistics();
      PlanOperator operator = entry.operator();
      lines.add(
          ROW_FORMAT.formatted(
              profile.isCostliest(entry) ? "*" : " ",
              Formats.formatCount(operator.estimatedRowCount()),
              Formats.formatCount(operator.getSum(OperatorMetric.ROW_COUNT)),
              formatNanos(operator.getSum(OperatorMetric.CPU_NANOS)),
              formatBytes(statistics.getSum(OperatorMetric.READ_BYTES)),
              formatBytes(statistics.getSum(OperatorMetric.SENT_BYTES)),
              formatBytes(statistics.getSum(OperatorMetric.SPILLED_BYTES)),
              formatBytes(statistics.getMaximum(OperatorMetric.PEAK_MEMORY_BYTES)),
              String.format(
                  Locale.ROOT,
                  "%.1f/%.1f",
                  statistics.getSkew(OperatorMetric.ROW_COUNT),
                  statistics.getSkew(OperatorMetric.CPU_NANOS)),
              " ".repeat(entry.depth())
                  + printer.describeOperator(operator)
                  + formatDetail(operator)
                  + formatChoices(statistics.getSum(OperatorMetric.CHOICE_FLAGS))));
    }
    return lines;
  }

  private static String formatTitle(FragmentRun run) {
    return "Operators of fragment %d%s%s (memory of one worker; skew of rows/CPU):"
        .formatted(
            run.fragmentId(),
            run.isCommitted() ? "" : ", not finished",
            run.ranges().resumedFraction() == 0 ? "" : ", without the work before its checkpoints");
  }

  private static String formatDetail(PlanOperator operator) {
    double sinkNanos = operator.getSum(OperatorMetric.SINK_CPU_NANOS);
    if (sinkNanos > 0) {
      String phase = operator.node() instanceof PlanNode.Exchange ? "send" : "build";
      return "  [%s %s]".formatted(phase, formatNanos(sinkNanos));
    }
    double scannedRowCount = operator.getSum(OperatorMetric.SCANNED_ROW_COUNT);
    return scannedRowCount == 0
        ? ""
        : "  [%s rows read]".formatted(Formats.formatCount(scannedRowCount));
  }

  private static String formatChoices(long flags) {
    return flags == 0
        ? ""
        : Arrays.stream(RuntimeChoices.Choice.values())
            .filter(choice -> (flags & choice.getFlag()) != 0)
            .map(Formats::formatName)
            .collect(Collectors.joining(", ", " [", "]"));
  }

  private static String formatNanos(double nanos) {
    return nanos < 1e9
        ? String.format(Locale.ROOT, "%.1f ms", nanos / 1e6)
        : Formats.formatSeconds(nanos / 1e9);
  }

  private static String formatBytes(long bytes) {
    return bytes == 0 ? "-" : Formats.formatBytes((double) bytes);
  }
}
