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
import org.jspecify.annotations.Nullable;

/** The measured operators of a plan, by fragment and parents first, and the costliest of them. */
record OperatorProfile(List<Entry> entries, @Nullable Entry costliest) {
  /**
   * One operator.
   *
   * @param depth 0 for a fragment's output
   * @param work how long it kept each resource of its busiest worker busy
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
        PlanOperator.createTree(plan, fragment, run)
            .visitTree(0, (operator, depth) -> entries.add(createEntry(run, depth, operator)));
      }
    }
    return new OperatorProfile(
        entries,
        entries.stream().max(Comparator.comparingDouble(Entry::getBusySeconds)).orElse(null));
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the records would compare their subplans.
  boolean isCostliest(Entry entry) {
    return entry == costliest;
  }

  private static Entry createEntry(FragmentRun run, int depth, PlanOperator operator) {
    OperatorStatistics statistics = Objects.requireNonNull(operator.statistics());
    ToDoubleFunction<FragmentStatistics> diskCost =
        worker -> worker.diskBusySeconds() / Math.max(1, worker.diskBytes());
    double diskSeconds =
        computeBusySeconds(run, statistics, OperatorMetric.READ_BYTES, diskCost)
            + computeBusySeconds(run, statistics, OperatorMetric.SPILLED_BYTES, diskCost);
    double sendSeconds =
        computeBusySeconds(
            run,
            statistics,
            OperatorMetric.SENT_BYTES,
            worker ->
                worker.networkBusySeconds()
                    / Math.max(
                        1, Math.max(worker.networkSentBytes(), worker.networkReceivedBytes())));
    double cpuSeconds =
        computeBusySeconds(
            run, statistics, OperatorMetric.CPU_NANOS, worker -> 1e-9 / worker.laneCount());
    Work work = new Work(Math.min(diskSeconds, run.elapsedSeconds()), sendSeconds, 0, cpuSeconds);
    return new Entry(run, depth, operator, statistics, work);
  }

  /** Prices the largest value of {@code metric} at the seconds that a unit took on its worker. */
  private static double computeBusySeconds(
      FragmentRun run,
      OperatorStatistics statistics,
      OperatorMetric metric,
      ToDoubleFunction<FragmentStatistics> secondsPerUnit) {
    FragmentStatistics worker =
        Objects.requireNonNull(run.workers().get(statistics.getMaximumNodeId(metric)));
    // Bytes count when they are queued, so those of a running attempt include future work.
    return Math.min(
        run.elapsedSeconds(), statistics.getMaximum(metric) * secondsPerUnit.applyAsDouble(worker));
  }
}
