package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.function.SaturatingDateCasts;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives comparisons key-compatible operands. Where that is exact it converts a constant instead of
 * a column, so that the column stays usable for page skipping and as a join key.
 */
public final class ComparisonResolver {
  private ComparisonResolver() {}

  /** Resolves a comparison operator or {@code is_not_distinct_from}. */
  static Expression resolve(String name, Expression left, Expression right, ZoneId zone) {
    Expression a = CommonTypes.typeLiteral(left, right.type(), zone);
    Expression b = CommonTypes.typeLiteral(right, a.type(), zone);
    if (EnumSet.of(a.type().kind(), b.type().kind()).equals(Set.of(Kind.TIME, Kind.INTERVAL))) {
      a = Casts.convert(a, DataType.INTERVAL, zone);
      b = Casts.convert(b, DataType.INTERVAL, zone);
    }
    if (!isComparable(a.type(), b.type())) {
      throw OverloadResolver.createUndefined(
          Comparison.find(name) == null ? "=" : name, List.of(left, right));
    }

    Expression converted = null;
    if (b instanceof Constant constant && !(a instanceof Constant)) {
      converted = compareWithConstant(name, a, constant);
    } else if (a instanceof Constant constant && !(b instanceof Constant)) {
      Comparison comparison = Comparison.find(name);
      String commuted = comparison == null ? name : comparison.commute().getSymbol();
      converted = compareWithConstant(commuted, b, constant);
    }
    if (converted != null) {
      return converted;
    }
    DataType type = findOperandType(a, b);
    return new Call(
        name, List.of(convertOperand(a, type, zone), convertOperand(b, type, zone)), BOOLEAN);
  }

  /** PostgreSQL compares only arrays of one element type. */
  private static boolean isComparable(DataType left, DataType right) {
    return left.isArray()
        ? left.withoutModifiers().equals(right.withoutModifiers())
        : CommonTypes.isSameCategory(left, right);
  }

  static Expression resolveIn(Expression argument, List<Expression> values, ZoneId zone) {
    return resolveIn(argument, values, value -> Expressions.findColumns(value).isEmpty(), zone);
  }

  /** {@code isUnified} accepts the values that read no column of the list's own query block. */
  public static Expression resolveIn(
      Expression argument, List<Expression> values, Predicate<Expression> isUnified, ZoneId zone) {
    return resolveEqualsAny(argument, unifyList(argument, values, isUnified, zone), zone);
  }

  /**
   * Resolves {@code argument = ANY (values)}. It groups the equalities with constants by their
   * other operand, and joins the rest with OR.
   */
  public static Expression resolveEqualsAny(
      Expression argument, List<Expression> values, ZoneId zone) {
    Map<Expression, List<Constant>> lists = new LinkedHashMap<>();
    List<Expression> terms = new ArrayList<>();
    for (Expression value : values) {
      Expression equality = resolve("=", argument, value, zone);
      List<Expression> operands = Expressions.getChildren(equality);
      if (operands.get(1) instanceof Constant constant) {
        lists.computeIfAbsent(operands.get(0), _ -> new ArrayList<>()).add(constant);
      } else {
        terms.add(equality);
      }
    }
    lists.forEach(
        (operand, constants) ->
            terms.addFirst(
                constants.size() == 1
                    ? new Call("=", List.of(operand, constants.getFirst()), BOOLEAN)
                    : new InList(operand, List.copyOf(constants))));
    return terms.size() == 1 ? terms.getFirst() : new Or(List.copyOf(terms));
  }

  /**
   * PostgreSQL converts several values that read no column to their type in common with argument.
   */
  private static List<Expression> unifyList(
      Expression argument, List<Expression> values, Predicate<Expression> isUnified, ZoneId zone) {
    List<Expression> operands =
        Stream.concat(Stream.of(argument), values.stream().filter(isUnified)).toList();
    if (operands.size() < 3 || !Casts.haveCommonType(operands)) {
      return values;
    }
    DataType type = CommonTypes.find("IN", operands).withoutModifiers();
    // A conversion between exact types changes no value, and would only widen the comparison.
    boolean isExact = NumericMath.isExact(type) && NumericMath.isExact(argument.type());
    return values.stream()
        .map(
            value ->
                isUnified.test(value) && !(isExact && NumericMath.isExact(value.type()))
                    ? Casts.convert(value, type, zone)
                    : value)
        .toList();
  }

