package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves functions, operators and conditionals to typed expressions, with PostgreSQL's implicit
 * casts, result types and errors. A call whose arguments are all constants is folded.
 */
public final class Functions {
  private static final Set<String> NEGATED_MATCHES = Set.of("!~~", "!~~*", "!~", "!~*");

  private Functions() {}

  /** Like the three-argument form in UTC, for planners, whose operands need no session zone. */
  public static Expression resolve(String name, List<Expression> arguments) {
    return resolve(name, arguments, ZoneOffset.UTC);
  }

  /** Resolves a lower-case function name or an operator symbol in the session's time zone. */
  public static Expression resolve(String name, List<Expression> arguments, ZoneId zone) {
    return ConstantFolder.foldNode(resolveCall(name, arguments, zone));
  }

  /** Resolves {@code argument IN (values)}. */
  public static Expression resolveIn(Expression argument, List<Expression> values, ZoneId zone) {
    return ComparisonResolver.resolveIn(argument, values, zone);
  }

  /** Resolves a searched CASE. Without ELSE, {@code otherwise} is an UNKNOWN NULL. */
  public static Expression resolveCase(
      List<Expression> conditions, List<Expression> results, Expression otherwise, ZoneId zone) {
    // PostgreSQL considers ELSE first.
    List<Expression> branches =
        unify("CASE", Stream.concat(Stream.of(otherwise), results.stream()).toList(), zone);
    return new Case(
        conditions.stream().map(term -> Casts.castToBoolean(term, "CASE/WHEN")).toList(),
        branches.subList(1, branches.size()),
        branches.getFirst());
  }

  private static Expression resolveCall(String name, List<Expression> arguments, ZoneId zone) {
    String baseName = CharacterType.getBaseFunction(name);
    if (NEGATED_MATCHES.contains(baseName) && arguments.size() == 2) {
      return resolveCall("not", List.of(resolve(name.substring(1), arguments, zone)), zone);
    }
    if (!baseName.equals(name)) {
      return selectAsciiVariant(resolveCall(baseName, arguments, zone));
    }
    if (arguments.size() == 2) {
      Expression binary =
          ArrayResolver.resolveBinary(name, arguments.get(0), arguments.get(1), zone);
      binary =
          binary == null ? resolveBinary(name, arguments.get(0), arguments.get(1), zone) : binary;
      if (binary != null) {
        return binary;
      }
    }
    if (arguments.isEmpty()) {
      return OverloadResolver.resolve(name, arguments, zone);
    }
    Expression first = arguments.getFirst();
    return switch (name) {
      case "coalesce" -> new Coalesce(unify("COALESCE", arguments, zone));
      case "greatest", "least" ->
          OverloadResolver.resolve(
              name, unify(name.toUpperCase(Locale.ROOT), arguments, zone), zone);
      case "not" -> new Call(name, List.of(Casts.castToBoolean(first, "NOT")), BOOLEAN);
      case "like", "ilike", "similar_to", "~", "~*", "octet_length" ->
          OverloadResolver.resolve(name, restorePadding(arguments), zone);
      case "round", "trunc" -> checkScale(OverloadResolver.resolve(name, arguments, zone));
      case "+", "-" ->
          arguments.size() == 1 && NumericMath.isExact(first.type())
              ? ArithmeticResolver.resolveSign(name, first)
              : OverloadResolver.resolve(name, arguments, zone);
      default -> OverloadResolver.resolve(name, arguments, zone);
    };
  }

  /** Only some overloads of {@code substring} and {@code ~} have a variant. */
  private static Expression selectAsciiVariant(Expression resolved) {
    if (!(resolved instanceof Call call)) {
      return resolved;
    }
    Call variant =
        new Call(
            CharacterType.ASCII.qualifyFunction(call.function()), call.arguments(), call.type());
    return FunctionRegistry.findOverload(variant).isPresent() ? variant : call;
  }

  /**
   * The check is a call of its own, so that rounding to a valid constant scale stays infallible.
   */
  private static Expression checkScale(Expression rounding) {
    if (!(rounding instanceof Call call) || call.arguments().size() != 2) {
      return rounding;
    }
    Expression scale = resolve("check_scale", List.of(call.arguments().getLast()));
    return new Call(call.function(), List.of(call.arguments().getFirst(), scale), call.type());
  }

  private static @Nullable Expression resolveBinary(
      String name, Expression left, Expression right, ZoneId zone) {
    List<Expression> operands = List.of(left, right);
    return switch (name) {
      case "=", "<>", "<", "<=", ">", ">=", "is_not_distinct_from" ->
          ComparisonResolver.resolve(name, left, right, zone);
      case "!=" -> resolve("<>", operands, zone);
      case "+", "-", "*", "/", "%" -> ArithmeticResolver.resolve(name, left, right, zone);
      case "~~" -> resolve("like", operands, zone);
      case "~~*" -> resolveCall("ilike", operands, zone);

      case "||" -> resolveConcatenation(left, right, zone);
      case "timezone" -> {
        if (right.type().kind() == Kind.TIME) {
          throw Errors.createUnsupported("AT TIME ZONE of a time, whose result is a timetz,");
        }
        yield null;
      }
      case "nullif" -> resolveNullIf(left, right, zone);
      default -> null;
    };
  }

  private static @Nullable Expression resolveConcatenation(
      Expression left, Expression right, ZoneId zone) {
    if (!Casts.isImplicit(left.type(), TEXT) && !Casts.isImplicit(right.type(), TEXT)) {
      return null;
    }
    return new Call(
        "||", List.of(Casts.convert(left, TEXT, zone), Casts.convert(right, TEXT, zone)), TEXT);
  }

  /** The result has the type that {@code left} takes as an operand of {@code =}. */
  private static Expression resolveNullIf(Expression left, Expression right, ZoneId zone) {
    Expression isEqual = resolve("=", List.of(left, right), zone);
    DataType type = left.type();
    if (type.kind() == Kind.UNKNOWN
        || (type.isInteger() && NumericMath.isExact(right.type()) && !right.type().isInteger())) {
      type = CommonTypes.find("NULLIF", List.of(left, right));
    }
    if (NumericMath.isExact(type) && right.type().isFloatingPoint()) {
      type = DOUBLE;
    }
    if (type.kind() == Kind.TIME && right.type().kind() == Kind.INTERVAL) {
      type = DataType.INTERVAL;
    }
    if (type.isString()) {
      DataType operandType = ComparisonResolver.findStringOperandType(type, right.type());
      type = operandType.kind() == type.kind() ? type : operandType;
    }
    return new Case(
        List.of(isEqual), List.of(Constant.ofNull(type)), Casts.convert(left, type, zone));
  }

  /** Keeps the trailing spaces of a first argument of type CHAR, which a cast to TEXT drops. */
  private static List<Expression> restorePadding(List<Expression> arguments) {
    DataType type = arguments.getFirst().type();
    if (type.kind() != Kind.CHAR) {
      return arguments;
    }
    List<Expression> padded = new ArrayList<>(arguments);
    padded.set(0, resolve("format_text", List.of(arguments.getFirst())));
    return padded;
  }

  private static List<Expression> unify(String construct, List<Expression> values, ZoneId zone) {
    DataType type = CommonTypes.find(construct, values);
    return values.stream().map(value -> Casts.convert(value, type, zone)).toList();
  }
}
