package dev.trivet.sql.planner;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** {@code outer operator inner}, where each operand reads only its own side of a join. */
record Comparison(String operator, Expression outer, Expression inner) {
  private static final Map<String, String> COMMUTED_OPERATORS =
      Map.of(
          "=", "=",
          "<>", "<>",
          "<", ">",
          "<=", ">=",
          ">", "<",
          ">=", "<=",
          "is_not_distinct_from", "is_not_distinct_from");

  static Optional<Comparison> match(
      Expression predicate, Collection<Column> outerColumns, Collection<Column> innerColumns) {
    if (!(predicate instanceof Expression.Call call)) {
      return Optional.empty();
    }
    String commuted = COMMUTED_OPERATORS.get(call.function());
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
    return operator.equals("=") || operator.equals("is_not_distinct_from");
  }

  /** Returns the comparison, with an outer operand that is NULL unless {@code guard} is true. */
  Expression guardOuterOperand(Expression guard) {
    return Conditions.compare(operator, Conditions.nullUnless(guard, outer), inner);
  }

  Expression compareWith(Expression newInner) {
    return Conditions.compare(operator, outer, newInner);
  }
}
