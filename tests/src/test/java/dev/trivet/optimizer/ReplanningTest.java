package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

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
        INSERT INTO owners VALUES (1, 'duplicate');
        CREATE TABLE visits (page text, region int, owner_id int) DISTRIBUTED RANDOMLY;
        CREATE TABLE pages (page text, region int) DISTRIBUTED RANDOMLY;
        INSERT INTO visits SELECT CASE WHEN i % 10 < 5 THEN 'home' WHEN i % 10 > 5 THEN 'p' || i % 1000 END,
          CASE WHEN i % 10 < 5 THEN 0 ELSE i % 2 END, i % 20000 FROM generate_series(1, 5000) i;
        INSERT INTO pages SELECT 'p' || i, i % 2 FROM generate_series(0, 999) i;
        INSERT INTO pages VALUES ('home', 0), ('home', 0), ('home', 1), (NULL, 1)
        """);
  }

  @AfterEach
  void resetSettings() throws SQLException {
    Jdbc.execute(connection, "RESET ALL");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void stopsReplicatingAnUnderestimatedBuildSide() throws SQLException {
    // The equality holds for every group, and is estimated to hold for a tenth.
    String sql =
        """
        SELECT count(*) FROM events JOIN (
          SELECT owner_id FROM owners GROUP BY 1 HAVING min(owner_id) = max(owner_id)) every USING (owner_id)""";
    Jdbc.execute(connection, "SET trivet.query_memory_bytes = 200000");
    assertThat(queryValue(sql)).isEqualTo("400000");
    assertThat(queryValue("EXPLAIN (ANALYZE, FORMAT JSON) " + sql))
        .contains("\"attempt_count\" : 2");
  }

  @Test
  void plansTheRemainderFromACommittedOutput() throws SQLException {
    String sql =
        "SELECT count(*) FROM visits JOIN pages USING (page) JOIN owners USING (owner_id) JOIN events USING (owner_id)";
    String expected = queryValue(sql);
    // Slower links make the predicted times long enough to be worth a revision.
    Jdbc.execute(
        connection,
        """
        SET trivet.strategy = materialize_all; SET trivet.link_rate_factor = 0.001;
        SET trivet.row_count_factors = 'visits events = 0.0001'""");
    assertThat(queryValue(sql)).isEqualTo(expected);
    JsonNode plan =
        JsonMapper.shared().readTree(queryValue("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    assertThat(plan.required("replan_count").asInt()).as("%s", plan).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "v.page = p.page, 10000",
    "v.page = p.page AND v.region = p.region, 7500",
    "upper(v.page) = upper(p.page), 10000",
    "v.page IS NOT DISTINCT FROM p.page, 10000"
  })
  void keepsTheRowsOfAHotKeyOfAnyTypeLocal(String condition, String rowCount) throws SQLException {
    Jdbc.execute(
        connection, "SET trivet.disabled_optimizations = 'replication, eager_aggregation'");
    String sql = "SELECT count(*) FROM visits v LEFT JOIN pages p ON " + condition;
    assertThat(queryValue("EXPLAIN (FORMAT JSON) " + sql)).contains("hot key");
    assertThat(queryValue(sql)).isEqualTo(rowCount);
  }

  @Test
  void groupsAHotStringKeyBeforeAJoinThatCannotReplicate() throws SQLException {
    // A shorter key packs into fewer bits than its count, so grouping would save no bytes.
    Jdbc.execute(
        connection,
        """
    CREATE TABLE clicks AS SELECT repeat('/', 40) || CASE WHEN i % 2 = 0 THEN 'home' ELSE 'p' || i END AS page FROM generate_series(1, 20000) i DISTRIBUTED RANDOMLY;
    CREATE TABLE links AS SELECT DISTINCT page FROM clicks DISTRIBUTED RANDOMLY;
        SET trivet.link_rate_factor = 0.001""");
    String sql = "SELECT count(*) FROM links LEFT JOIN clicks USING (page)";
    assertThat(queryValue("EXPLAIN (FORMAT JSON) " + sql)).contains("Partial aggregate by page");
    assertThat(queryValue(sql)).isEqualTo("20000");
  }

  @Test
  void rejectsARowCountFactorWithoutANumber() {
    assertThatThrownBy(() -> Jdbc.execute(connection, "SET trivet.row_count_factors = 'events'"))
        .hasMessageContaining("expected table names");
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
