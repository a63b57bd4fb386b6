package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.resolver.Functions;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.ScalarFunction;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.List;
import java.util.Map;

/** Builds the expressions and calls that the rewrites of this package add. */
public final class Terms {
  private static final Bound FIRST_ROW = new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
  private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, null);

  public static final Frame ALL_ROWS =
      new Frame(FrameUnit.ROWS, FIRST_ROW, new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));
  public static final Frame PRECEDING_ROWS =
      new Frame(FrameUnit.ROWS, FIRST_ROW, new Bound(BoundKind.PRECEDING, createBigint(1)));
  public static final Frame FOLLOWING_ROWS =
      new Frame(FrameUnit.ROWS, new Bound(BoundKind.FOLLOWING, createBigint(1)), ALL_ROWS.end());
  public static final Frame UP_TO_ROW = new Frame(FrameUnit.ROWS, FIRST_ROW, CURRENT_ROW);

  private Terms() {}

  public static Expression applyFunction(ScalarFunction function, Expression... arguments) {
    return Functions.resolve(function, List.of(arguments));
  }

  public static Constant createBigint(long value) {
    return Constant.ofLong(DataType.BIGINT, value);
  }

  public static Expression createChoice(
      Expression condition, Expression result, Expression otherwise) {
    return new Case(List.of(condition), List.of(result), otherwise);
  }

  /** Returns {@code input} with the further columns of {@code definitions}. */
  public static PlanNode appendColumns(PlanNode input, Map<Column, Expression> definitions) {
    return PlanNodes.defineColumns(
        input, LogicalPlans.concatenate(input.outputs(), definitions.keySet()), definitions);
  }

  /** Joins each of {@code rows} to the one row of {@code totals} that has its keys. */
  public static PlanNode joinTotals(
      PlanNode rows, List<Column> keys, PlanNode totals, List<Column> totalKeys) {
    List<Expression> conditions = Conditions.areNotDistinct(keys, totalKeys);
    // Only this join type guarantees that the totals are the build side.
    return LogicalPlans.createJoin(
        JoinType.SINGLE,
        rows,
        totals,
        Expressions.combineConjuncts(conditions),
        LogicalPlans.concatenate(rows.outputs(), totals.outputs()),
        null);
  }
}
