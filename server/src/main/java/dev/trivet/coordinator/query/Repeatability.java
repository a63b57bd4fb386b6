package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.Plans;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides whether every attempt gets the same rows from a subplan, on any layout. */
final class Repeatability {
  private static final Set<String> ORDER_INDEPENDENT_FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max", "bool_and", "bool_or");

  private final List<Fragment> fragments;
  private final Map<Integer, Join> filterSources = new HashMap<>();
  private final IdentityHashMap<PlanNode, Boolean> results = new IdentityHashMap<>();

  Repeatability(List<Fragment> fragments) {
    this.fragments = fragments;
    for (Fragment fragment : fragments) {
      for (Join join : Plans.findNodes(fragment.root(), Join.class)) {
        join.runtimeFilters().forEach(filter -> filterSources.put(filter.id(), join));
      }
    }
  }

  /** A partial aggregate counts as repeatable, since no plan depends on how it splits a group. */
  boolean isRepeatable(PlanNode node) {
    Boolean result = results.get(node);
    if (result == null) {
      result = isOperatorRepeatable(node) && node.children().stream().allMatch(this::isRepeatable);
      results.put(node, result);
    }
    return result;
  }

  /** Like {@link #isRepeatable}, given that the children of {@code node} are. */
  boolean isOperatorRepeatable(PlanNode node) {
    return switch (node) {
      case Scan scan ->
          !ExpressionProperties.isVolatile(scan.filter())
              && scan.runtimeFilters().stream()
                  .allMatch(
                      target ->
                          isRepeatable(requireNonNull(filterSources.get(target.id())).right()));
      case ReadOutput read -> isRepeatable(fragments.get(read.fragmentId()).root());
      case Values values -> areDeterministic(values.rows());
      case Filter filter -> !ExpressionProperties.isVolatile(filter.predicate());
      case Project project -> !PlanNodes.isVolatile(project);
      case Expand expand -> areDeterministic(expand.projections());
      case Join join -> !ExpressionProperties.isVolatile(join.residual());
      case Aggregate aggregate ->
          aggregate.calls().stream()
                  .allMatch(call -> ORDER_INDEPENDENT_FUNCTIONS.contains(call.function()))
              && PlanNodes.findInputColumns(aggregate.keys(), aggregate.calls()).stream()
                  .allMatch(column -> column.type().isCanonical());
      case Sort sort -> !PlanNodes.dropsRows(sort);
      case Union _, PerBucket _, Exchange _ -> true;
      default -> false;
    };
  }

  private static boolean areDeterministic(List<List<Expression>> expressions) {
    return expressions.stream().flatMap(List::stream).noneMatch(ExpressionProperties::isVolatile);
  }
}
