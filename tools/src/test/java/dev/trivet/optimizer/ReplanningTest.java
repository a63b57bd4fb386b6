package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs plans whose assumptions are wrong, and expects the right answer from a second attempt. */
class ReplanningTest {
  private static InProcessCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void loadTables(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3));
    connection = cluster.connect();
    Jdbc.execute(
        connection,
        """
        CREATE TABLE events (id int NOT NULL, owner_id int) DISTRIBUTED RANDOMLY;
        CREATE TABLE owners (owner_id int NOT NULL, name text) DISTRIBUTED RANDOMLY;
        INSERT INTO events SELECT i, i % 20000 FROM generate_series(1, 400000) i;
        INSERT INTO owners SELECT i, repeat('x', 200) || i FROM generate_series(0, 19999) i;
        INSERT INTO owners VALUES (1, 'duplicate')
        """);
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void stopsReplicatingAnUnderestimatedBuildSide() throws SQLException {
    // The equality holds for every group, and is estimated to hold for one.
    String sql =
        """
        SELECT count(*) FROM events JOIN (
          SELECT owner_id FROM owners GROUP BY 1 HAVING min(owner_id) = max(owner_id)) every USING (owner_id)""";
    Jdbc.execute(connection, "SET trivet.query_memory_bytes = 200000");
    assertThat(queryValue(sql)).isEqualTo("400000");
    assertThat(queryValue("EXPLAIN (ANALYZE, FORMAT JSON) " + sql))
        .contains("\"attempt_count\" : 2");
    Jdbc.execute(connection, "RESET trivet.query_memory_bytes");
  }

  @Test
  void runsATopNJoinAsWrittenIfALookupKeyIsNotUnique() throws SQLException {
    String sql = "SELECT name FROM events JOIN owners USING (owner_id) ORDER BY id, name LIMIT 1";
    assertThat(queryValue("EXPLAIN (FORMAT JSON) " + sql)).contains("(single)");
    assertThat(queryValue(sql)).isEqualTo("duplicate");
    assertThat(queryValue("EXPLAIN (ANALYZE, FORMAT JSON) " + sql)).doesNotContain("(single)");
  }

  private static String queryValue(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
