package dev.trivet.expression;

import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.function.MathLibrary;
import dev.trivet.expression.function.Overload;
import dev.trivet.expression.value.Errors;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Picks an overload by PostgreSQL's rules (manual, chapter "Type Conversion"). */
final class OverloadResolver {
  private static final Set<Kind> PREFERRED_KINDS =
      Set.of(Kind.BOOLEAN, Kind.DOUBLE, Kind.TEXT, Kind.TIMESTAMPTZ);

  private OverloadResolver() {}

  static Expression resolve(String name, List<Expression> arguments, ZoneId zone) {
    Overload overload = selectOverload(name, arguments);
    List<Expression> coerced = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      coerced.add(coerceArgument(arguments.get(index), overload.getParameter(index), zone));
    }
    DataType type = overload.resultType().apply(coerced);
    if (overload.traits().contains(Overload.Trait.ZONED)) {
      coerced.add(TimeZones.toConstant(zone));
    }
    if (overload.traits().contains(Overload.Trait.NATIVE)) {
      coerced.add(
          Expression.Constant.ofLong(
              DataType.BIGINT, MathLibrary.findBySqlName(name).getFingerprint()));
    }
    return new Call(name, List.copyOf(coerced), type);
  }

  static boolean isOperator(String name) {
    return !Character.isLetter(name.charAt(0)) && name.charAt(0) != '_';
  }

  /** Returns the error for a name that has no overload for these arguments. */
  static TrivetException createUndefined(String name, List<Expression> arguments) {
    return new TrivetException(
        SqlState.UNDEFINED_FUNCTION, describeFailure(name, arguments, "does not exist"));
  }

  private static Overload selectOverload(String name, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    List<Overload> candidates =
        FunctionRegistry.getOverloads(name).stream()
            .filter(overload -> overload.acceptsCount(types.size()))
            .filter(
                overload -> count(overload, types, OverloadResolver::isCoercible) == types.size())
            .toList();
    if (candidates.isEmpty()) {
      throw createUndefined(name, arguments);
    }
    candidates = keepBest(candidates, types, Overload::isPassedAsIs);
    candidates =
        keepBest(
            candidates, types, (type, parameter) -> !isUnknown(type) && isPreferred(parameter));
    candidates =
        keepBest(candidates, types, (type, parameter) -> isUnknown(type) && parameter.isString());
    // An operator assumes that an unknown operand has the other operand's type.
    candidates =
        keepBest(
            candidates, types, (_, parameter) -> isOperator(name) && types.contains(parameter));
    candidates = keepBest(candidates, types, (_, parameter) -> isPreferred(parameter));
    if (candidates.size() > 1) {
      throw new TrivetException(
          SqlState.AMBIGUOUS_FUNCTION, describeFailure(name, arguments, "is not unique"));
    }
    return candidates.getFirst();
  }

  private static List<Overload> keepBest(
      List<Overload> candidates, List<DataType> types, BiPredicate<DataType, DataType> criterion) {
    long best =
        candidates.stream()
            .mapToLong(overload -> count(overload, types, criterion))
            .max()
            .orElse(0);
    return candidates.stream()
        .filter(overload -> count(overload, types, criterion) == best)
        .toList();
  }

  /** Counts the pairs of argument type and parameter that satisfy {@code criterion}. */
  private static long count(
      Overload overload, List<DataType> types, BiPredicate<DataType, DataType> criterion) {
    return IntStream.range(0, types.size())
        .filter(index -> criterion.test(types.get(index), overload.getParameter(index)))
        .count();
  }

  private static boolean isCoercible(DataType type, DataType parameter) {
    return isUnknown(parameter)
        || (type.isArray() && parameter.isArray())
        || Casts.isImplicit(type, parameter);
  }

  private static boolean isUnknown(DataType type) {
    return type.kind() == Kind.UNKNOWN;
  }

  private static boolean isPreferred(DataType type) {
    return PREFERRED_KINDS.contains(type.kind());
  }

  private static Expression coerceArgument(Expression argument, DataType parameter, ZoneId zone) {
    if (Overload.isPassedAsIs(argument.type(), parameter)) {
      return argument;
    }
    DataType type =
        switch (parameter.kind()) {
          case UNKNOWN -> TEXT;
          case ARRAY ->
              throw new TrivetException(
                  SqlState.DATATYPE_MISMATCH,
                  "could not determine polymorphic type because input has type unknown");
          case NUMERIC -> CommonTypes.getDecimalType(argument);
          default -> parameter;
        };
    return Casts.convert(argument, type, zone);
  }

  private static String describeFailure(String name, List<Expression> arguments, String problem) {
    List<String> types =
        arguments.stream().map(argument -> Errors.getTypeName(argument.type())).toList();
    if (!isOperator(name) || types.isEmpty()) {
      return "function %s(%s) %s".formatted(name, String.join(", ", types), problem);
    }
    String left = types.size() > 1 ? types.getFirst() + " " : "";
    return "operator %s: %s%s %s".formatted(problem, left, name, types.getLast());
  }
}
