package dev.trivet.optimizer.skew;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.Functions;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds the expressions and calls that rewrites with windows add. */
public final class Terms {
  private static final Bound FIRST_ROW = new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
  private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, null);

  public static final Frame ALL_ROWS =
      new Frame(FrameUnit.ROWS, FIRST_ROW, new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));
  static final Frame PRECEDING_ROWS =
      new Frame(FrameUnit.ROWS, FIRST_ROW, new Bound(BoundKind.PRECEDING, createBigint(1)));
  static final Frame UP_TO_ROW = new Frame(FrameUnit.ROWS, FIRST_ROW, CURRENT_ROW);
  public static final Frame UP_TO_PEERS = new Frame(FrameUnit.RANGE, FIRST_ROW, CURRENT_ROW);

  private Terms() {}

  public static Expression applyFunction(String name, Expression... arguments) {
    return Functions.resolve(name, List.of(arguments));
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
        input, PlanNodes.concat(input.outputs(), definitions.keySet()), definitions);
  }

  /** Joins each of {@code rows} to the one row of {@code totals} that has its keys. */
  static PlanNode joinTotals(
      PlanNode rows, List<Column> keys, PlanNode totals, List<Column> totalKeys) {
    List<Expression> conditions =
        IntStream.range(0, keys.size())
            .<Expression>mapToObj(
                i ->
                    new Call(
                        "is_not_distinct_from",
                        List.of(keys.get(i), totalKeys.get(i)),
                        DataType.BOOLEAN))
            .toList();
    // Only this join type guarantees that the totals are the build side.
    return PlanNodes.createJoin(
        JoinType.SINGLE,
        rows,
        totals,
        Expressions.combineConjuncts(conditions),
        PlanNodes.concat(rows.outputs(), totals.outputs()),
        null);
  }
}
