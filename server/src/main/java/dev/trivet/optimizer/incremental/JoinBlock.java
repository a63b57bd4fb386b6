package dev.trivet.optimizer.incremental;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A plan of only scans, filters, projections and inner joins, as one filter of a cross product.
 *
 * @param scans of distinct tables, without filters
 * @param conjuncts over the columns of {@code scans}, as are {@code definitions}
 */
record JoinBlock(
    Map<Long, Scan> scans, List<Expression> conjuncts, Map<Column, Expression> definitions) {
  static Optional<JoinBlock> flattenPlan(PlanNode plan) {
    JoinBlock block = new JoinBlock(new LinkedHashMap<>(), new ArrayList<>(), new HashMap<>());
    return block.addNode(plan) ? Optional.of(block) : Optional.empty();
  }

  Expression expandDefinitions(Expression expression) {
    return Expressions.checkSize(Expressions.substitute(expression, definitions));
  }

  private boolean addNode(PlanNode node) {
    if (!node.children().stream().allMatch(this::addNode)) {
      return false;
    }
    switch (node) {
      case Scan scan when !scans.containsKey(scan.tableId()) -> {
        List<Column> outputs = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
        scans.put(
            scan.tableId(),
            new Scan(
                scan.tableId(),
                scan.tableName(),
                scan.columns(),
                Constant.TRUE,
                List.of(),
                outputs));
        addPredicate(scan.filter());
      }
      case PlanNode.Filter filter -> addPredicate(filter.predicate());
      case PlanNode.Join join when join.type() == JoinType.INNER && join.keys().isEmpty() ->
          addPredicate(join.residual());
      case PlanNode.Project project ->
          definitions.putAll(
              PlanNodes.mapByIndex(
                  project.outputs(),
                  project.expressions().stream().map(this::expandDefinitions).toList()));
      default -> {
        return false;
      }
    }
    return true;
  }

  private void addPredicate(Expression predicate) {
    conjuncts.addAll(Expressions.splitConjuncts(expandDefinitions(predicate)));
  }
}
