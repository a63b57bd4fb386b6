package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.ErrorDetail.PlanDemand;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Evaluates a statement's non-repeatable shared inputs only on demand. Such an input cannot take
 * the domain of each subquery that reads it, because all must see the same rows. So each use is
 * first replaced by a plan that raises an error, the demand, if its domain has a row. The statement
 * then runs again with that input.
 */
public final class LazySharedInputs {
  private final Set<Integer> demandedKeys = new HashSet<>();

  /** Has later plans evaluate an input. Returns false if they already did. */
  public boolean recordDemand(int inputKey) {
    return demandedKeys.add(inputKey);
  }

  boolean isDemanded(int inputKey) {
    return demandedKeys.contains(inputKey);
  }

  /**
   * Returns whether {@code aggregate} is that of {@link #createDemandPlan}. No plan catches a
   * demand, so it cannot be carried as a value.
   */
  static boolean isDemandPlan(PlanNode.Aggregate aggregate) {
    return aggregate.input() instanceof PlanNode.Project project
        && project.input() instanceof PlanNode.Filter filter
        && ErrorCalls.isRaiseCall(filter.predicate());
  }

  /**
   * Returns a plan without rows that has the columns of {@code domain} and {@code outputs}. Its
   * filter, a grouping key and all values raise the demand, so no rewrite can derive anything about
   * the input's rows from it.
   */
  static PlanNode createDemandPlan(
      PlanContext context, int inputKey, PlanNode domain, List<Column> outputs) {
    Expression demand =
        ErrorCalls.createDemandPredicate(new PlanDemand(PlanDemand.Part.SHARED_INPUT, inputKey));
    PlanBuilder builder = new PlanBuilder(context, new PlanNode.Filter(domain, demand));
    List<Column> key = List.of(builder.addColumn(new Expression.Cast(demand, DataType.TEXT)));
    Column value = context.allocate("demand", DataType.TEXT);
    AggregateCall call = Plans.createAggregateCall(value, "max", key);
    return Plans.extend(
        new PlanNode.Aggregate(
            builder.getPlan(), Plans.concatenate(domain.outputs(), key), List.of(call), false),
        outputs,
        outputs.stream().map(column -> new Expression.Cast(value, column.type())).toList());
  }
}
