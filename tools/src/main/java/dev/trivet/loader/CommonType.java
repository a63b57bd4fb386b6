package dev.trivet.loader;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.TypeRanges;
import java.util.Set;

/** Chooses the type of a column whose files have different types. */
final class CommonType {
  private CommonType() {}

  /** Returns a type for all values of {@code types}. The load checks a conversion to double. */
  static DataType find(Set<DataType> types) {
    if (types.size() <= 1) {
      return types.stream().findAny().orElse(DataType.TEXT);
    }
    if (types.stream().allMatch(DataType::isInteger)) {
      return DataType.BIGINT;
    }
    if (types.stream().allMatch(CommonType::isFixedPoint)) {
      return createDecimal(
          types.stream().mapToInt(CommonType::countIntegerDigits).max().orElseThrow(),
          types.stream().mapToInt(DataType::scale).max().orElseThrow());
    }
    if (types.stream().allMatch(type -> isFixedPoint(type) || type.isFloatingPoint())) {
      return DataType.DOUBLE;
    }
    return types.equals(Set.of(DataType.DATE, DataType.TIMESTAMP))
        ? DataType.TIMESTAMP
        : DataType.TEXT;
  }

  /** Returns the widest decimal of the physical form that the digits need. */
  static DataType createDecimal(int integerDigits, int scale) {
    int precision = integerDigits + scale;
    if (precision > DataType.MAX_PRECISION) {
      return scale <= DataType.MAX_PRECISION ? DataType.NUMERIC : DataType.TEXT;
    }
    boolean fitsLong = precision <= DataType.MAX_LONG_PRECISION;
    return DataType.decimal(fitsLong ? DataType.MAX_LONG_PRECISION : DataType.MAX_PRECISION, scale);
  }

  static boolean isFixedPoint(DataType type) {
    return type.isInteger() || type.kind() == DataType.Kind.DECIMAL;
  }

  private static int countIntegerDigits(DataType type) {
    return type.isInteger()
        ? Long.toString(TypeRanges.getMaximum(type)).length()
        : type.precision() - type.scale();
  }
}
