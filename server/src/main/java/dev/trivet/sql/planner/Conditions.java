package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Constructs expressions whose operands already have the right types. */
public final class Conditions {
  private Conditions() {}

  public static Expression compare(String operator, Expression left, Expression right) {
    return new Call(operator, List.of(left, right), DataType.BOOLEAN);
  }

  public static Expression isNotDistinct(Expression left, Expression right) {
    return compare("is_not_distinct_from", left, right);
  }

  /** Returns whether two lists are equal by position, with NULL equal to NULL. */
  public static List<Expression> areNotDistinct(
      List<? extends Expression> left, List<? extends Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> isNotDistinct(left.get(index), right.get(index)))
        .toList();
  }

  public static Expression isNull(Expression operand) {
    return new Call("is_null", List.of(operand), DataType.BOOLEAN);
  }

  public static Expression negate(Expression operand) {
    return new Call("not", List.of(operand), DataType.BOOLEAN);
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
    return Set.of("count", "approx_count_distinct", "regr_count").contains(call.function())
        ? new Expression.Coalesce(List.of(value, Constant.ofLong(DataType.BIGINT, 0)))
        : value;
  }
}
