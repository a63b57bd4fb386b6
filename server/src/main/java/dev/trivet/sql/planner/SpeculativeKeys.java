package dev.trivet.sql.planner;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import java.util.List;

/**
 * Keeps a hash join in a guarded subquery whose key can fail. A copy of the key is evaluated
 * outside the guard, on any rows. If it fails, it raises a special error, and the statement runs
 * again without such copies.
 */
public final class SpeculativeKeys {
  private static final String FAILURE_MESSAGE = "the statement runs again without speculative keys";
  private static final Expression FAILURE =
      ErrorCalls.createFailingPredicate(
          new TrivetException(SqlState.CARDINALITY_VIOLATION, FAILURE_MESSAGE));

  private SpeculativeKeys() {}

  public static boolean isKeyFailure(TrivetException error) {
    return error.getSqlState() == SqlState.CARDINALITY_VIOLATION
        && FAILURE_MESSAGE.equals(error.getMessage());
  }

  static Expression createKey(Expression equality) {
    return Expressions.mapChildren(
        equality,
        operand ->
            ExpressionProperties.canFail(operand)
                ? new Expression.Case(
                    List.of(Conditions.isNull(ErrorCalls.catchError(operand)), FAILURE),
                    List.of(operand, Expression.Constant.ofNull(operand.type())),
                    Expression.Constant.ofNull(operand.type()))
                : operand);
  }

  /** Returns whether {@code conjunct} can fail, and is not a result of {@link #createKey}. */
  static boolean needsGuard(Expression conjunct) {
    return ExpressionProperties.canFail(conjunct)
        && Expressions.getChildren(conjunct).stream()
            .noneMatch(
                operand ->
                    operand instanceof Expression.Case choice
                        && choice.conditions().contains(FAILURE));
  }
}
