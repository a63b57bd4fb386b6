package dev.trivet.expression;

import dev.trivet.plan.Expression;
import java.time.ZoneId;
import java.util.List;

/** Resolves functions, operators and conditionals to typed expressions. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow in the next commit.
public final class Functions {
  private Functions() {}

  /** Like the three-argument form in UTC, for planners, whose operands need no session zone. */
  public static Expression resolve(String name, List<Expression> arguments) {
    throw Errors.createUnsupported(name);
  }

  public static Expression resolve(String name, List<Expression> arguments, ZoneId zone) {
    throw Errors.createUnsupported(name);
  }

  /** Returns whether a scalar function or operator has this name. */
  public static boolean isDefined(String name) {
    return false;
  }

  public static Expression resolveIn(Expression argument, List<Expression> values, ZoneId zone) {
    throw Errors.createUnsupported("IN");
  }

  public static Expression resolveCase(
      List<Expression> conditions, List<Expression> results, Expression otherwise, ZoneId zone) {
    throw Errors.createUnsupported("CASE");
  }
}
