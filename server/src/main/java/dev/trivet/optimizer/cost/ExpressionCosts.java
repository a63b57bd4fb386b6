package dev.trivet.optimizer.cost;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import java.util.List;

/** Weighs expressions for {@link CpuCosts#getExpressionNanos}, in operations on longs. */
public final class ExpressionCosts {
  private static final long STRING_OPERATION_WEIGHT = 15;

  /** A NUMERIC value is decoded, and its scale varies by row. */
  private static final long NUMERIC_OPERATION_WEIGHT = 80;

  private ExpressionCosts() {}

  public static long countOperations(Expression expression) {
    List<Expression> operands = Expressions.getChildren(expression);
    long weight = operands.isEmpty() ? 0 : getWeight(expression.type());
    long operandCount = 0;
    for (Expression operand : operands) {
      weight = Math.max(weight, getWeight(operand.type()));
      operandCount += countOperations(operand);
    }
    return weight + operandCount;
  }

  private static long getWeight(DataType type) {
    return type.isLong()
        ? 1
        : type.equals(DataType.NUMERIC) ? NUMERIC_OPERATION_WEIGHT : STRING_OPERATION_WEIGHT;
  }
}
