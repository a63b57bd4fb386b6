package dev.trivet.optimizer.rewrite;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** Uses the columns' domains to rule out an overflow in integer arithmetic. */
public final class ExpressionErrors {

  private ExpressionErrors() {}

  /**
   * Returns false only if no values of the outputs of {@code inputs} make {@code expression} raise
   * an error.
   */
  public static boolean canFail(Expression expression, List<PlanNode> inputs) {
    if (!ExpressionProperties.canFail(expression)) {
      return false;
    }
    boolean isRootSafe =
        switch (expression) {
          case Call call ->
              ExpressionNarrowing.ARITHMETIC.contains(call.function()) && isInRange(call, inputs);
          case Cast cast -> isInRange(cast, inputs);
          default -> true;
        };
    return !isRootSafe
        || Expressions.getChildren(expression).stream().anyMatch(child -> canFail(child, inputs));
  }

  private static boolean isInRange(Expression expression, List<PlanNode> inputs) {
    return expression.type().isLong()
        && ExpressionNarrowing.isFixedPoint(expression.type())
        && Expressions.getChildren(expression).stream()
            .allMatch(child -> ExpressionNarrowing.isFixedPoint(child.type()))
        && ExpressionNarrowing.create(inputs, new Domains()).isWithinTypeLimits(expression);
  }
}
