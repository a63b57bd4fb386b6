package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * What {@code system.query_history} says of statements with several plans, or with no lasting
 * effect.
 */
class HistoryFiguresTest extends ClusterFixture {
  private static final String HEAVY_VALUE = "max(md5((a.id * 1000 + b.id)::text))";

  @Test
  void statementHasTheCostOfAllItsPlans() throws SQLException {
    startCluster(1, 2);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE t AS SELECT id FROM generate_series(1, 2000) id; SET trivet.result_cache = on");
      client.execute("SELECT %s FROM t a, t b".formatted(HEAVY_VALUE));
      client.execute(
          "CREATE MATERIALIZED VIEW m AS SELECT %s FROM t a, t b".formatted(HEAVY_VALUE));
      // The last plan only reads a state of one row, and the first hashes 4,000,000 values.
      client.assertRows(
          """
          SELECT cpu_seconds > (SELECT cpu_seconds / 20 FROM system.query_history WHERE query LIKE 'SELECT max%')
          FROM system.query_history WHERE query LIKE 'CREATE MAT%'
          """,
          "t");
      assertThat(
              client.selectRows(
                  "SELECT description FROM system.queries JOIN system.query_operators USING (query_id) WHERE query LIKE 'CREATE MAT%'"))
          .anyMatch(description -> description.contains("md5"));
    }
  }

  @Test
  void recursionHasTheCostOfItsIterations() throws SQLException {
    startCluster(1, 2);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 2000) id");
      client.assertRows(
          "WITH RECURSIVE r (n) AS (SELECT 1997 UNION ALL SELECT id FROM r JOIN t ON id = n + 1) SELECT count(*) FROM r",
          "4");
      client.assertRows(
          "SELECT cpu_seconds > 0 FROM system.query_history WHERE query LIKE 'WITH%'", "t");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void writeWithoutEffectHasNoRows(String queryMode) throws SQLException {
    startCluster(1, 2);
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&preferQueryMode=" + queryMode);
        SqlClient client = new SqlClient(connection)) {
      client.execute("CREATE TABLE t (id int)");
      String input = "1\n".repeat(50_000) + "x\n";
      assertThatThrownBy(
              () ->
                  connection
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY t FROM STDIN", new StringReader(input)))
          .hasMessageContaining("invalid input syntax");
      client.assertError(
          "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); SELECT 1 / 0", "22012");
      client.execute("INSERT INTO t VALUES (3); ROLLBACK");
      client.execute("INSERT INTO t VALUES (4); SELECT 1");
      client.assertRows(
          "SELECT state, sqlstate, row_count FROM system.query_history WHERE query ~ '^ *(COPY|INSERT)' ORDER BY start_time",
          "failed|22P02|0",
          "failed|25P02|0",
          "failed|25P02|0",
          "failed|25P02|0",
          "finished|null|1");
    }
  }

  @Test
  void rollbackLeavesTheRowsOfADeliveredCopy() throws SQLException {
    startCluster(1, 2);
    try (SqlClient client =
        new SqlClient(
            DriverManager.getConnection(cluster.getJdbcUrl() + "&preferQueryMode=simple"))) {
      // The driver reads all replies, and then rejects the rows of a COPY outside its CopyManager.
      assertThatThrownBy(
              () ->
                  client.execute(
                      "CREATE TEMP TABLE scratch (a int); COPY (VALUES (1), (2)) TO STDOUT; ROLLBACK"))
          .hasMessageContaining("CopyManager");
      waitForRows(
          client,
          "SELECT state, row_count FROM system.query_history WHERE query ~ '^ *COPY'",
          "finished|2");
    }
  }

  /** With the long text, the entries exceed the memory that a session may keep for them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 19_000})
  void rollbackOfManyWritesShowsInTheHistory(int textLength) throws SQLException {
    startCluster(1, 2);
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&preferQueryMode=simple");
        SqlClient client = new SqlClient(connection)) {
      client.execute("CREATE TABLE t (name text)");
      String inserts = "INSERT INTO t VALUES ('%s');".formatted("a".repeat(textLength)).repeat(500);
      client.assertError("CREATE TABLE u (id int);" + inserts + "SELECT 1 / 0", "22012");
      waitForRows(
          client,
          """
          SELECT count(*) FILTER (WHERE query ~ '^ *(INSERT|CREATE TABLE u)'),
            bool_or(command_tag = 'INSERT'), bool_or(command_tag = 'ROLLBACK'),
            count(*) FILTER (WHERE command_tag = 'CREATE TABLE')
          FROM system.query_history
          """,
          "501|f|f|1");
    }
  }

  @Test
  void commitOfManyWritesShowsInTheHistory() throws SQLException {
    startCluster(1, 2);
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&preferQueryMode=simple");
        SqlClient client = new SqlClient(connection)) {
      client.execute("CREATE TABLE t (name text)");
      client.execute("INSERT INTO t VALUES ('%s');".formatted("a".repeat(19_000)).repeat(500));
      waitForRows(
          client,
          """
          SELECT count(*), count(DISTINCT query_id), sum(row_count)
          FROM system.query_history WHERE command_tag = 'INSERT' AND length(query) > 19000
          """,
          "500|500|500");
      assertThat(cluster.getNode("coordinator-0").getDisks().getFirst().list("history-spool"))
          .isEmpty();
    }
  }

  @Test
  void rollbackRowCountsTheWritesBeyondTheSizeLimit() throws SQLException {
    startCluster(1, 2);
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&preferQueryMode=simple");
        SqlClient client = new SqlClient(connection)) {
      client.execute("ALTER SYSTEM SET trivet.query_history_max_bytes = '2MB'");
      client.execute("CREATE TABLE t (name text)");
      String inserts = "INSERT INTO t VALUES ('%s');".formatted("a".repeat(19_000)).repeat(500);
      client.assertError(inserts + "SELECT 1 / 0", "22012");
      waitForRows(
          client,
          """
          SELECT max(query) FILTER (WHERE command_tag = 'ROLLBACK') = format(
            'ROLLBACK /* implicit, also of %s finished writes */',
            count(*) FILTER (WHERE command_tag = 'INSERT'))
          FROM system.query_history
          """,
          "t");
    }
  }

  /** A read waits only a limited time for the buffered rows. */
  private static void waitForRows(SqlClient client, String query, String expectedRow) {
    InProcessCluster.waitUntil(
        "the history has " + expectedRow,
        () -> client.selectRows(query).equals(List.of(expectedRow)));
  }

  @Test
  void statementThatOutlastsTheDrainHasARow() throws SQLException {
    startCluster(3, 2);
    try (SqlClient client = new SqlClient(cluster.connect("coordinator-0"));
        SqlClient observer = new SqlClient(cluster.connect("coordinator-1"))) {
      CompletableFuture<?> failure =
          CompletableFuture.runAsync(
              () ->
                  client.assertError(
                      "SELECT 'endless', max(md5(i::text)) FROM generate_series(1, 90000000000) i",
                      "57P01"),
              Thread::startVirtualThread);
      String filter = " WHERE query LIKE 'SELECT ''endless%'";
      InProcessCluster.waitUntil(
          "the query runs",
          () -> !observer.selectRows("SELECT FROM system.queries" + filter).isEmpty());
      cluster.getNode("coordinator-0").shutDown();
      Futures.await(failure);
      observer.assertRows(
          "SELECT state, sqlstate FROM system.query_history" + filter, "canceled|57P01");
    }
  }
}
