package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.TIMESTAMP;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Resolves conversions between types. Each returns an expression of exactly the requested type. A
 * {@link Cast} converts a TIMESTAMPTZ in UTC, so other session zones get calls that name the zone.
 */
public final class Casts {
  private static final ScopedValue<ZoneId> LITERAL_ZONE = ScopedValue.newInstance();

  private Casts() {}

  /**
   * Runs {@code step} such that it parses literals in {@code zone}, whatever the session's zone is.
   */
  public static <T> T parseLiteralsIn(
      ZoneId zone, ScopedValue.CallableOp<T, RuntimeException> step) {
    return ScopedValue.where(LITERAL_ZONE, zone).call(step);
  }

  /** Returns the zone of {@link #parseLiteralsIn}, or else {@code sessionZone}. */
  public static ZoneId getLiteralZone(ZoneId sessionZone) {
    return LITERAL_ZONE.orElse(sessionZone);
  }

  /** Resolves {@code CAST(argument AS type)}. */
  public static Expression castExplicitly(Expression argument, DataType type, ZoneId zone) {
    if (!isCastable(argument.type(), type)) {
      throw createCannotCast(argument.type(), type);
    }
    return convert(argument, type, zone);
  }

  /** Converts a value to be stored in a column. A string that is too long is an error. */
  public static Expression castForAssignment(
      Expression argument, DataType type, String columnName, ZoneId zone) {
    if (!isAssignable(argument.type(), type)) {
      throw new TrivetException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(
                  columnName, Errors.getTypeName(type), Errors.getTypeName(argument.type())));
    }
    if (type.isString()
        && type.precision() > 0
        && !CastCompiler.isIdentity(argument.type(), type)) {
      return createCall("parse_text", type, convert(argument, TEXT, zone), zone);
    }
    return convert(argument, type, zone);
  }

  /** Converts to a type from {@link #findCommonType} or from a function's signature. */
  public static Expression castImplicitly(Expression argument, DataType type, ZoneId zone) {
    if (!isAssignable(argument.type(), type)) {
      throw createCannotCast(argument.type(), type);
    }
    return convert(argument, type, zone);
  }

  /** Checks the argument of a {@code construct} such as WHERE or AND. */
  public static Expression castToBoolean(Expression argument, String construct) {
    if (!isImplicit(argument.type(), BOOLEAN)) {
      throw new TrivetException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type boolean, not type %s"
              .formatted(construct, Errors.getTypeName(argument.type())));
    }
    return convert(argument, BOOLEAN, ZoneOffset.UTC);
  }

  /**
   * Resolves a number literal. One beyond the scale of a NUMERIC stays a cast of its text, which
   * fails unless {@link #convert} redirects it to a floating-point type.
   */
  public static Expression resolveNumber(String literal) {
    return NumericMath.parse(literal).scale() > NumericMath.MAX_SCALE
        ? new Cast(Constant.ofString(TEXT, literal), DataType.NUMERIC)
        : Constants.parseNumber(literal);
  }

  /** Returns whether PostgreSQL converts {@code source} to {@code target} in any context. */
  public static boolean isImplicit(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return isImplicit(source.getElementType(), target.getElementType());
    }
    return source.kind() == Kind.UNKNOWN
        || (source.kind() == Kind.NUMERIC && target.kind() == Kind.DECIMAL)
        || (source.kind() == Kind.TIME && target.kind() == Kind.INTERVAL)
        || (CommonTypes.isSameCategory(source, target)
            && CommonTypes.getRank(source) <= CommonTypes.getRank(target));
  }

  /** Returns the type of a {@code construct} such as UNION or CASE over these expressions. */
  public static DataType findCommonType(String construct, List<? extends Expression> expressions) {
    return CommonTypes.find(construct, expressions);
  }

  /** Returns whether {@link #findCommonType} succeeds. */
  public static boolean haveCommonType(List<? extends Expression> expressions) {
    List<DataType> types =
        expressions.stream()
            .map(Expression::type)
            .filter(type -> type.kind() != Kind.UNKNOWN)
            .toList();
    return types.stream().allMatch(type -> CommonTypes.isSameCategory(types.getFirst(), type));
  }

  /** Returns the narrowest DECIMAL, or else NUMERIC, that holds all of these exact numbers. */
  public static DataType findCommonDecimal(List<? extends Expression> expressions) {
    return CommonTypes.findDecimal(expressions);
  }

  /** Builds a conversion that is known to be allowed. A malformed literal fails at once. */
  static Expression convert(Expression argument, DataType type, ZoneId zone) {
    DataType source = argument.type();
    if (source.equals(type)) {
      return argument;
    }
    if (argument instanceof Constant constant && constant.isNull()) {
      return Constant.ofNull(type);
    }
    if (source.isArray() && type.isArray()) {
      return convertElements(argument, type, zone);
    }
    if (type.isArray() && type.hasModifiers()) {
      // The cast of an element truncates a string that its input function would refuse.
      return convert(convert(argument, type.withoutModifiers(), zone), type, zone);
    }
    if (type.isFloatingPoint()
        && source.kind() == Kind.NUMERIC
        && argument instanceof Cast(Constant text, DataType _)
        && text.type().equals(TEXT)
        && NumericMath.isNumber(String.valueOf(text.bytesValue()))) {
      return convert(text, type, zone);
    }
    if (source.kind() == Kind.UNKNOWN && argument instanceof Constant literal && !type.isString()) {
      DataType parsedType =
          type.kind() == Kind.DECIMAL ? CommonTypes.getDecimalType(literal) : type;
      String text = String.valueOf(literal.bytesValue());
      return convert(new TextFormat(parsedType, getLiteralZone(zone)).parse(text), type, zone);
    }
    if (source.kind() != Kind.UNKNOWN && !zone.normalized().equals(ZoneOffset.UTC)) {
      if (hasZonedText(source)) {
        Expression local =
            type.isString()
                ? createCall("format_text", TEXT, argument, zone)
                : Functions.resolve("timezone", List.of(TimeZones.toConstant(zone), argument));
        return convert(local, type, zone);
      }
      if (hasZonedText(type)) {
        return source.isString()
            ? createCall("parse_text", type, argument, zone)
            : Functions.resolve(
                "timezone",
                List.of(TimeZones.toConstant(zone), convert(argument, TIMESTAMP, zone)));
      }
    }
    if (extractsTimeOfDay(source, type)) {
      return Functions.resolve("time", List.of(argument));
    }
    if (source.kind() == Kind.TIME && type.kind() == Kind.INTERVAL) {
      return Functions.resolve("interval", List.of(argument));
    }
    return ConstantFolder.foldNode(new Cast(argument, type));
  }

  private static Expression convertElements(Expression array, DataType type, ZoneId zone) {
    List<Expression> elements = ArrayResolver.findElements(array);
    return elements == null
        ? ConstantFolder.foldNode(ElementCalls.createCast(array, type, zone))
        : ArrayResolver.createArray(
            type.getElementType(),
            elements.stream()
                .map(element -> convert(element, type.getElementType(), zone))
                .toList());
  }

  private static boolean hasZonedText(DataType type) {
    return type.isArray() ? hasZonedText(type.getElementType()) : type.kind() == Kind.TIMESTAMPTZ;
  }

  private static boolean isCastable(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return isCastable(source.getElementType(), target.getElementType());
    }
    return isAssignable(source, target)
        || source.isString()
        || EnumSet.of(source.kind(), target.kind()).equals(Set.of(Kind.BOOLEAN, Kind.INTEGER));
  }

  private static boolean isAssignable(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return isAssignable(source.getElementType(), target.getElementType());
    }
    return isImplicit(source, target)
        || target.isString()
        || extractsTimeOfDay(source, target)
        || CommonTypes.isSameCategory(source, target);
  }

  private static boolean extractsTimeOfDay(DataType source, DataType target) {
    return target.kind() == Kind.TIME
        && (DateTimes.isTimestamp(source) || source.kind() == Kind.INTERVAL);
  }

  private static Expression createCall(
      String name, DataType type, Expression argument, ZoneId zone) {
    return ConstantFolder.foldNode(
        new Call(name, List.of(argument, TimeZones.toConstant(zone)), type));
  }

  private static TrivetException createCannotCast(DataType source, DataType target) {
    return new TrivetException(
        SqlState.CANNOT_COERCE,
        "cannot cast type " + Errors.getTypeName(source) + " to " + Errors.getTypeName(target));
  }
}
