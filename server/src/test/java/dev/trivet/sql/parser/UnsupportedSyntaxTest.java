package dev.trivet.sql.parser;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.trivet.columnar.TrivetException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnsupportedSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM a JOIN b USING (k, l, m, n) AS j | 0A000 | alias of a USING list
          SELECT 1::numeric(2, -3)                       | 0A000 | negative scale
          CREATE TABLE t (d decimal(2,-3))               | 0A000 | negative scale
          SELECT * FROM a JOIN b ON (k) AS j             | 42601 | AS
          SELECT 1::numeric(-3)                          | 42601 | -
          """)
  void tellsAMissingFeatureFromASyntaxError(String sql, String sqlState, String message) {
    assertThatExceptionOfType(TrivetException.class)
        .isThrownBy(() -> SqlParser.parse(sql))
        .withMessageContaining(message)
        .matches(error -> error.getSqlState().getCode().equals(sqlState));
  }
}
