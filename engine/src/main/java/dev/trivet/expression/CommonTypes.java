package dev.trivet.expression;

import static dev.trivet.columnar.DataType.NUMERIC;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.UNKNOWN;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;

/** PostgreSQL's type categories, and the type to which several expressions are converted. */
public final class CommonTypes {
  /** Within each list, a kind converts implicitly to the later ones. */
  private static final List<Kind> NUMBERS =
      List.of(
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.DECIMAL,
          Kind.NUMERIC,
          Kind.REAL,
          Kind.DOUBLE);

  private static final List<Kind> DATE_TIMES = List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private CommonTypes() {}

  static boolean isNumber(DataType type) {
    return NUMBERS.contains(type.kind());
  }

  static boolean isDateTime(DataType type) {
    return DATE_TIMES.contains(type.kind());
  }

  static boolean isSameCategory(DataType left, DataType right) {
    if (left.isArray() && right.isArray()) {
      return isSameCategory(left.getElementType(), right.getElementType());
    }
    return left.kind() == right.kind()
        || (isNumber(left) && isNumber(right))
        || (isDateTime(left) && isDateTime(right))
        || (left.isString() && right.isString());
  }

  /** Orders the kinds of one category by implicit conversion. All string kinds rank equally. */
  static int getRank(DataType type) {
    return type.isArray()
        ? getRank(type.getElementType())
        : Math.max(NUMBERS.indexOf(type.kind()), DATE_TIMES.indexOf(type.kind()));
  }

  /** Returns a type that holds each expression's values; {@code construct} is for the error. */
  static DataType find(String construct, List<? extends Expression> expressions) {
    DataType common = UNKNOWN;
    boolean isUniform = true;
    for (Expression expression : expressions) {
      DataType type = expression.type();
      if (type.kind() == Kind.UNKNOWN) {
        isUniform &= isNullLiteral(expression);
      } else if (common.kind() == Kind.UNKNOWN) {
        common = type;
      } else if (isSameCategory(common, type)) {
        isUniform &= common.equals(type);
        common = getRank(type) > getRank(common) ? type : common;
      } else if ((common.kind() == Kind.TIME && isDateTime(type))
          || (type.kind() == Kind.TIME && isDateTime(common))
          || (type.isArray() && common.isArray())) {
        // PostgreSQL has these types in one category, but no implicit cast between them.
        throw new TrivetException(
            SqlState.CANNOT_COERCE,
            "%s could not convert type %s to %s"
                .formatted(construct, Errors.getTypeName(type), Errors.getTypeName(common)));
      } else {
        throw new TrivetException(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(construct, Errors.getTypeName(common), Errors.getTypeName(type)));
      }
    }
    if (common.kind() == Kind.UNKNOWN) {
      return TEXT;
    }
    return isUniform ? common : common.withoutModifiers();
  }

  /** Like {@link #find}, but decimals take their largest scale, which changes their digits. */
  public static DataType findAligned(String construct, List<? extends Expression> expressions) {
    DataType common = find(construct, expressions);
    return common.equals(NUMERIC) ? findDecimal(expressions) : common;
  }

  /** Returns the narrowest DECIMAL, or else NUMERIC, that holds an exact number or a literal. */
  static DataType getDecimalType(Expression expression) {
    DataType type = expression.type();
    if (expression instanceof Constant constant && !constant.isNull()) {
      BigDecimal value =
          type.kind() == Kind.UNKNOWN
              ? NumericMath.parse(String.valueOf(constant.bytesValue()))
              : Constants.toDecimal(constant);
      return NumericMath.createType(value.precision() - value.scale(), value.scale());
    }
    return NumericMath.isFixedPoint(type)
        ? NumericMath.createType(NumericMath.getIntegerDigits(type), type.scale())
        : NUMERIC;
  }

  /** Gives an UNKNOWN operand the type of the other one, without its length, precision or scale. */
  static Expression typeLiteral(Expression operand, DataType other, ZoneId zone) {
    if (operand.type().kind() != Kind.UNKNOWN) {
      return operand;
    }
    DataType type =
        switch (other.kind()) {
          case UNKNOWN -> TEXT;
          case DECIMAL -> getDecimalType(operand);
          default -> other.withoutModifiers();
        };
    return Casts.convert(operand, type, zone);
  }

  static DataType findDecimal(List<? extends Expression> expressions) {
    int integerDigits = 0;
    int scale = 0;
    for (Expression expression : expressions) {
      DataType type = getDecimalType(expression);
      if (type.kind() == Kind.DECIMAL) {
        integerDigits = Math.max(integerDigits, NumericMath.getIntegerDigits(type));
        scale = Math.max(scale, type.scale());
      } else if (!isNullLiteral(expression)) {
        return NUMERIC;
      }
    }
    return NumericMath.createType(integerDigits, scale);
  }

  private static boolean isNullLiteral(Expression expression) {
    return expression instanceof Constant constant && constant.isNull();
  }
}
