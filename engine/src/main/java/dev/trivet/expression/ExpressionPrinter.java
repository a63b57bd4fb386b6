package dev.trivet.expression;

import dev.trivet.plan.Expression;

/** Prints expressions in SQL-like syntax, for plans and messages. */
public final class ExpressionPrinter {
  private ExpressionPrinter() {}

  public static String print(Expression expression) {
    return expression.toString();
  }
}
