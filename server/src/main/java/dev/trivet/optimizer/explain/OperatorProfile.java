package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The measured operators of a plan, by fragment and parents first, and the costliest of them. */
record OperatorProfile(List<Entry> entries, @Nullable Entry costliest) {
  /**
   * One operator.
   *
   * @param depth 0 for a fragment's output
   * @param work for each resource, its share of the busy time of the fragment's busiest worker
   */
  record Entry(
      FragmentRun run, int depth, PlanOperator operator, OperatorStatistics statistics, Work work) {
    double getBusySeconds() {
      return Math.max(work.diskSeconds(), Math.max(work.getNetworkSeconds(), work.cpuSeconds()));
    }
  }

  static OperatorProfile create(OptimizedPlan plan, Measurements measurements) {
    List<Entry> entries = new ArrayList<>();
    for (Fragment fragment : plan.plan().fragments()) {
      FragmentRun run = measurements.findRun(fragment.id());
      if (run != null && !run.operators().isEmpty()) {
        addEntries(PlanOperator.createTree(plan, fragment, run), run, entries);
      }
    }
    return new OperatorProfile(
        entries,
        entries.stream().max(Comparator.comparingDouble(Entry::getBusySeconds)).orElse(null));
  }

  List<OperatorRow> listRows(PipelinePrinter printer) {
    return entries.stream()
        .map(
            entry ->
                OperatorRow.of(entry, printer.describeOperator(entry.operator), isCostliest(entry)))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the records would compare their subplans.
  boolean isCostliest(Entry entry) {
    return entry == costliest;
  }

  private static void addEntries(PlanOperator root, FragmentRun run, List<Entry> entries) {
    var disk =
        divideBusyTime(
            run,
            FragmentStatistics::diskBusySeconds,
            statistics ->
                statistics.getMaximum(OperatorMetric.READ_BYTES)
                    + statistics.getMaximum(OperatorMetric.SPILLED_BYTES));
    // The busiest link can be a receiver's, so the senders' skew does not count.
    var network =
        divideBusyTime(
            run,
            FragmentStatistics::networkBusySeconds,
            statistics -> statistics.getSum(OperatorMetric.SENT_BYTES));
    var cpu =
        divideBusyTime(
            run,
            FragmentStatistics::cpuBusySeconds,
            statistics -> statistics.getMaximum(OperatorMetric.CPU_NANOS));
    root.visitTree(
        0,
        (operator, depth) -> {
          OperatorStatistics statistics = Objects.requireNonNull(operator.statistics());
          Work work =
              new Work(
                  disk.applyAsDouble(statistics),
                  network.applyAsDouble(statistics),
                  0,
                  cpu.applyAsDouble(statistics));
          entries.add(new Entry(run, depth, operator, statistics, work));
        });
  }

  /**
   * Divides the largest {@code busySeconds} of a worker among the operators, by their {@code
   * usage}.
   */
  private static ToDoubleFunction<OperatorStatistics> divideBusyTime(
      FragmentRun run,
      ToDoubleFunction<FragmentStatistics> busySeconds,
      ToLongFunction<OperatorStatistics> usage) {
    double secondsPerUnit =
        Measurements.findMaximum(run, busySeconds)
            / Math.max(1, run.operators().stream().mapToLong(usage).sum());
    return statistics -> usage.applyAsLong(statistics) * secondsPerUnit;
  }
}
