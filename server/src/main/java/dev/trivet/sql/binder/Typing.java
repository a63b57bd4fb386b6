package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.Casts;
import dev.trivet.expression.Functions;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.util.List;

/** Resolves calls and casts in the session's time zone, and infers parameter types from them. */
final class Typing {
  private final ZoneId zone;
  private final Parameters parameters;

  Typing(ZoneId zone, Parameters parameters) {
    this.zone = zone;
    this.parameters = parameters;
  }

  static boolean isUntyped(Expression expression) {
    return expression.type().equals(DataType.UNKNOWN);
  }

  Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  Expression resolveCall(String name, List<Expression> arguments) {
    return parameters.inferTypes(Functions.resolve(name, arguments, zone));
  }

  Expression resolveIn(Expression argument, List<Expression> values) {
    return parameters.inferTypes(Functions.resolveIn(argument, values, zone));
  }

  Expression resolveCase(
      List<Expression> conditions, List<Expression> results, Expression otherwise) {
    return parameters.inferTypes(Functions.resolveCase(conditions, results, otherwise, zone));
  }

  Expression castExplicitly(Expression argument, DataType type) {
    return parameters.inferTypes(Casts.castExplicitly(argument, type, zone));
  }

  Expression castImplicitly(Expression argument, DataType type) {
    return argument.type().equals(type)
        ? argument
        : parameters.inferTypes(Casts.castImplicitly(argument, type, zone));
  }

  Expression castForAssignment(Expression argument, DataType type, String columnName) {
    return parameters.inferTypes(Casts.castForAssignment(argument, type, columnName, zone));
  }

  Expression castToBoolean(Expression argument, String construct) {
    return parameters.inferTypes(Casts.castToBoolean(argument, construct));
  }

  /** Makes an untyped literal TEXT. An untyped parameter may still get its type elsewhere. */
  Expression resolveUntyped(Expression expression) {
    if (!isUntyped(expression)) {
      return expression;
    }
    return new Constant(
        DataType.TEXT, null, expression instanceof Constant literal ? literal.bytesValue() : null);
  }
}
