package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.evaluator.RangeAnalyzer;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.SetFunction;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowKind;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells a window that the filter above it keeps only the first rows of each partition. */
final class RankLimits {
  private static final Map<SetFunction, RankLimit.Function> FUNCTIONS =
      Map.of(
          WindowKind.ROW_NUMBER, RankLimit.Function.ROW_NUMBER,
          WindowKind.RANK, RankLimit.Function.RANK,
          WindowKind.DENSE_RANK, RankLimit.Function.DENSE_RANK);

  /** A higher limit drops too few rows to repay grouping them. */
  private static final int MAX_RANK = 1 << 17;

  private RankLimits() {}

  static PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Filter filter)) {
      return node;
    }
    Window window = pullUpLimitedWindow(filter.input(), filter.predicate());
    return window == null
        ? node
        : LogicalPlans.select(new Filter(window, filter.predicate()), node.outputs());
  }

  /** The other windows of a block need all rows, so they move below the one that gets the limit. */
  private static @Nullable Window pullUpLimitedWindow(PlanNode node, Expression predicate) {
    if (node instanceof Project project && project.outputs().equals(project.expressions())) {
      return pullUpLimitedWindow(project.input(), predicate);
    }
    if (!(node instanceof Window window)) {
      return null;
    }
    RankLimit limit = findLimit(window, predicate);
    if (limit != null) {
      return new Window(
          window.input(), window.partitionKeys(), window.order(), window.calls(), limit);
    }
    Window lower = pullUpLimitedWindow(window.input(), predicate);
    return lower != null
            && lower
                .input()
                .outputs()
                .containsAll(PlanNodes.findInputColumns(window, window.calls()))
        ? (Window) PlanNodes.replaceInput(lower, PlanNodes.replaceInput(window, lower.input()))
        : null;
  }

  private static @Nullable RankLimit findLimit(Window window, Expression predicate) {
    // A rank depends only on preceding rows. Other functions may read the rows beyond the limit.
    if (!window.calls().stream().allMatch(call -> FUNCTIONS.containsKey(call.function()))) {
      return null;
    }
    List<Column> columns =
        List.copyOf(
            PlanNodes.findColumns(LogicalPlans.concatenate(window.outputs(), List.of(predicate))));
    RankLimit limit = null;
    for (WindowCall call : window.calls()) {
      int maxRank = findMaxRank(predicate, call.output(), columns);
      if (maxRank < (limit == null ? MAX_RANK : limit.maxRank())) {
        limit = new RankLimit(requireNonNull(FUNCTIONS.get(call.function())), maxRank);
      }
    }
    return limit;
  }

  /** Returns a rank above which {@code predicate} is never true, or {@link #MAX_RANK}. */
  private static int findMaxRank(Expression predicate, Column rank, List<Column> columns) {
    RangeAnalyzer analyzer = new RangeAnalyzer(predicate, columns);
    long[] minimums = new long[columns.size()];
    long[] maximums = new long[columns.size()];
    Arrays.fill(minimums, Long.MIN_VALUE);
    Arrays.fill(maximums, Long.MAX_VALUE);
    int low = 1;
    int high = MAX_RANK;
    while (low < high) {
      int middle = (low + high) >>> 1;
      minimums[rank.findIndex(columns)] = middle + 1L;
      if (analyzer.mayMatch(minimums, maximums)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return high;
  }
}