  private static DataType findOperandType(Expression left, Expression right) {
    DataType a = left.type();
    DataType b = right.type();
    if (a.isString()) {
      return findStringOperandType(a, b);
    }
    if (a.isKeyCompatible(b)) {
      return a;
    }
    return a.isFloatingPoint() || b.isFloatingPoint()
        ? DOUBLE
        : CommonTypes.findAligned("comparison", List.of(left, right));
  }

  /** CHAR with VARCHAR ignores trailing spaces on both sides, but CHAR with TEXT does not. */
  static DataType findStringOperandType(DataType left, DataType right) {
    List<Kind> kinds = List.of(left.kind(), right.kind());
    return kinds.contains(Kind.CHAR) && !kinds.contains(Kind.TEXT) ? DataType.of(Kind.CHAR) : TEXT;
  }

  private static Expression convertOperand(Expression operand, DataType type, ZoneId zone) {
    if (type.storesPadding()) {
      // Strings are compared without the padding, which a CHAR with a length does not store.
      return operand.type().kind() == Kind.CHAR && !operand.type().storesPadding()
          ? operand
          : Casts.convert(Casts.convert(operand, type, zone), TEXT, zone);
    }
    if (operand.type().kind() == Kind.DATE && DateTimes.isTimestamp(type)) {
      boolean needsZone =
          type.kind() == Kind.TIMESTAMPTZ && !zone.normalized().equals(ZoneOffset.UTC);
      String function =
          needsZone
              ? SaturatingDateCasts.TIMESTAMPTZ_FUNCTION
              : SaturatingDateCasts.TIMESTAMP_FUNCTION;
      return Casts.convert(Functions.resolve(function, List.of(operand), zone), type, zone);
    }
    return operand.type().isKeyCompatible(type) ? operand : Casts.convert(operand, type, zone);
  }

  /** Compares in the type of {@code operand}, or returns null if the constant does not allow it. */
  private static @Nullable Expression compareWithConstant(
      String name, Expression operand, Constant constant) {
    DataType type = operand.type();
    if (constant.isNull()) {
      return new Call(name, List.of(operand, Constant.ofNull(type)), BOOLEAN);
    }
    if (type.isKeyCompatible(constant.type())) {
      return null;
    }
    Constant floor;
    boolean isExact;
    if (type.kind() == Kind.DATE && constant.type().kind() == Kind.TIMESTAMP) {
      long microseconds = Objects.requireNonNull(constant.longValue());
      floor = Constant.ofLong(DATE, Math.floorDiv(microseconds, MICROSECONDS_PER_DAY));
      isExact = microseconds % MICROSECONDS_PER_DAY == 0;
    } else if (NumericMath.isFixedPoint(type) && NumericMath.isExact(constant.type())) {
      BigDecimal value = Constants.toDecimal(constant);
      BigDecimal rounded = value.setScale(type.scale(), RoundingMode.FLOOR);
      DataType widest = getWidestCompatibleType(type);
      if (rounded.precision()
          > (type.isLong() ? DataType.MAX_LONG_PRECISION : DataType.MAX_PRECISION)) {
        return null;
      }
      floor = Constants.ofDecimal(widest, rounded);
      isExact = rounded.compareTo(value) == 0;
    } else {
      return null;
    }
    String adjusted = isExact ? name : adjustToFloor(name);
    return adjusted == null ? null : new Call(adjusted, List.of(operand, floor), BOOLEAN);
  }

  private static DataType getWidestCompatibleType(DataType type) {
    return type.isInteger()
        ? BIGINT
        : DataType.decimal(
            type.isLong() ? DataType.MAX_LONG_PRECISION : DataType.MAX_PRECISION, type.scale());
  }

  /** Returns the operator to use with the floor of a constant that no operand value equals. */
  private static @Nullable String adjustToFloor(String name) {
    return switch (name) {
      case "<", "<=" -> "<=";
      case ">", ">=" -> ">";
      default -> null;
    };
  }
}
