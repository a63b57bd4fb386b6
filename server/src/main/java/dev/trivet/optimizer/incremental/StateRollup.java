package dev.trivet.optimizer.incremental;

import dev.trivet.optimizer.rewrite.ColumnClasses;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives the state of a query's aggregate from that of a view's. The query must have all tables
 * and predicates of the view, and only its calls. Of those tables, its other predicates and its
 * keys may read only the view's keys.
 */
final class StateRollup {
  private final Aggregate query;
  private final Aggregate view;
  private final JoinBlock queryBlock;
  private final JoinBlock viewBlock;

  /**
   * Maps the scan columns of both plans that are identical in every row of the view to one column.
   */
  private final Map<Column, Column> representatives = new HashMap<>();

  private StateRollup(Aggregate query, Aggregate view, JoinBlock queryBlock, JoinBlock viewBlock) {
    this.query = query;
    this.view = view;
    this.queryBlock = queryBlock;
    this.viewBlock = viewBlock;
  }

  /** The plans must have no column in common. The result may have several rows for a group. */
  static Optional<PlanNode> deriveState(
      MergeablePlan query, MergeablePlan view, PlanNode viewState) {
    if (!(query.getStatePlan() instanceof Aggregate queryAggregate)
        || !(view.getStatePlan() instanceof Aggregate viewAggregate)
        || query.keepsAllRows()
        || view.keepsAllRows()) {
      return Optional.empty();
    }
    return JoinBlock.flattenPlan(queryAggregate.input())
        .flatMap(
            queryBlock ->
                JoinBlock.flattenPlan(viewAggregate.input())
                    .map(
                        viewBlock ->
                            new StateRollup(queryAggregate, viewAggregate, queryBlock, viewBlock)
                                .buildPlan(viewState, query.allocateStateColumns())));
  }

  private @Nullable PlanNode buildPlan(PlanNode viewState, List<Column> outputs) {
    // A state without keys has one row even for an empty input, which would create groups.
    if (view.keys().isEmpty() && !query.keys().isEmpty()) {
      return null;
    }
    if (!queryBlock.scans().keySet().containsAll(viewBlock.scans().keySet()) || !unifyColumns()) {
      return null;
    }
    List<Expression> viewConjuncts =
        viewBlock.conjuncts().stream().map(this::canonicalize).toList();
    List<Expression> conjuncts =
        new ArrayList<>(queryBlock.conjuncts().stream().map(this::canonicalize).toList());
    if (!conjuncts.containsAll(viewConjuncts)) {
      return null;
    }
    conjuncts.removeAll(viewConjuncts);
    List<Expression> viewKeys =
        view.keys().stream().map(viewBlock::expandDefinitions).map(this::canonicalize).toList();
    conjuncts.replaceAll(conjunct -> readFromKeys(conjunct, viewKeys, viewState));
    List<Expression> values = new ArrayList<>();
    query
        .keys()
        .forEach(
            key ->
                values.add(
                    readFromKeys(
                        canonicalize(queryBlock.expandDefinitions(key)), viewKeys, viewState)));
    List<Expression> viewCalls =
        view.calls().stream().map(call -> describeCall(call, viewBlock)).toList();
    for (AggregateCall call : query.calls()) {
      int index = viewCalls.indexOf(describeCall(call, queryBlock));
      // Distinct counts do not add up over groups.
      if (index < 0
          || call.distinct()
          || !call.order().isEmpty()
          || view.calls().get(index).distinct()) {
        return null;
      }
      values.add(viewState.outputs().get(viewKeys.size() + index));
    }
    PlanNode rows = joinOtherTables(viewState);
    return rows.outputs().containsAll(PlanNodes.findColumns(PlanNodes.concat(conjuncts, values)))
        ? PlanNodes.createProject(PlanNodes.createFilter(rows, conjuncts), outputs, values)
        : null;
  }

  /**
   * Fills {@link #representatives}, and returns whether the query has each equality of the view.
   */
  private boolean unifyColumns() {
    ColumnClasses viewClasses = findEqualColumns(viewBlock);
    ColumnClasses queryClasses = findEqualColumns(queryBlock);
    List<Column> viewColumns = new ArrayList<>();
    for (Scan viewScan : viewBlock.scans().values()) {
      for (PlanNode.ScanColumn viewColumn : viewScan.columns()) {
        viewColumns.add(viewColumn.column());
        for (PlanNode.ScanColumn queryColumn :
            Objects.requireNonNull(queryBlock.scans().get(viewScan.tableId())).columns()) {
          if (viewColumn.storageIndex() == queryColumn.storageIndex()) {
            viewClasses.addEquality(viewColumn.column(), queryColumn.column());
            queryClasses.addEquality(viewColumn.column(), queryColumn.column());
          }
        }
      }
    }
    viewColumns.forEach(
        column ->
            viewClasses
                .getEqualColumns(column)
                .forEach(equal -> representatives.putIfAbsent(equal, column)));
    return viewColumns.stream()
        .allMatch(
            column ->
                queryClasses
                    .getEqualColumns(column)
                    .containsAll(viewClasses.getEqualColumns(column)));
  }

  private static ColumnClasses findEqualColumns(JoinBlock block) {
    ColumnClasses classes = new ColumnClasses();
    block.conjuncts().stream()
        .map(Predicates::findEqualColumns)
        .filter(
            pair ->
                !pair.isEmpty()
                    && pair.getFirst().type().isCanonical()
                    && pair.getFirst().type().equals(pair.getLast().type()))
        .forEach(pair -> classes.addEquality(pair.getFirst(), pair.getLast()));
    return classes;
  }

  private Expression canonicalize(Expression expression) {
    return Expressions.substitute(expression, representatives);
  }

  private Expression describeCall(AggregateCall call, JoinBlock block) {
    List<Expression> inputs = new ArrayList<>(call.arguments());
    inputs.add(call.filter() == null ? Constant.TRUE : call.filter());
    inputs.replaceAll(input -> canonicalize(block.expandDefinitions(input)));
    return new Expression.Call(call.function(), inputs, call.output().type());
  }

  /**
   * A group keeps only one form of equal values, such as 1.0 and 1.00, so such a key is unusable.
   */
  private static Expression readFromKeys(
      Expression expression, List<Expression> viewKeys, PlanNode viewState) {
    int index = viewKeys.indexOf(expression);
    return index >= 0 && expression.type().isCanonical() && !(expression instanceof Constant)
        ? viewState.outputs().get(index)
        : Expressions.mapChildren(expression, child -> readFromKeys(child, viewKeys, viewState));
  }

  private PlanNode joinOtherTables(PlanNode viewState) {
    PlanNode rows = viewState;
    for (Scan scan : queryBlock.scans().values()) {
      if (!viewBlock.scans().containsKey(scan.tableId())) {
        rows =
            PlanNodes.createJoin(
                JoinType.INNER,
                rows,
                scan,
                Constant.TRUE,
                PlanNodes.concat(rows.outputs(), scan.outputs()),
                null);
      }
    }
    return rows;
  }
}
