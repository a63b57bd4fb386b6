package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.DataType.TIMESTAMPTZ;

import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import dev.trivet.plan.Expression;

/**
 * The internal functions that convert a date for its comparison with a timestamp. Unlike a cast,
 * they give a date after the last timestamp a value that exceeds every timestamp. Only a comparison
 * may read that value.
 */
public final class SaturatingDateCasts {
  public static final String TIMESTAMP_FUNCTION = "saturate_to_timestamp";
  public static final String TIMESTAMPTZ_FUNCTION = "saturate_to_timestamptz";

  private SaturatingDateCasts() {}

  static void register(FunctionRegistry registry) {
    registry
        .define(TIMESTAMP_FUNCTION, TIMESTAMP, DATE)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeRow(
            (row, _, output) ->
                WideDecimals.append(TypeRanges.saturateToTimestamp(row.getLong(0)), output));
    registry
        .define(TIMESTAMPTZ_FUNCTION, TIMESTAMPTZ, DATE)
        .withTraits(Overload.Trait.ZONED, Overload.Trait.INFALLIBLE)
        .computeRow((row, _, output) -> WideDecimals.append(convertToInstant(row), output));
  }

  public static boolean isTimestampCall(Expression expression) {
    return expression instanceof Expression.Call call && call.function().equals(TIMESTAMP_FUNCTION);
  }

  private static long convertToInstant(Arguments row) {
    long local = TypeRanges.saturateToTimestamp(row.getLong(0));
    return local > TypeRanges.getMaximum(TIMESTAMP)
        ? local
        : TimeZones.convertToInstant(local, row.getZone());
  }
}
