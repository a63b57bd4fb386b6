package dev.trivet.coordinator.query;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.explain.PlanOperator;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.TaskLayout;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes a query's progress from counted rows, without any time.
 *
 * <p>The unit of work is a value: one column of a row that a scan reads or an operator emits. A
 * scan's remaining rows are known. A streaming operator's are extrapolated from its input's
 * progress, and any other operator's come from the planner's estimate.
 */
final class ProgressEstimator {
  /** Limits how far the first rows of an input are extrapolated. */
  private static final double MIN_EXTRAPOLATED_FRACTION = 0.02;

  /** The progress of what has exceeded its expected rows and has not ended. */
  private static final double MAX_UNFINISHED_FRACTION = 0.99;

  private record RunningAttempt(FragmentProgress counters, TaskLayout layout) {}

  private final OptimizedPlan plan;
  private final Map<Long, Long> tableRowCounts;
  private final Map<Integer, FragmentRun> runs;
  private @Nullable RunningAttempt runningAttempt;
  private double doneValueCount;
  private double totalValueCount;
  private int nextScanIndex;

  /** Creates an estimator for one call. At most one of {@code runs} is uncommitted. */
  ProgressEstimator(
      OptimizedPlan plan, Map<Long, Long> tableRowCounts, Map<Integer, FragmentRun> runs) {
    this.plan = plan;
    this.tableRowCounts = tableRowCounts;
    this.runs = runs;
  }

  /** Sets the summed counters of the uncommitted run. */
  void setRunningAttempt(FragmentProgress counters, TaskLayout layout) {
    runningAttempt = new RunningAttempt(counters, layout);
  }

  double estimateDoneFraction() {
    FragmentRun lastRun = runs.get(plan.plan().fragments().getLast().id());
    if (lastRun != null && lastRun.isCommitted()) {
      return 1;
    }
    for (Fragment fragment : plan.plan().fragments()) {
      FragmentRun run = runs.get(fragment.id());
      PlanOperator root = PlanOperator.createTree(plan, fragment, run).inputs().getFirst();
      boolean isCommitted = run != null && run.isCommitted();
      var _ = addOperator(root, isCommitted, run == null || isCommitted ? null : runningAttempt);
    }
    return Math.min(MAX_UNFINISHED_FRACTION, doneValueCount / Math.max(1, totalValueCount));
  }

  /** Adds the work of a tree, and returns the part of its output that it has emitted. */
  private double addOperator(
      PlanOperator operator, boolean isCommitted, @Nullable RunningAttempt attempt) {
    double[] inputFractions =
        operator.inputs().stream()
            .mapToDouble(input -> addOperator(input, isCommitted, attempt))
            .toArray();
    boolean isFinished = isCommitted || (attempt != null && hasFinished(operator, attempt));
    if (operator.node() instanceof Scan scan) {
      double tableRowCount = (double) tableRowCounts.getOrDefault(scan.tableId(), 0L);
      double selectedFraction =
          attempt == null ? 1 : attempt.counters.getSelectedFraction(nextScanIndex++);
      return addRows(
          operator.getSum(OperatorMetric.SCANNED_ROW_COUNT),
          tableRowCount * selectedFraction,
          scan.columns().size(),
          isFinished);
    }
    double rowCount = operator.getSum(OperatorMetric.ROW_COUNT);
    // A small input is complete as soon as its only batch has entered the operator.
    boolean isExtrapolated =
        isStreaming(operator)
            && inputFractions[0] >= MIN_EXTRAPOLATED_FRACTION
            && inputFractions[0] < MAX_UNFINISHED_FRACTION;
    return addRows(
        rowCount,
        isExtrapolated ? rowCount / inputFractions[0] : operator.estimatedRowCount(),
        operator.node().outputs().size(),
        isFinished);
  }

  /** Returns the part of the rows that is done. */
  private double addRows(
      double rowCount, double expectedRowCount, int columnCount, boolean isFinished) {
    double totalRowCount = isFinished ? rowCount : Math.max(expectedRowCount, rowCount);
    doneValueCount += rowCount * Math.max(1, columnCount);
    totalValueCount += totalRowCount * Math.max(1, columnCount);
    return isFinished ? 1 : rowCount / Math.max(1, totalRowCount);
  }

  private static boolean hasFinished(PlanOperator operator, RunningAttempt attempt) {
    int instanceCount =
        operator.isPerBucket() ? attempt.layout.scanTasks().length : attempt.layout.getTaskCount();
    return attempt.counters.finishCounts()[operator.nodeIndex()] >= instanceCount;
  }

  /**
   * Returns whether {@code operator} emits the results of its first input's rows as they arrive.
   */
  private static boolean isStreaming(PlanOperator operator) {
    return switch (operator.node()) {
      case PlanNode.Leaf _, PlanNode.Union _, PlanNode.Sort _, PlanNode.Window _ -> false;
      case Aggregate aggregate -> aggregate.partial() || operator.isPerBucket();
      default -> operator.getSum(OperatorMetric.SPILLED_BYTES) == 0;
    };
  }
}
