package dev.trivet.expression;

import static dev.trivet.columnar.DataType.TEXT;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Arguments that PostgreSQL accepts, and whose result Trivet does not compute. */
class UnsupportedFunctionsTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

  @ParameterizedTest
  @CsvSource({
    "~, TEXT, aa, (a)\\1",
    "~, TEXT, aa, a(?=a)",
    "~, TEXT, aa, [[.a.]]",
    "to_char, INTEGER, 4, RN",
    "to_number, TEXT, 12, 9V9",
    "to_char, TIMESTAMPTZ, 1945-06-01, TZ",
    "to_char, INTERVAL, 1 year, Q",
  })
  void patternIsRefused(String function, DataType.Kind kind, String value, String pattern) {
    assertRefused(function, createArguments(kind, value, pattern));
  }

  @ParameterizedTest
  @CsvSource({"extract, julian", "timezone, MSK", "timezone, CET-1CEST", "timezone, +0100"})
  void fieldOrZoneIsRefused(String function, String name) {
    assertRefused(
        function, createArguments(DataType.Kind.TIMESTAMPTZ, "2024-01-01", name).reversed());
  }

  @ParameterizedTest
  @CsvSource({"10:00, UTC"})
  void zoneOfTimeIsRefused(String time, String zone) {
    assertRefused("timezone", createArguments(DataType.Kind.TIME, time, zone).reversed());
  }

  @ParameterizedTest
  @CsvSource({"Infinity", "9223372036854.775"})
  void unixTimeIsRefused(String seconds) {
    assertRefused("to_timestamp", List.of(new TextFormat(DataType.DOUBLE, ZONE).parse(seconds)));
  }

  private static List<Expression> createArguments(DataType.Kind kind, String value, String text) {
    return List.of(
        new TextFormat(DataType.of(kind), ZONE).parse(value), Constant.ofString(TEXT, text));
  }

  private static void assertRefused(String function, List<Expression> arguments) {
    assertThatExceptionOfType(TrivetException.class)
        .isThrownBy(() -> ConstantFolder.evaluate(Functions.resolve(function, arguments, ZONE)))
        .extracting(TrivetException::getSqlState)
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }
}
