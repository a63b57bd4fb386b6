package dev.trivet.expression.evaluator;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import java.util.List;
import java.util.Optional;

/** The calls by which planners decide whether an error is raised. SQL cannot name them. */
public final class ErrorCalls {

  private ErrorCalls() {}

  /** Returns whether {@code error} is in the SQLSTATE class of the errors that a value causes. */
  public static boolean isDataException(TrivetException error) {
    return error.getSqlState().getCode().startsWith("22");
  }

  /** Marks a constant expression whose error fails the statement even if no row reaches it. */
  public static Expression markInvalidConstant(Expression constant) {
    return new Call(Intrinsic.INVALID_CONSTANT, List.of(constant), constant.type());
  }

  /** Returns the first part of {@code expression} that {@link #markInvalidConstant} has marked. */
  public static Optional<Expression> findInvalidConstant(Expression expression) {
    if (expression instanceof Call call && call.function() == Intrinsic.INVALID_CONSTANT) {
      return Optional.of(expression);
    }
    for (Expression child : Expressions.getChildren(expression)) {
      Optional<Expression> found = findInvalidConstant(child);
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  public static boolean hasInvalidConstant(Expression expression) {
    return findInvalidConstant(expression).isPresent();
  }

  /** Returns a predicate that is true where {@code value} raises a data exception, else false. */
  public static Expression createErrorTest(Expression value) {
    return new Call(Intrinsic.RAISES_ERROR, List.of(value), DataType.BOOLEAN);
  }

  /**
   * Returns {@code fallback} where {@code value}, which is not volatile, raises a data exception.
   */
  public static Expression replaceErrors(Expression value, Expression fallback) {
    return ExpressionProperties.canFail(value)
        ? new Expression.Case(List.of(createErrorTest(value)), List.of(fallback), value)
        : value;
  }
}
