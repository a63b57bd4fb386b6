package dev.trivet.sqltest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the refusals of statements that PostgreSQL runs, which a SQL file cannot expect. */
final class StatementLimitTest {
  @Test
  void refusalsNameTheirLimit(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        Connection connection = cluster.connect()) {
      SqlFile.execute(connection, "CREATE TABLE t AS SELECT k FROM generate_series(0, 1) k");
      String branches =
          "WHEN (SELECT max(1 / b.k) FROM t b WHERE b.k + 0 = a.k) > 5 THEN 1 ".repeat(15);
      assertThat(
              SqlFile.execute(
                      connection, "SELECT CASE " + branches + "END FROM t a WHERE abs(k) = 1")
                  .getFirst())
          .isEqualTo("NULL");
      String nestedJoins =
          "(SELECT a.k FROM t a LEFT JOIN ".repeat(8) + "t" + " b ON a.k = 1 / b.k)".repeat(8);
      assertThat(
              SqlFile.execute(connection, "SELECT count(*) FROM " + nestedJoins + " s").getFirst())
          .isEqualTo("ERROR 22012: division by zero");
      assertThat(SqlFile.execute(connection, formatLargeJoin(8)).getFirst())
          .isEqualTo("ERROR 22012: division by zero");
      assertThat(SqlFile.execute(connection, formatLargeJoin(10)).getFirst())
          .contains("ERROR 54001", "beyond the limit of 5000 operators");
      assertThat(
              SqlFile.execute(connection, "CREATE USER " + "u".repeat(64) + " PASSWORD 'secret'")
                  .getFirst())
          .contains("ERROR 0A000", "63 bytes");
    }
  }

  private static String formatLargeJoin(int cteDepth) {
    StringBuilder sql = new StringBuilder("WITH c0 AS (SELECT k FROM t)");
    for (int depth = 0; depth < cteDepth; depth++) {
      sql.append(
          ", c%d AS (SELECT k FROM c%d UNION SELECT k FROM c%d)"
              .formatted(depth + 1, depth, depth));
    }
    return sql + " SELECT count(b.k) FROM t a LEFT JOIN c%d b ON a.k = 1 / b.k".formatted(cteDepth);
  }
}
