package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.evaluator.ErrorCalls;
import dev.trivet.expression.evaluator.ExpressionProperties;
import dev.trivet.expression.resolver.ConstantFolder;
import dev.trivet.io.Futures;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.ScalarFunction;
import dev.trivet.sql.ast.SqlExpression;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the errors that PostgreSQL raises while it plans: those of immutable functions of
 * constants. A stable function waits for a row. In doubt an expression counts as stable, so that no
 * statement fails only in Trivet.
 */
final class InvalidConstantMarker {
  /** Their conversions from and to text depend on settings. */
  private static final Set<DataType> TEMPORAL_TYPES =
      Set.of(DataType.DATE, DataType.TIME, DataType.TIMESTAMP, DataType.INTERVAL);

  private int stableNodeCount;
  private int stringNodeCount;
  private int temporalNodeCount;

  /** Records that the expression being bound reads the session or the catalog. */
  void recordStableCall() {
    stableNodeCount++;
  }

  /** Returns the result of {@code binder}, which binds {@code syntax}, marked if it is invalid. */
  Expression bindAndMark(SqlExpression syntax, Supplier<Expression> binder) {
    int earlierStableCount = stableNodeCount;
    int earlierStringCount = stringNodeCount;
    int earlierTemporalCount = temporalNodeCount;
    Expression bound = binder.get();
    if (bound.type().equals(DataType.TIMESTAMPTZ)
        || (syntax instanceof SqlExpression.FunctionCall call
            && ExpressionProperties.isStable(ScalarFunction.of(call.name())))) {
      recordStableCall();
    }
    stringNodeCount += bound.type().isString() ? 1 : 0;
    temporalNodeCount += TEMPORAL_TYPES.contains(bound.type()) ? 1 : 0;
    boolean isStable =
        stableNodeCount > earlierStableCount
            || (stringNodeCount > earlierStringCount && temporalNodeCount > earlierTemporalCount);
    if (isStable) {
      return bound;
    }
    // The casts of a list's or an array's elements have no syntax node of their own.
    return syntax instanceof SqlExpression.InValues || syntax instanceof SqlExpression.Quantified
        ? markInvalidParts(bound)
        : markIfInvalid(bound);
  }

  private static Expression markInvalidParts(Expression value) {
    return isUnfoldedConstant(value)
        ? markIfInvalid(value)
        : Expressions.mapChildren(value, InvalidConstantMarker::markInvalidParts);
  }

  private static Expression markIfInvalid(Expression value) {
    return isUnfoldedConstant(value)
            && !ErrorCalls.hasInvalidConstant(value)
            && raisesDataException(value)
        ? ErrorCalls.markInvalidConstant(value)
        : value;
  }

  private static boolean isUnfoldedConstant(Expression expression) {
    List<Expression> children = Expressions.getChildren(expression);
    return !children.isEmpty()
        && children.stream()
            .allMatch(child -> child instanceof Expression.Constant || isUnfoldedConstant(child));
  }

  private static boolean raisesDataException(Expression constant) {
    try {
      ConstantFolder.evaluate(constant);
      return false;
    } catch (TrivetException error) {
      Futures.checkInterrupted();
      return ErrorCalls.isDataException(error);
    }
  }
}
