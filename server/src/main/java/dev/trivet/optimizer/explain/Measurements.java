package dev.trivet.optimizer.explain;

import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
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

  /**
   * Returns the output rows of a join or an exchange on all workers, or null if none reported it.
   */
  @Nullable Long findRowCount(int nodeId) {
    return streamWorkers()
        .map(worker -> worker.rowCounts().get(nodeId))
        .filter(Objects::nonNull)
        .reduce(Long::sum)
        .orElse(null);
  }

  /**
   * Returns when the last worker finished a join or an exchange, from its fragment's start, or
   * null.
   */
  @Nullable Double findFinishSeconds(int nodeId) {
    return streamWorkers()
        .map(worker -> worker.finishSeconds().get(nodeId))
        .filter(Objects::nonNull)
        .reduce(Math::max)
        .orElse(null);
  }

  static double sum(FragmentRun run, ToDoubleFunction<FragmentStatistics> measure) {
    return run.workers().values().stream().mapToDouble(measure).sum();
  }

  static double findMaximum(FragmentRun run, ToDoubleFunction<FragmentStatistics> measure) {
    return run.workers().values().stream().mapToDouble(measure).max().orElse(0);
  }

  private Stream<FragmentStatistics> streamWorkers() {
    return getRuns().stream().flatMap(run -> run.workers().values().stream());
  }
}
