package dev.trivet.expression.value;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;

/** Converts constants to and from vectors and Java values. */
public final class Constants {
  private Constants() {}

  /** Returns one row of {@code vector}, which may be NULL. */
  public static Constant fromVector(DataType type, Vector vector, int row) {
    if (vector.isNull(row)) {
      return Constant.ofNull(type);
    }
    return switch (vector) {
      case LongVector longs -> Constant.ofLong(type, longs.values()[row]);
      case ByteStringVector strings ->
          new Constant(
              type,
              null,
              new Bytes(
                  HeapAccount.copyBytes(
                      strings.data(), strings.getStart(row), strings.getEnd(row))));
    };
  }

  public static void append(Constant constant, VectorBuilder builder) {
    if (constant.longValue() != null) {
      ((LongVectorBuilder) builder).append(constant.longValue());
    } else if (constant.bytesValue() != null) {
      ((BytesVectorBuilder) builder).append(constant.bytesValue().data());
    } else {
      builder.appendNull();
    }
  }

  /** Returns a vector whose only row is {@code constant}. */
  public static Vector toVector(Constant constant) {
    VectorBuilder builder = VectorBuilder.create(constant.type());
    append(constant, builder);
    return builder.build();
  }

  /** Types a numeric literal as PostgreSQL does: INTEGER or BIGINT if it can, else a decimal. */
  public static Constant parseNumber(String literal) {
    BigDecimal value = NumericMath.parse(literal);
    int bitLength = value.unscaledValue().bitLength();
    if (bitLength < Long.SIZE && literal.chars().noneMatch(c -> ".eE".indexOf(c) >= 0)) {
      DataType type = bitLength < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT;
      return Constant.ofLong(type, value.longValue());
    }
    return ofDecimal(value);
  }

  /** Returns {@code value} as the narrowest DECIMAL of its scale, or NUMERIC beyond 38 digits. */
  public static Constant ofDecimal(BigDecimal value) {
    BigDecimal scaled = value.scale() < 0 ? value.setScale(0) : value;
    return ofDecimal(
        NumericMath.createType(scaled.precision() - scaled.scale(), scaled.scale()), scaled);
  }

  /** Returns {@code value} rounded to an integer, DECIMAL or NUMERIC {@code type}. */
  public static Constant ofDecimal(DataType type, BigDecimal value) {
    VectorBuilder builder = VectorBuilder.create(type);
    NumericMath.append(type, value, builder);
    return fromVector(type, builder.build(), 0);
  }

  /** Returns the value of a non-NULL integer, DECIMAL or NUMERIC constant. */
  public static BigDecimal toDecimal(Constant constant) {
    return Decimals.read(constant.type(), toVector(constant), 0);
  }

  public static Constant ofDouble(double value) {
    return Constant.ofLong(DataType.DOUBLE, Double.doubleToLongBits(value));
  }

  public static Constant ofInterval(Interval value) {
    return new Constant(DataType.INTERVAL, null, new Bytes(value.encode()));
  }
}
