package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.sort.KeyPrefixes;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code smaller <= larger} for key-compatible operands. If {@code strict}, they also differ. */
public record Inequality(Expression smaller, Expression larger, boolean strict) {
  /**
   * Returns inequalities that hold wherever {@code predicate} is true, unless their operands
   * overflow. A limit on a difference, such as {@code abs(x - y) < 5}, is solved for its operands.
   */
  public static List<Inequality> findImplied(Expression predicate) {
    if (!(predicate instanceof Call(String function, List<Expression> operands, DataType _))) {
      return List.of();
    }
    List<Inequality> implied = new ArrayList<>();
    switch (function) {
      case "<", "<=" ->
          new Inequality(operands.getFirst(), operands.getLast(), function.equals("<"))
              .collectImplied(implied);
      case ">", ">=" ->
          new Inequality(operands.getLast(), operands.getFirst(), function.equals(">"))
              .collectImplied(implied);
      default -> {}
    }
    return implied;
  }

  private void collectImplied(List<Inequality> output) {
    if (!smaller.type().isKeyCompatible(larger.type())) {
      return;
    }
    output.add(this);
    boolean isAbsolute = smaller instanceof Call call && call.function().equals("abs");
    List<Expression> operands =
        findSubtractedValues(isAbsolute ? Expressions.getChildren(smaller).getFirst() : smaller);
    Expression limit = findPhysicalLimit(larger);
    if (!operands.isEmpty() && limit != null) {
      solveDifference(operands, "+", limit, output);
      if (isAbsolute) {
        solveDifference(operands.reversed(), "+", limit, output);
      }
    }
    operands = findSubtractedValues(larger);
    limit = findPhysicalLimit(smaller);
    if (!operands.isEmpty() && limit != null) {
      solveDifference(operands.reversed(), "-", limit, output);
    }
  }

  /**
   * Adds {@code x <= y operator limit} for {@code operands} x and y, with the limit on either side.
   */
  private void solveDifference(
      List<Expression> operands, String operator, Expression limit, List<Inequality> output) {
    Expression first = operands.getFirst();
    Expression second = operands.getLast();
    output.add(
        new Inequality(first, new Call(operator, List.of(second, limit), DataType.BIGINT), strict));
    if (!(limit instanceof Constant)) {
      String inverse = operator.equals("+") ? "-" : "+";
      output.add(
          new Inequality(
              new Call(inverse, List.of(first, limit), DataType.BIGINT), second, strict));
    }
  }

  /** Returns the physical operands of an exact subtraction in one unit, or an empty list. */
  private static List<Expression> findSubtractedValues(Expression expression) {
    return expression instanceof Call(String function, List<Expression> operands, DataType type)
            && function.equals("-")
            && operands.size() == 2
            && operands.getFirst().type().isOrderedLong()
            && operands.getFirst().type().isKeyCompatible(operands.getLast().type())
            && operands.getFirst().type().scale() == type.scale()
        ? operands.stream().map(Expressions::getPhysicalValue).toList()
        : List.of();
  }

  /**
   * Returns {@code limit} as a BIGINT, an interval in microseconds, or null if it has no such form.
   */
  private static @Nullable Expression findPhysicalLimit(Expression limit) {
    DataType type = limit.type();
    if (limit instanceof Constant constant
        && !constant.isNull()
        && (type.isOrderedLong() || type.kind() == DataType.Kind.INTERVAL)) {
      long value = KeyPrefixes.getPrefix(type, Constants.toVector(constant), 0, 0);
      return value == Long.MIN_VALUE || value == Long.MAX_VALUE
          ? null
          : Constant.ofLong(DataType.BIGINT, value);
    }
    return type.isOrderedLong() ? Expressions.getPhysicalValue(limit) : null;
  }
}
