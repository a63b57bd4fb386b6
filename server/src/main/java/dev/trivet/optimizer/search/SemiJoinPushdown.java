package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.rewrite.GroupingKeys;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Semi-joins a subquery with a reducer, below the aggregates and windows whose keys the join reads.
 * The result may keep rows without a match, since a key that is no grouping key is left out on the
 * way down.
 */
final class SemiJoinPushdown {
  private final PlanNode reducer;
  private final List<Predicates.Equality> keys;
  private final ColumnAllocator allocator;
  private final List<Column> reducerKeys = new ArrayList<>();

  /**
   * {@code reducer} has one output for each of {@code keys}, whose left operands are the
   * subquery's.
   */
  SemiJoinPushdown(PlanNode reducer, List<Predicates.Equality> keys, ColumnAllocator allocator) {
    this.reducer = reducer;
    this.keys = keys;
    this.allocator = allocator;
  }

  PlanNode reduce(PlanNode subquery) {
    Map<Integer, Column> columns = new TreeMap<>();
    keys.forEach(key -> columns.put(columns.size(), (Column) key.left()));
    return push(subquery, columns);
  }

  /** Returns a column that one of the semi joins of {@link #reduce} reads from its reducer. */
  Column getReducerKey() {
    return reducerKeys.getFirst();
  }

  /** {@code columns} has the outputs of {@code node} for the remaining keys, by key index. */
  private PlanNode push(PlanNode node, Map<Integer, Column> columns) {
    if (node.children().isEmpty()
        || node.children().stream()
            .anyMatch(child -> findSources(node, child, columns).isEmpty())) {
      return addSemiJoin(node, columns);
    }
    return PlanNodes.mapChildren(node, child -> push(child, findSources(node, child, columns)));
  }

  private static Map<Integer, Column> findSources(
      PlanNode node, PlanNode child, Map<Integer, Column> columns) {
    Map<Integer, Column> sources = new TreeMap<>();
    columns.forEach(
        (index, column) ->
            sources.computeIfAbsent(index, _ -> GroupingKeys.findSource(node, child, column)));
    return sources;
  }

  private PlanNode addSemiJoin(PlanNode node, Map<Integer, Column> columns) {
    PlanNode copy = PlanNodes.copyPlan(reducer, allocator);
    List<Expression> conjuncts = new ArrayList<>();
    columns.forEach(
        (index, column) -> {
          reducerKeys.add(copy.outputs().get(index));
          conjuncts.add(
              new Call(
                  keys.get(index).nullSafe() ? "is_not_distinct_from" : "=",
                  List.of(column, reducerKeys.getLast()),
                  DataType.BOOLEAN));
        });
    return PlanNodes.createJoin(
        JoinType.SEMI, node, copy, Expressions.combineConjuncts(conjuncts), node.outputs(), null);
  }
}
