package dev.trivet.expression;

import dev.trivet.plan.Expression;

/** Facts that decide where an expression may be moved. */
public final class ExpressionProperties {
  private ExpressionProperties() {}

  /** Returns false only if no input can make {@code expression} raise an error. */
  public static boolean canFail(Expression expression) {
    return true;
  }

  /** Returns whether two evaluations on the same row may differ, as for {@code random()}. */
  public static boolean isVolatile(Expression expression) {
    return false;
  }

  /** Returns whether {@code call} is NULL whenever one of its arguments is. */
  public static boolean isStrict(Expression.Call call) {
    return false;
  }
}
