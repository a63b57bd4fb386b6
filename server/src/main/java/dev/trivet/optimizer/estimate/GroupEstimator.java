package dev.trivet.optimizer.estimate;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;

/** Estimates the operators that work on groups of rows: aggregates and windows. */
final class GroupEstimator {
  private GroupEstimator() {}

  static Estimate estimateAggregate(Aggregate aggregate, Estimator estimator) {
    Estimate input = estimator.estimate(aggregate.input());
    double groupCount =
        countByBranch(
            aggregate.input(),
            aggregate.keys(),
            (node, keys) -> countGroups(estimator.estimate(node), keys));
    double keySpaceSize = 1;
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (Column key : aggregate.keys()) {
      columns.put(key, describeKey(input, key, aggregate.keys(), groupCount));
      keySpaceSize *= input.getColumn(key).keySpaceSize();
    }
    for (AggregateCall call : aggregate.calls()) {
      switch (call.function()) {
        // n different counts need at least n * n / 2 rows.
        case "count", "approx_count_distinct" ->
            columns.put(
                call.output(), ColumnEstimate.ofDistinctCount(Math.sqrt(2 * input.rowCount())));
        case "min", "max", "any_value" ->
            columns.put(call.output(), input.getColumn(call.arguments().getFirst()).mapValues());
        default -> {}
      }
    }
    return new Estimate(
        groupCount,
        Math.max(groupCount, Math.min(keySpaceSize, input.unfilteredRowCount())),
        columns);
  }

  /**
   * A hot row of the scan of {@code key} has at most one group for each value of the other keys.
   */
  private static ColumnEstimate describeKey(
      Estimate input, Column key, List<Column> keys, double groupCount) {
    ColumnEstimate column = input.getColumn(key).withoutFrequentValues();
    ColumnEstimate.Origin origin = column.origin();
    if (origin == null || origin.hotRowFraction() == 0) {
      return column;
    }
    List<Column> otherKeys =
        keys.stream().filter(other -> !origin.determinesColumn(input.getColumn(other))).toList();
    return column.withHotRowFraction(
        Math.min(origin.hotRowFraction(), input.countKeyCombinations(otherKeys) / groupCount));
  }

  static Estimate estimateWindow(Window window, Estimate input) {
    double partitionRowCount = input.rowCount() / countGroups(input, window.partitionKeys());
    Map<Column, ColumnEstimate> columns = new HashMap<>(input.columns());
    for (WindowCall call : window.calls()) {
      switch (call.function()) {
        case "row_number", "rank", "dense_rank" ->
            columns.put(call.output(), ColumnEstimate.ofRanks(partitionRowCount));
        case "min", "max", "lag", "lead", "first_value", "last_value", "nth_value" ->
            columns.put(call.output(), input.getColumn(call.arguments().getFirst()).mapValues());
        default -> {}
      }
    }
    return new Estimate(input.rowCount(), input.unfilteredRowCount(), columns);
  }

  /**
   * Each branch of a union or an expansion has its own combinations, of the keys that it does not
   * set to a constant.
   */
  static double countByBranch(
      PlanNode node, List<Column> keys, ToDoubleBiFunction<PlanNode, List<Column>> counter) {
    double branchCount =
        switch (node) {
          case Project project ->
              countInBranch(project, project.input(), project.expressions(), keys, counter);
          case Expand expand ->
              expand.projections().stream()
                  .mapToDouble(
                      values -> countInBranch(expand, expand.input(), values, keys, counter))
                  .sum();
          case Union union ->
              union.children().stream()
                  .mapToDouble(child -> countInBranch(union, child, child.outputs(), keys, counter))
                  .sum();
          default -> Double.POSITIVE_INFINITY;
        };
    return Math.min(branchCount, counter.applyAsDouble(node, keys));
  }

  private static double countInBranch(
      PlanNode node,
      PlanNode child,
      List<? extends Expression> values,
      List<Column> keys,
      ToDoubleBiFunction<PlanNode, List<Column>> counter) {
    List<Expression> childKeys =
        PlanNodes.substituteAll(keys, PlanNodes.mapByIndex(node.outputs(), values));
    return countByBranch(child, List.copyOf(PlanNodes.findColumns(childKeys)), counter);
  }

  private static double countGroups(Estimate rows, List<Column> keys) {
    return Math.min(rows.rowCount(), rows.countKeyCombinations(keys));
  }
}
