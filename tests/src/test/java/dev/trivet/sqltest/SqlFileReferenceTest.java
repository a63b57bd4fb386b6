package dev.trivet.sqltest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.differential.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Checks that the SQL files expect what PostgreSQL returns. With {@code -DupdateSqlFiles=true} it
 * writes PostgreSQL's output into them.
 */
@Tag("external")
final class SqlFileReferenceTest {
  @Test
  void expectedOutputIsThatOfPostgres() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect()) {
      for (SqlFile file : SqlFile.readAll()) {
        SqlFile.execute(
            connection, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET TIME ZONE 'UTC'");
        PostgresServer.defineAggregates(connection);
        List<SqlFile.Entry> actual = new ArrayList<>();
        for (SqlFile.Entry entry : file.entries()) {
          String sql = entry.getSql().replaceAll("(DISTRIBUTED|SORTED) (BY \\(.*?\\)|\\w+)", "");
          actual.add(new SqlFile.Entry(entry.text(), SqlFile.execute(connection, sql)));
        }
        if (Boolean.getBoolean("updateSqlFiles")) {
          new SqlFile(file.path(), actual).write();
        } else {
          assertThat(file.entries()).as(file.toString()).containsExactlyElementsOf(actual);
        }
      }
    }
  }
}
