package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ArrayResolver;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ComparisonResolver;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.Functions;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import java.time.ZoneId;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Resolves calls and casts in the session's time zone, and infers parameter types from them. */
final class Typing {
  private final ZoneId sessionZone;
  private final StatementSettings settings;
  private final Parameters parameters;
  private final WrittenForms writtenForms;
  private final PlanContext plans;
  private final ObjectIdentifiers objectIdentifiers;

  /** By identity, because {@code 1.5::numeric(2,1)} is folded to a constant that equals 1.5. */
  private final Set<Expression> declaredConstants =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final Set<Expression> nullifResults = Collections.newSetFromMap(new IdentityHashMap<>());
  private final FoldingBarriers barriers = new FoldingBarriers();
  private boolean hasConditional;
  private boolean addsFoldingMarkers;

  Typing(
      ZoneId sessionZone,
      StatementSettings settings,
      Parameters parameters,
      WrittenForms writtenForms,
      PlanContext plans,
      ObjectIdentifiers objectIdentifiers) {
    this.objectIdentifiers = objectIdentifiers;
    this.plans = plans;
    this.writtenForms = writtenForms;
    this.sessionZone = sessionZone;
    this.settings = settings;
    this.parameters = parameters;
  }

  /** Returns whether a CASE or COALESCE has been resolved. */
  boolean hasConditional() {
    return hasConditional;
  }

  FoldingBarriers getBarriers() {
    return barriers;
  }

  /** Returns {@code value} as a constant, if only markers keep it from being one. */
  Expression foldMarkers(Expression value) {
    return addsFoldingMarkers ? ConstantFolder.fold(value) : value;
  }

  /** Adds {@link FoldingMarkers} to all later results. */
  void enableFoldingMarkers() {
    addsFoldingMarkers = true;
  }

  /** Returns {@code value}, which PostgreSQL does not fold even if it is constant. */
  Expression markUnfolded(Expression value) {
    return addsFoldingMarkers && !isUntyped(value) ? FoldingMarkers.markUnfolded(value) : value;
  }

  static boolean isUntyped(Expression expression) {
    return expression.type().equals(DataType.UNKNOWN);
  }

  Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  Expression resolveCall(String name, List<Expression> givenArguments) {
    List<Expression> arguments = objectIdentifiers.convertArguments(name, givenArguments);
    Expression call = resolveInZone(zone -> Functions.resolve(name, arguments, zone));
    writtenForms.recordOperands(call, arguments);
    objectIdentifiers.recordChoice(name, arguments, call);
    if (name.equals("nullif")
        && call instanceof Expression.Case choice
        && !call.equals(arguments.getFirst())) {
      writtenForms.recordOperands(choice.conditions().getFirst(), arguments);
      // Unlike the NULL of a CASE, this one keeps the modifiers of the other branch.
      nullifResults.addAll(choice.results());
    }
    if (name.equals(IntervalQualifier.FUNCTION)
        || (name.equals("nullif") && declaredConstants.contains(arguments.getFirst()))) {
      declaredConstants.add(call);
    }
    boolean isExtreme = name.equals("greatest") || name.equals("least");
    if (isExtreme && declaredConstants.containsAll(arguments)) {
      declaredConstants.add(call);
    }
    if (isExtreme && addsFoldingMarkers && !(call instanceof Constant)) {
      return new Expression.Call(name, markBranches(arguments, call.type()), call.type());
    }
    if (name.equals("coalesce") && arguments.size() > 1) {
      return finishCoalesce(call, arguments);
    }
    return addsFoldingMarkers && FoldingMarkers.isStableCall(name, arguments)
        ? markStable(call, arguments)
        : call;
  }

  private Expression resolveInZone(Function<ZoneId, Expression> resolver) {
    return parameters.inferTypes(settings.resolveInZone(sessionZone, resolver));
  }

  private Expression finishCoalesce(Expression call, List<Expression> arguments) {
    hasConditional = true;
    if (addsFoldingMarkers) {
      return new Expression.Coalesce(markBranches(arguments, call.type()));
    }
    boolean isFolded = !(call instanceof Expression.Coalesce);
    return isFolded && arguments.stream().anyMatch(Typing::isUntyped)
        ? castImplicitly(call, call.type().withoutModifiers())
        : call;
  }

  /** PostgreSQL folds a stable function only to NULL, for a NULL argument. */
  private static Expression markStable(Expression result, List<Expression> arguments) {
    if (!(ConstantFolder.fold(result) instanceof Constant value)) {
      return result;
    }
    return value.isNull()
            && arguments.stream()
                .map(FoldingMarkers::findFoldedValue)
                .anyMatch(argument -> argument != null && argument.isNull())
        ? result
        : FoldingMarkers.markUnfolded(result);
  }

