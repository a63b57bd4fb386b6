package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.RangeAnalyzer;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Tells a window that the filter above it keeps only the first rows of each partition. */
public final class RankLimits {
  private static final Map<String, RankLimit.Function> FUNCTIONS =
      Map.of(
          "row_number", RankLimit.Function.ROW_NUMBER,
          "rank", RankLimit.Function.RANK,
          "dense_rank", RankLimit.Function.DENSE_RANK);

  /** A higher limit drops too few rows to repay grouping them. */
  private static final int MAX_RANK = 1 << 17;

  private RankLimits() {}

  public static PlanNode limitWindow(PlanNode node) {
    // A rank depends only on preceding rows. Other functions may read the rows beyond the limit.
    if (!(node instanceof Filter(Window window, Expression predicate))
        || !window.calls().stream().allMatch(call -> FUNCTIONS.containsKey(call.function()))) {
      return node;
    }
    RankLimit limit = null;
    for (WindowCall call : window.calls()) {
      int maxRank = findMaxRank(predicate, call.output(), window.outputs());
      if (maxRank < (limit == null ? MAX_RANK : limit.maxRank())) {
        limit = new RankLimit(requireNonNull(FUNCTIONS.get(call.function())), maxRank);
      }
    }
    return new Filter(
        new Window(window.input(), window.partitionKeys(), window.order(), window.calls(), limit),
        predicate);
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
