package dev.trivet.expression.kernel;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateField;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a DATE or TIMESTAMP column that decides the result of a calendar function. */
public enum CalendarKey {
  DATE,
  DAY,
  HOUR,
  MINUTE_OF_DAY;

  private static final Set<String> FUNCTIONS = Set.of("extract", "date_part", "date_trunc");
  private static final long MICROSECONDS_PER_HOUR = MICROSECONDS_PER_DAY / 24;
  private static final long MICROSECONDS_PER_MINUTE = MICROSECONDS_PER_HOUR / 60;

  /** Returns the key of {@code expression}, which reads only {@code column}, or null. */
  public static @Nullable CalendarKey findKey(Expression expression, Column column) {
    if (column.type().equals(DataType.DATE)) {
      return isCalendarFunction(expression) ? DATE : null;
    }
    if (!column.type().equals(DataType.TIMESTAMP)) {
      return null;
    }
    if (expression instanceof Cast(Expression argument, DataType type)
        && type.equals(DataType.DATE)) {
      return argument.equals(column) ? DAY : findKey(argument, column);
    }
    return expression instanceof Call call
            && isCalendarFunction(call)
            && call.arguments().getFirst() instanceof Constant name
            && call.arguments().get(1).equals(column)
        ? findFieldKey(DateField.find(String.valueOf(name.bytesValue())), call.function())
        : null;
  }

  /** Returns the key of each of {@code values}, in that array or in one of {@code buffer}. */
  long[] computeKeys(long[] values, int rowCount, ResultBuffer buffer) {
    if (this == DATE) {
      return values;
    }
    long[] keys = buffer.getValues(rowCount);
    for (int row = 0; row < rowCount; row++) {
      // A constant divisor compiles to a multiplication.
      keys[row] =
          switch (this) {
            case DATE, DAY -> Math.floorDiv(values[row], MICROSECONDS_PER_DAY);
            case HOUR -> Math.floorDiv(values[row], MICROSECONDS_PER_HOUR);
            case MINUTE_OF_DAY ->
                Math.floorMod(values[row], MICROSECONDS_PER_DAY) / MICROSECONDS_PER_MINUTE;
          };
    }
    return keys;
  }

  private static @Nullable CalendarKey findFieldKey(@Nullable DateField field, String function) {
    if (field == null || field.compareTo(DateField.EPOCH) >= 0) {
      return null;
    }
    if (!field.isTimeOfDay()) {
      return DAY;
    }
    if (function.equals("date_trunc")) {
      return field == DateField.HOUR ? HOUR : null;
    }
    return field == DateField.HOUR || field == DateField.MINUTE ? MINUTE_OF_DAY : null;
  }

  /** Matches a calendar function of a column or its cast, whose other arguments are not NULL. */
  private static boolean isCalendarFunction(Expression expression) {
    return expression instanceof Call call
        && FUNCTIONS.contains(call.function())
        && call.type().isLong()
        && call.arguments().stream()
            .allMatch(
                argument ->
                    switch (argument) {
                      case Constant constant -> !constant.isNull();
                      case Cast cast -> cast.argument() instanceof Column;
                      default -> argument instanceof Column;
                    });
  }
}
