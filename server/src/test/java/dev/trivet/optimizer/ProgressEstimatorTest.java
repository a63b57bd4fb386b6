package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.trivet.optimizer.explain.ProgressEstimator;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.QueryStatistics.RangeStatistics;
import dev.trivet.plan.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressEstimatorTest {
  private static final long TABLE_ROW_COUNT = 305_000_000;
  private static final int LANE_COUNT = 8;
  private static final String FILTERED_SCAN = "SELECT lot_id + 1 FROM sales WHERE quantity % 2 = 0";

  @Test
  void followsTheScanWhateverItsFilterWasEstimatedToPass() {
    for (long passedRowCount : new long[] {0, 1000, TABLE_ROW_COUNT / 4}) {
      assertThat(
              estimateFraction(FILTERED_SCAN, TABLE_ROW_COUNT, TABLE_ROW_COUNT / 4, passedRowCount))
          .isCloseTo(0.25, within(0.01));
    }
  }

  @Test
  void excludesSkippedPages() {
    assertThat(estimateFraction(FILTERED_SCAN, 10_000_000, 6_000_000, 1000))
        .isCloseTo(0.6, within(0.01));
  }

  @Test
  void includesTheRowsThatASortHasNotEmitted() {
    long rowCount = TABLE_ROW_COUNT;
    assertThat(
            estimateFraction("SELECT lot_id FROM sales ORDER BY 1", rowCount, rowCount, rowCount))
        .isBetween(0.2, 0.8);
  }

  /** The scan, and the projections above it, have emitted {@code passedRowCount} rows. */
  private static double estimateFraction(
      String sql, long selectedRowCount, long readRowCount, long passedRowCount) {
    OptimizedPlan plan = TestPlanner.SILTMARK.plan(sql);
    List<PlanNode> nodes = TestPlanner.findNodes(plan, PlanNode.class);
    List<long[]> operators = new ArrayList<>();
    operators.add(new long[OperatorMetric.values().length]);
    boolean hasRows = true;
    for (PlanNode node : nodes.reversed()) {
      hasRows &= node instanceof Scan || node instanceof PlanNode.Project;
      long[] metrics = new long[OperatorMetric.values().length];
      metrics[OperatorMetric.ROW_COUNT.ordinal()] = hasRows ? passedRowCount : 0;
      metrics[OperatorMetric.SCANNED_ROW_COUNT.ordinal()] = node instanceof Scan ? readRowCount : 0;
      operators.addFirst(metrics);
    }
    long[] zeros = new long[nodes.size()];
    FragmentProgress counters =
        new FragmentProgress(
            zeros,
            zeros,
            new long[] {TABLE_ROW_COUNT},
            new long[] {selectedRowCount},
            new long[] {readRowCount});
    FragmentStatistics worker =
        new FragmentStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ExplainTest.ACTIVITY);
    FragmentRun run =
        new FragmentRun(
            0,
            1,
            false,
            0,
            0,
            RangeStatistics.NONE,
            Map.of("a", worker),
            OperatorStatistics.combineReports(
                Map.of("a", new WorkerReport(worker, counters, operators))));
    long tableId = ((Scan) nodes.getLast()).tableId();
    ProgressEstimator estimator =
        new ProgressEstimator(plan, Map.of(tableId, TABLE_ROW_COUNT), Map.of(0, run), LANE_COUNT);
    estimator.setRunningAttempt(counters, plan.plan().layout());
    return estimator.estimateDoneFraction().orElseThrow();
  }
}