  Expression resolveIn(
      Expression argument, List<Expression> givenValues, Predicate<Expression> isUnified) {
    List<Expression> values = convertComparedValues(givenValues, argument);
    Expression test =
        resolveInZone(zone -> ComparisonResolver.resolveIn(argument, values, isUnified, zone));
    writtenForms.recordOperands(test, values);
    return markList(test, argument, values);
  }

  Expression resolveEqualsAny(Expression argument, List<Expression> givenElements) {
    List<Expression> elements = convertComparedValues(givenElements, argument);
    Expression test =
        resolveInZone(zone -> ComparisonResolver.resolveEqualsAny(argument, elements, zone));
    return markList(test, argument, elements);
  }

  /** Resolves {@code operand operator ANY (array)}, or ALL, for an array of run time. */
  Expression resolveQuantified(
      String operator, boolean isAll, Expression operand, Expression array) {
    Expression typed =
        isUntyped(operand)
            ? castImplicitly(operand, array.type().getElementType().withoutModifiers())
            : operand;
    return resolveInZone(
        zone -> ArrayResolver.resolveQuantified(operator, isAll, typed, array, zone));
  }

  private List<Expression> convertComparedValues(List<Expression> values, Expression argument) {
    return values.stream()
        .map(value -> objectIdentifiers.convertComparedValue(value, argument))
        .toList();
  }

  private Expression markList(Expression test, Expression argument, List<Expression> values) {
    return addsFoldingMarkers
            && FoldingMarkers.isStableCall("=", Plans.concatenate(List.of(argument), values))
        ? markStable(test, List.of())
        : test;
  }

  Expression resolveCase(
      List<Expression> conditions, List<Expression> givenResults, Expression givenOtherwise) {
    List<Expression> branches =
        objectIdentifiers.convertLiterals(Plans.concatenate(givenResults, List.of(givenOtherwise)));
    List<Expression> results = branches.subList(0, givenResults.size());
    Expression otherwise = branches.getLast();
    Expression resolved =
        resolveInZone(zone -> Functions.resolveCase(conditions, results, otherwise, zone));
    hasConditional = true;
    return addsFoldingMarkers
        ? new Expression.Case(
            conditions,
            markBranches(results, resolved.type()),
            markBranches(List.of(otherwise), resolved.type()).getFirst())
        : resolved;
  }

  private List<Expression> markBranches(List<Expression> branches, DataType type) {
    return branches.stream()
        .map(
            branch ->
                FoldingMarkers.markBranch(branch, markCast(branch, castImplicitly(branch, type))))
        .toList();
  }

  private Expression markCast(Expression argument, Expression result) {
    return addsFoldingMarkers
            && !isUntyped(argument)
            && FoldingMarkers.isStableCast(argument.type(), result.type())
        ? markStable(result, List.of(argument))
        : result;
  }

  Expression castExplicitly(Expression value, DataType type) {
    Expression argument = objectIdentifiers.convertExplicitOperand(value, type);
    return markCast(argument, castWithModifiers(argument, type));
  }

  /** Converts a text or an INTEGER to {@code "char"}. */
  Expression castToChar(Expression value) {
    return objectIdentifiers.recordChar(resolveCall("convert_to_char", value));
  }

  private Expression castWithModifiers(Expression argument, DataType type) {
    Expression result = resolveInZone(zone -> Casts.castExplicitly(argument, type, zone));
    if (!type.hasModifiers() || result instanceof Expression.Cast) {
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

  boolean isNullif(Expression.Case choice) {
    return nullifResults.contains(choice.results().getFirst());
  }

  /** Returns whether {@code choice} only makes a subquery's value NULL where it has no row. */
  boolean isSubqueryValue(Expression.Case choice) {
    return plans.isUnmatchedValue(choice.otherwise());
  }

  Expression castImplicitly(Expression value, DataType type) {
    Expression argument = objectIdentifiers.convertOperand(value, type);
    return argument.type().equals(type)
        ? argument
        : resolveInZone(zone -> Casts.castImplicitly(argument, type, zone));
  }

  Expression castForAssignment(Expression value, DataType type, String columnName) {
    Expression argument = objectIdentifiers.convertOperand(value, type);
    return resolveInZone(zone -> Casts.castForAssignment(argument, type, columnName, zone));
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
