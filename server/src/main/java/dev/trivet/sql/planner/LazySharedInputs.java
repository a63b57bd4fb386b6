package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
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
  private static final String DEMAND_PREFIX = "the statement runs again with its shared input ";

  private final Set<String> demandMessages = new HashSet<>();

  /** Returns whether {@code error} demands a further input, which later plans then evaluate. */
  public boolean recordDemand(TrivetException error) {
    String message = String.valueOf(error.getMessage());
    return error.getSqlState() == SqlState.CARDINALITY_VIOLATION
        && message.startsWith(DEMAND_PREFIX)
        && demandMessages.add(message);
  }

  boolean isDemanded(int inputKey) {
    return demandMessages.contains(DEMAND_PREFIX + inputKey);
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
        ErrorCalls.createFailingPredicate(
            new TrivetException(SqlState.CARDINALITY_VIOLATION, DEMAND_PREFIX + inputKey));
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
