package dev.trivet.optimizer.explain;

import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Sums of what the workers measured. Without statistics, nothing is measured. */
record Measurements(@Nullable QueryStatistics statistics) {
  List<FragmentRun> getRuns() {
    return statistics == null ? List.of() : statistics.fragments();
  }

  @Nullable FragmentRun findRun(int fragmentId) {
    return getRuns().stream()
        .filter(run -> run.fragmentId() == fragmentId)
        .findFirst()
        .orElse(null);
  }

  static double sum(FragmentRun run, ToDoubleFunction<FragmentStatistics> measure) {
    return run.workers().values().stream().mapToDouble(measure).sum();
  }

  static double findMaximum(FragmentRun run, ToDoubleFunction<FragmentStatistics> measure) {
    return run.workers().values().stream().mapToDouble(measure).max().orElse(0);
  }
}
