package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.util.List;

/** Constructs the expressions with which the parts of {@link ErrorDeferral} carry errors. */
final class ErrorValues {
  private ErrorValues() {}

  static Expression testFailure(Expression value) {
    return Conditions.negate(Conditions.isNull(ErrorCalls.catchError(value)));
  }

  static Expression replaceWithNull(Expression value) {
    return ErrorCalls.replaceErrors(value, Constant.ofNull(value.type()));
  }

  /** Returns {@code predicates} such that each accepts the rows on which it fails. */
  static List<Expression> acceptFailures(List<Expression> predicates) {
    return predicates.stream().map(term -> ErrorCalls.replaceErrors(term, Constant.TRUE)).toList();
  }

  /** Returns the error of the first of {@code values} that fails, or NULL. */
  static Expression catchFirstError(List<Expression> values) {
    return selectFirstError(values.stream().map(ErrorCalls::catchError).toList());
  }

  static Expression selectFirstError(List<? extends Expression> errors) {
    return switch (errors.size()) {
      case 0 -> Constant.ofNull(DataType.TEXT);
      case 1 -> errors.getFirst();
      default -> new Expression.Coalesce(List.copyOf(errors));
    };
  }

  /** Returns the deferred predicates of rows that are uncertain where {@code error} is not NULL. */
  static List<Expression> createRowCheck(Expression error) {
    return List.of(ErrorCalls.raiseError(error, Constant.TRUE));
  }

  /** Returns what {@code comparison} requires whatever the value of its {@code failedOperand}. */
  static List<Expression> listRemainingTests(Expression comparison, Expression failedOperand) {
    if (!(comparison instanceof Expression.Call call) || !ExpressionProperties.isStrict(call)) {
      return List.of();
    }
    return acceptFailures(
        call.arguments().stream()
            .filter(operand -> !operand.equals(failedOperand))
            .map(operand -> Conditions.negate(Conditions.isNull(operand)))
            .toList());
  }
}
