package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.resolver.Functions;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.ScalarFunction;
import java.util.List;
import java.util.stream.IntStream;

/** Constructs expressions whose operands already have the right types. */
public final class Conditions {
  private Conditions() {}

  public static Expression compare(ScalarFunction operator, Expression left, Expression right) {
    return new Call(operator, List.of(left, right), DataType.BOOLEAN);
  }

  public static Expression isEqual(Expression left, Expression right) {
    return compare(Intrinsic.EQUAL, left, right);
  }

  public static Expression isNotDistinct(Expression left, Expression right) {
    return compare(Intrinsic.IS_NOT_DISTINCT_FROM, left, right);
  }

  /** Returns whether two lists are equal by position, with NULL equal to NULL. */
  public static List<Expression> areNotDistinct(
      List<? extends Expression> left, List<? extends Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> isNotDistinct(left.get(index), right.get(index)))
        .toList();
  }

  public static Expression isNull(Expression operand) {
    return new Call(Intrinsic.IS_NULL, List.of(operand), DataType.BOOLEAN);
  }

  public static Expression isNotNull(Expression operand) {
    return negate(isNull(operand));
  }

  static Expression isPositive(Expression count) {
    return compare(Intrinsic.GREATER, count, Constant.ofLong(DataType.BIGINT, 0));
  }

  /** Returns {@code value}, but first raises any error of {@code operands}. */
  public static Expression evaluateAfter(List<Expression> operands, Expression value) {
    List<Expression> fallible = operands.stream().filter(ErrorDeferral::isDeferrable).toList();
    return fallible.isEmpty() ? value : retainOperands(fallible, value);
  }

  /** Returns {@code value} in a form that evaluates all of {@code operands}. */
  public static Expression retainOperands(List<Expression> operands, Expression value) {
    Expression nullCount = Functions.resolve("num_nulls", operands);
    return nullUnless(
        compare(Intrinsic.GREATER_OR_EQUAL, nullCount, Constant.ofLong(DataType.INTEGER, 0)),
        value);
  }

  public static Expression negate(Expression operand) {
    return new Call(Intrinsic.NOT, List.of(operand), DataType.BOOLEAN);
  }

  public static Expression combineDisjuncts(List<Expression> disjuncts) {
    return switch (disjuncts.size()) {
      case 0 -> Constant.FALSE;
      case 1 -> disjuncts.getFirst();
      default -> new Expression.Or(List.copyOf(disjuncts));
    };
  }

  /** Returns {@code value} where {@code condition} is true, and NULL elsewhere. */
  public static Expression nullUnless(Expression condition, Expression value) {
    return new Expression.Case(List.of(condition), List.of(value), Constant.ofNull(value.type()));
  }

  /** Returns an aggregate's value after an outer join, where no match stands for no input rows. */
  static Expression fillEmptyGroup(AggregateCall call, Expression value) {
    return call.function() == AggregateKind.COUNT || call.function() == AggregateKind.REGR_COUNT
        ? new Expression.Coalesce(List.of(value, Constant.ofLong(DataType.BIGINT, 0)))
        : value;
  }
}
