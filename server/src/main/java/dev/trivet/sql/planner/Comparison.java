package dev.trivet.sql.planner;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.ScalarFunction;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** {@code outer operator inner}, where each operand reads only its own side of a join. */
record Comparison(ScalarFunction operator, Expression outer, Expression inner) {
  private static final Map<ScalarFunction, ScalarFunction> COMMUTED_OPERATORS =
      Map.of(
          Intrinsic.EQUAL, Intrinsic.EQUAL,
          Intrinsic.NOT_EQUAL, Intrinsic.NOT_EQUAL,
          Intrinsic.LESS, Intrinsic.GREATER,
          Intrinsic.LESS_OR_EQUAL, Intrinsic.GREATER_OR_EQUAL,
          Intrinsic.GREATER, Intrinsic.LESS,
          Intrinsic.GREATER_OR_EQUAL, Intrinsic.LESS_OR_EQUAL,
          Intrinsic.IS_NOT_DISTINCT_FROM, Intrinsic.IS_NOT_DISTINCT_FROM);

  static Optional<Comparison> match(
      Expression predicate, Collection<Column> outerColumns, Collection<Column> innerColumns) {
    if (!(predicate instanceof Expression.Call call)) {
      return Optional.empty();
    }
    ScalarFunction commuted = COMMUTED_OPERATORS.get(call.function());
    if (commuted == null) {
      return Optional.empty();
    }
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    Comparison comparison =
        PlanProperties.readsAny(left, innerColumns)
            ? new Comparison(commuted, right, left)
            : new Comparison(call.function(), left, right);
    return PlanProperties.readsAny(comparison.outer, innerColumns)
            || PlanProperties.readsAny(comparison.inner, outerColumns)
        ? Optional.empty()
        : Optional.of(comparison);
  }

  boolean isEquality() {
    return operator == Intrinsic.EQUAL || operator == Intrinsic.IS_NOT_DISTINCT_FROM;
  }

  Expression compareWith(Expression newInner) {
    return Conditions.compare(operator, outer, newInner);
  }
}
