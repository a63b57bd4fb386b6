package dev.trivet.expression.text;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.SMALLINT;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextFormatTest {
  /** A leading space sends the text to the general parser. */
  @Test
  void asciiParsersAgreeWithGeneralParsers() {
    Map<DataType, String> samples =
        Map.of(
            SMALLINT,
            "-32768",
            BIGINT,
            "922337203685477580",
            DataType.decimal(6, 2),
            "-1234.5",
            DataType.decimal(30, 2),
            "1234567890123456.78",
            BOOLEAN,
            "false",
            DATE,
            "2024-02-29",
            TIMESTAMP,
            "1969-12-31 23:59:59.25");
    Random random = new Random(1);
    for (DataType type :
        samples.keySet().stream().sorted(Comparator.comparing(DataType::toString)).toList()) {
      for (int trial = 0; trial < 2000; trial++) {
        StringBuilder text = new StringBuilder(samples.get(type));
        int index = random.nextInt(text.length());
        String inserted = String.valueOf("0123456789.-:T".charAt(random.nextInt(14)));
        text.replace(index, index + random.nextInt(3), inserted.repeat(random.nextInt(2)));
        assertThat(parseOrFail(type, text.toString()))
            .as("%s '%s'", type, text)
            .isEqualTo(parseOrFail(type, " " + text));
      }
    }
  }

  @Test
  void stringsAreCheckedInCharacters() {
    DataType type = new DataType(Kind.VARCHAR, 2, 0);
    assertThat(parseOrFail(type, "äö  ")).isEqualTo(Constant.ofString(type, "äö"));
    assertThat(parseOrFail(type, "äöü")).isEqualTo(SqlState.STRING_DATA_RIGHT_TRUNCATION);
  }

  @ParameterizedTest
  @CsvSource({"6100, 00", "61c3, c3", "c328, c3", "eda080, ed", "80, 80"})
  void malformedUtf8IsRejected(String hexadecimal, String invalidByte) {
    byte[] data = HexFormat.of().parseHex(hexadecimal);
    TextFormat format = new TextFormat(TEXT, ZoneOffset.UTC);
    assertThatThrownBy(() -> format.parse(data, 0, data.length, VectorBuilder.create(TEXT)))
        .hasMessage("invalid byte sequence for encoding \"UTF8\": 0x" + invalidByte);
  }

  private static Object parseOrFail(DataType type, String text) {
    try {
      return new TextFormat(type, ZoneOffset.UTC).parse(text);
    } catch (TrivetException exception) {
      return exception.getSqlState();
    }
  }
}
