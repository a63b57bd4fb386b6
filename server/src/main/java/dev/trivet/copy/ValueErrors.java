package dev.trivet.copy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** Errors that locate a rejected value. A {@code location} is a line or a row, with its number. */
public final class ValueErrors {
  private static final int MAX_VALUE_LENGTH = 100;
  private static final int MAX_CAUSE_LENGTH = 400;

  private ValueErrors() {}

  public static TrivetException createInvalidValue(
      String location, String columnName, String value, TrivetException cause) {
    return new TrivetException(
        cause.getSqlState(),
        "%s, column \"%s\", value \"%s\": %s"
            .formatted(
                location,
                columnName,
                abbreviate(value, MAX_VALUE_LENGTH),
                abbreviate(cause.getMessage(), MAX_CAUSE_LENGTH)),
        cause);
  }

  public static TrivetException createNullViolation(String location, String columnName) {
    return new TrivetException(
        SqlState.NOT_NULL_VIOLATION,
        "%s, column \"%s\": null value violates not-null constraint"
            .formatted(location, columnName));
  }

  private static String abbreviate(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
