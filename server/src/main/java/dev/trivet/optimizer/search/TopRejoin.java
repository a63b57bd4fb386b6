package dev.trivet.optimizer.search;

import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.planner.PlanProperties;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to run a top-N join twice. The first run carries only the sort keys and one selective
 * column. The second is the written join, restricted to that column's values in the first N rows.
 * It holds the first N rows and only rows of the join, so unlike {@link LateMaterialization} it
 * needs no unique key, and it works for keys of any type.
 */
public final class TopRejoin {
  /** The second run may see at most this part of the join's rows. */
  private static final double MAX_REJOINED_FRACTION = 0.05;

  private TopRejoin() {}

  /**
   * Returns a plan with the outputs of {@code root}, or null if {@code root} is no wide top-N join.
   */
  public static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    return LateMaterialization.replaceTopJoin(
        root, sort -> rejoin(sort, context.getEstimator(), context.getAllocator()));
  }

  private static @Nullable PlanNode rejoin(
      Sort sort, Estimator estimator, ColumnAllocator allocator) {
    JoinEstimator joins = estimator.getJoinEstimator(sort.input());
    JoinGraph graph = joins.getGraph();
    Map<Column, Expression> definitions =
        PlanNodes.mapByIndex(sort.outputs(), graph.outputExpressions());
    Estimate rows = estimator.estimate(sort.input());
    List<Column> sortColumns = PlanNodes.getSortColumns(sort.keys());
    // Keeping the ties of the first key costs less than carrying the strings that break them.
    boolean keepsTies =
        sortColumns.getFirst().type().isOrderedLong()
            && rows.getSize(sortColumns).stringCount() > 0;
    sortColumns = keepsTies ? sortColumns.subList(0, 1) : sortColumns;
    long limit = sort.offset() + sort.limit();
    Column key = chooseKey(joins, PlanNodes.substituteAll(sortColumns, definitions), limit);
    if (key == null
        || !JoinGraph.canExtend(sort.input(), 1)
        || !PlanProperties.isRepeatable(sort.input())
        || rows.getSize(sort.outputs()).stringCount() <= rows.getSize(sortColumns).stringCount()) {
      return null;
    }
    PlanNode joined = JoinTrees.joinInputs(graph, null, 0, graph.getFullMask());
    List<Column> narrowColumns =
        PlanNodes.concat(List.of(key), sortColumns).stream().distinct().toList();
    PlanNode copy =
        PlanNodes.copyPlan(PlanNodes.defineColumns(joined, narrowColumns, definitions), allocator);
    List<SortKey> order =
        sort.keys().subList(0, sortColumns.size()).stream()
            .map(
                item -> item.withColumn(copy.outputs().get(item.column().findIndex(narrowColumns))))
            .toList();
    PlanNode candidates =
        PlanNodes.createShared(
            keepsTies
                ? new TopFilter(copy, order.getFirst(), (int) limit)
                : new Sort(copy, order, 0, limit),
            allocator);
    PlanNode restricted =
        PlanNodes.createJoin(
            JoinType.SEMI,
            joined,
            candidates,
            Predicates.createEquality(key, candidates.outputs().getFirst()),
            joined.outputs(),
            null);
    return PlanNodes.replaceInput(
        sort, PlanNodes.defineColumns(restricted, sort.outputs(), definitions));
  }

  /**
   * Returns the selective column without NULLs that costs the first run least to carry, or null.
   */
  private static @Nullable Column chooseKey(
      JoinEstimator joins, List<Expression> sortValues, long limit) {
    return joins.getGraph().inputs().stream()
        .flatMap(
            input ->
                input.dependentJoin() == null && input.node() instanceof Scan scan
                    ? scan.columns().stream()
                        .filter(column -> !column.domain().nullable())
                        .map(ScanColumn::column)
                        .filter(scan.outputs()::contains)
                    : Stream.empty())
        .filter(
            column ->
                limit / joins.describe(column).distinctCount()
                        + joins.describe(column).getLargestFraction()
                    <= MAX_REJOINED_FRACTION)
        .min(
            Comparator.comparingDouble(
                column ->
                    sortValues.contains(column)
                        ? 0
                        : joins
                            .estimateSize(joins.getGraph().getFullMask(), List.of(column))
                            .getEncodedBytes()))
        .orElse(null);
  }
}
