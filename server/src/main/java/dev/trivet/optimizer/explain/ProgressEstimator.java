package dev.trivet.optimizer.explain;

import dev.trivet.columnar.Batch;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.TaskLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes a query's progress from counted rows, without any time.
 *
 * <p>The unit of work is a value: one column of a row that a scan reads or an operator emits, or
 * one pair that a join compares. A scan's remaining rows are known. Any other operator's come from
 * the planner's estimate, which for a streaming operator is limited to what the progress of its
 * input allows.
 */
public final class ProgressEstimator {
  /** The rows of a lane that are counted, and may not have passed its pipeline yet. */
  private static final int PENDING_LANE_ROW_COUNT = 8 * Batch.DEFAULT_ROW_COUNT;

  /** The progress of what has exceeded its expected rows and has not ended. */
  private static final double MAX_UNFINISHED_FRACTION = 0.99;

  /** Bounds of the part of an output that has passed its pipeline. */
  private record Fraction(double minimum, double maximum) {}

  private record RunningAttempt(FragmentProgress counters, TaskLayout layout) {}

  private final OptimizedPlan plan;
  private final Map<Long, Long> tableRowCounts;
  private final Map<Integer, FragmentRun> runs;
  private final int laneCount;
  private @Nullable RunningAttempt runningAttempt;
  private double doneValueCount;
  private double totalValueCount;
  private boolean hasUnknownPairCount;
  private int nextScanIndex;

  /**
   * Creates an estimator for one call. At most one of {@code runs} is uncommitted, and {@code
   * laneCount} is the sum over the workers.
   */
  public ProgressEstimator(
      OptimizedPlan plan,
      Map<Long, Long> tableRowCounts,
      Map<Integer, FragmentRun> runs,
      int laneCount) {
    this.laneCount = laneCount;
    this.plan = plan;
    this.tableRowCounts = tableRowCounts;
    this.runs = runs;
  }

  /** Sets the summed counters of the uncommitted run. */
  public void setRunningAttempt(FragmentProgress counters, TaskLayout layout) {
    runningAttempt = new RunningAttempt(counters, layout);
  }

  /** Returns nothing while the remaining pairs of a join cannot be extrapolated. */
  public Optional<Double> estimateDoneFraction() {
    FragmentRun lastRun = runs.get(plan.plan().fragments().getLast().id());
    if (lastRun != null && lastRun.isCommitted()) {
      return Optional.of(1.0);
    }
    for (Fragment fragment : plan.plan().fragments()) {
      FragmentRun run = runs.get(fragment.id());
      PlanOperator root = PlanOperator.createTree(plan, fragment, run).inputs().getFirst();
      boolean isCommitted = run != null && run.isCommitted();
      var _ = addOperator(root, isCommitted, run == null || isCommitted ? null : runningAttempt);
    }
    return hasUnknownPairCount
        ? Optional.empty()
        : Optional.of(
            Math.min(MAX_UNFINISHED_FRACTION, doneValueCount / Math.max(1, totalValueCount)));
  }

  /** Adds the work of a tree, and returns the progress of its output. */
  private Fraction addOperator(
      PlanOperator operator, boolean isCommitted, @Nullable RunningAttempt attempt) {
    List<Fraction> inputs =
        operator.inputs().stream().map(input -> addOperator(input, isCommitted, attempt)).toList();
    boolean isFinished = isCommitted || (attempt != null && hasFinished(operator, attempt));
    if (operator.node() instanceof Scan scan) {
      double tableRowCount = (double) tableRowCounts.getOrDefault(scan.tableId(), 0L);
      double selectedFraction =
          attempt == null ? 1 : attempt.counters.getSelectedFraction(nextScanIndex++);
      return addSourceRows(
          operator.getSum(OperatorMetric.SCANNED_ROW_COUNT),
          tableRowCount * selectedFraction,
          scan.columns().size(),
          isFinished);
    }
    double pairCount = operator.getSum(OperatorMetric.COMPARED_PAIR_COUNT);
    if (pairCount > 0 && !inputs.isEmpty()) {
      addPairs(
          operator,
          pairCount,
          isFinished ? new Fraction(1, 1) : findProbeFraction(operator, inputs));
    }
    double rowCount = operator.getSum(OperatorMetric.ROW_COUNT);
    int columnCount = operator.node().outputs().size();
    // A small input is finished as soon as its only batch has entered an exchange.
    if (!isFinished && isStreaming(operator) && inputs.getFirst().minimum < 1) {
      Fraction input = inputs.getFirst();
      double minRowCount = input.maximum == 0 ? rowCount : rowCount / input.maximum;
      double maxRowCount = input.minimum == 0 ? Double.POSITIVE_INFINITY : rowCount / input.minimum;
      addRows(
          rowCount,
          Math.clamp(operator.estimatedRowCount(), minRowCount, maxRowCount),
          columnCount);
      return input;
    }
    return addSourceRows(rowCount, operator.estimatedRowCount(), columnCount, isFinished);
  }

  /** A join that has spilled, or whose input has ended, holds an unknown part of its probe rows. */
  private static Fraction findProbeFraction(PlanOperator join, List<Fraction> inputs) {
    return isStreaming(join) && inputs.getFirst().minimum < 1
        ? inputs.getFirst()
        : new Fraction(0, 1);
  }

  /**
   * The planner has no estimate of the pairs, so they are extrapolated from the {@code probe}
   * input.
   */
  private void addPairs(PlanOperator join, double pairCount, Fraction probe) {
    // With at most one pair for each probe row, the error is within the probe side's own work.
    hasUnknownPairCount |=
        probe.minimum == 0 && pairCount > join.inputs().getFirst().getSum(OperatorMetric.ROW_COUNT);
    double fraction = (probe.minimum + probe.maximum) / 2;
    addRows(pairCount, fraction == 0 ? pairCount : pairCount / fraction, 1);
  }

  /** Adds rows that are not extrapolated, and returns their progress. */
  private Fraction addSourceRows(
      double rowCount, double expectedRowCount, int columnCount, boolean isFinished) {
    double totalRowCount = isFinished ? rowCount : Math.max(expectedRowCount, rowCount);
    addRows(rowCount, totalRowCount, columnCount);
    double passedRowCount = Math.max(0, rowCount - (double) laneCount * PENDING_LANE_ROW_COUNT);
    double divisor = Math.max(1, totalRowCount);
    return isFinished
        ? new Fraction(1, 1)
        : new Fraction(passedRowCount / divisor, rowCount / divisor);
  }

  private void addRows(double rowCount, double totalRowCount, int columnCount) {
    doneValueCount += rowCount * Math.max(1, columnCount);
    totalValueCount += totalRowCount * Math.max(1, columnCount);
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
