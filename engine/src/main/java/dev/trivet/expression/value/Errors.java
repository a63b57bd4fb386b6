package dev.trivet.expression.value;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** The errors that several functions share, with PostgreSQL's SQLSTATEs and messages. */
public final class Errors {
  private Errors() {}

  public static TrivetException createDivisionByZero() {
    return new TrivetException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static TrivetException createOutOfRange(DataType type) {
    return switch (type.kind()) {
      case DATE, INTERVAL ->
          new TrivetException(SqlState.DATETIME_FIELD_OVERFLOW, type + " out of range");
      case TIME -> new TrivetException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
      case TIMESTAMP, TIMESTAMPTZ ->
          new TrivetException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
      case DECIMAL, NUMERIC -> createNumericRangeError("numeric field overflow");
      case REAL, DOUBLE -> createNumericRangeError("value out of range: overflow");
      default -> createNumericRangeError(type + " out of range");
    };
  }

  public static TrivetException createUnderflow() {
    return createNumericRangeError("value out of range: underflow");
  }

  public static TrivetException createNumericRangeError(String message) {
    return new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
  }

  public static TrivetException createInvalidText(DataType type, String text) {
    SqlState sqlState =
        switch (type.kind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
          default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
    String name = getTypeName(type).replace(" without time zone", "");
    return new TrivetException(
        sqlState, "invalid input syntax for type " + name + ": \"" + text + "\"");
  }

  public static TrivetException createInvalidParameter(String message) {
    return new TrivetException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  public static TrivetException createUnsupported(String feature) {
    return new TrivetException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Returns the name of {@code type} without its length or precision. */
  public static String getTypeName(DataType type) {
    return type.withoutModifiers().toString();
  }
}
