package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ComparisonResolver;
import dev.trivet.expression.Functions;
import dev.trivet.expression.IntervalQualifier;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.time.ZoneId;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Resolves calls and casts in the session's time zone, and infers parameter types from them. */
final class Typing {
  private final ZoneId zone;
  private final Parameters parameters;
  private final WrittenForms writtenForms;

  /** By identity, because {@code 1.5::numeric(2,1)} is folded to a constant that equals 1.5. */
  private final Set<Expression> declaredConstants =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Expression, Expression> writtenBranches = new IdentityHashMap<>();

  Typing(ZoneId zone, Parameters parameters, WrittenForms writtenForms) {
    this.writtenForms = writtenForms;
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
    Expression call = parameters.inferTypes(Functions.resolve(name, arguments, zone));
    writtenForms.recordOperands(call, arguments);
    if (name.equals("nullif") && call instanceof Expression.Case choice) {
      writtenForms.recordOperands(choice.conditions().getFirst(), arguments);
      // Unlike the NULL of a CASE, this one keeps the modifiers of the other branch.
      declaredConstants.addAll(choice.results());
    }
    if (name.equals(IntervalQualifier.FUNCTION)
        || (name.equals("nullif") && declaredConstants.contains(arguments.getFirst()))) {
      declaredConstants.add(call);
    }
    boolean isExtreme = name.equals("greatest") || name.equals("least");
    if (isExtreme && declaredConstants.containsAll(arguments)) {
      declaredConstants.add(call);
    }
    if (name.equals("coalesce") && !(call instanceof Expression.Coalesce)) {
      // It was folded to its first argument that is not a NULL constant.
      Expression folded =
          arguments.stream().anyMatch(Typing::isUntyped)
              ? castImplicitly(call, call.type().withoutModifiers())
              : call;
      arguments.stream()
          .filter(argument -> !DeclaredTypes.isNull(argument))
          .findFirst()
          .ifPresent(argument -> recordBranches(List.of(folded), List.of(argument)));
      return folded;
    }
    if (name.equals("coalesce")) {
      for (Expression operand : Expressions.getChildren(call)) {
        if (operand instanceof Expression.Cast cast
            && !arguments.contains(cast)
            && arguments.contains(cast.argument())) {
          recordBranches(List.of(cast), List.of(cast.argument()));
        }
      }
    }
    return call;
  }

  Expression resolveIn(
      Expression argument, List<Expression> values, Predicate<Expression> isUnified) {
    Expression test =
        parameters.inferTypes(ComparisonResolver.resolveIn(argument, values, isUnified, zone));
    writtenForms.recordOperands(test, values);
    return test;
  }

  Expression resolveEqualsAny(Expression argument, List<Expression> elements) {
    return parameters.inferTypes(ComparisonResolver.resolveEqualsAny(argument, elements, zone));
  }

  Expression resolveCase(
      List<Expression> conditions, List<Expression> results, Expression otherwise) {
    Expression resolved =
        parameters.inferTypes(Functions.resolveCase(conditions, results, otherwise, zone));
    if (resolved instanceof Expression.Case choice) {
      recordBranches(choice.results(), results);
      recordBranches(List.of(choice.otherwise()), List.of(otherwise));
    }
    return resolved;
  }

  private void recordBranches(List<Expression> converted, List<Expression> written) {
    for (int index = 0; index < written.size(); index++) {
      if (written.get(index).type().withoutModifiers().equals(converted.get(index).type())) {
        writtenBranches.put(converted.get(index), getWrittenBranch(written.get(index)));
      }
    }
  }

  /** Returns a branch of a CASE or COALESCE before the common type dropped its modifiers. */
  Expression getWrittenBranch(Expression branch) {
    return writtenBranches.getOrDefault(branch, branch);
  }

  Expression castExplicitly(Expression argument, DataType type) {
    Expression result = parameters.inferTypes(Casts.castExplicitly(argument, type, zone));
    if (type.precision() == 0 || result instanceof Expression.Cast) {
      return result;
    }
    if (result instanceof Constant) {
      declaredConstants.add(result);
      return result;
    }
    // The cast changes no value, but it declares the modifiers: see DeclaredTypes.
    return new Expression.Cast(result, type);
  }

  /** Returns whether the statement declares the modifiers of the type of {@code constant}. */
  boolean hasDeclaredType(Constant constant) {
    return declaredConstants.contains(constant);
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
