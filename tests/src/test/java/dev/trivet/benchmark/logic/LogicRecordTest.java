package dev.trivet.benchmark.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class LogicRecordTest {
  private static final String FILE =
      """
      hash-threshold 8

      statement ok
      CREATE TABLE t (a INTEGER PRIMARY KEY, b VARCHAR)

      statement ok
      INSERT INTO t VALUES (2, ''), (1, NULL)

      onlyif mysql # another dialect
      statement ok
      invalid

      skipif mysql
      query IRT rowsort
      SELECT a, a * 0.5, b FROM t
      ----
      1
      0.500
      NULL
      2
      1.000
      (empty)

      query I valuesort
      SELECT a FROM t
      ----
      2 values hashing to 6ddb4095eb719e2a9f0a3f95677d24e0

      query I nosort
      SELECT a FROM t ORDER BY a DESC
      ----
      1
      2

      statement error
      SELECT 1
      """;

  @Test
  void onlyWrongResultsAndMissingErrorsFail() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      assertThat(
              LogicRecord.parseFile(FILE).stream()
                  .map(record -> record.run(connection).orElse("ok")))
          .containsExactly(
              "ok", "ok", "ok", "ok", "expected [1, 2] but got [2, 1]", "expected an error");
    }
  }
}
