package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class SessionTest extends SqlClientTestBase {
  @Test
  void setsShowsAndResetsSettings() throws SQLException {
    client.assertRows("SHOW statement_timeout", "30min");
    client.execute("SET statement_timeout = 120000; SET trivet.strategy = left_deep");
    client.execute("BEGIN; SET trivet.strategy = right_deep; ROLLBACK");
    client.execute("BEGIN; SET LOCAL statement_timeout = '1h'; COMMIT");
    client.assertRows("SHOW statement_timeout", "2min");
    client.assertRows("SELECT current_setting('trivet.strategy')", "left_deep");
    client.execute("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *");
    client.execute("DISCARD ALL");
    client.assertRows("SHOW trivet.strategy", "balanced");
    client.assertError("SET trivet.strategy = fast", "22023", "balanced");
    client.assertError("SET statement_timeout = '3 weeks'", "22023", "min");
    client.assertError("SET no_such_setting = 1", "42704");
    client.assertError("SET server_version = '9'", "55P02");
  }

  @Test
  void appliesStartupOptionsAndTimeZone() throws SQLException {
    try (SqlClient other = connectWith("&options=-c%20trivet.runtime_filters=off")) {
      other.assertRows("SHOW trivet.runtime_filters", "off");
      other.execute("SET TIME ZONE 'asia/tokyo'");
      other.assertRows("SELECT '2024-01-01 00:00Z'::timestamptz", "2024-01-01 09:00:00+09");
      assertThat(other.connection().unwrap(PGConnection.class).getParameterStatus("TimeZone"))
          .isEqualTo("Asia/Tokyo");
    }
  }

  @Test
  void refusesRangeFramesThatDependOnTheTimeZone() throws SQLException {
    UnaryOperator<String> query =
        offset ->
            "SELECT count(*) OVER (ORDER BY t RANGE INTERVAL '"
                + offset
                + "' PRECEDING) FROM (VALUES"
                + " ('2024-03-30 12:00'::timestamptz), ('2024-03-31 12:30')) AS v (t) ORDER BY t";
    try (SqlClient other = connectWith("")) {
      other.execute("SET TIME ZONE 'Europe/Berlin'");
      other.assertError(query.apply("1 day"), "0A000", "outside time zone UTC");
      other.assertRows(query.apply("24 hours"), "1", "2");
      other.execute("SET TIME ZONE 'UTC'");
      other.assertRows(query.apply("1 day"), "1", "1");
    }
  }

  @Test
  void endsStatementAtItsTimeout() throws SQLException {
    client.assertError(
        "SET statement_timeout = 200; " + ENDLESS_QUERY, "57014", "due to statement timeout");
    client.assertRows("SHOW statement_timeout", "30min");
  }

  @Test
  void cancelsStatementOnRequestAndOnDisconnect() throws SQLException {
    try (SqlClient other = connectWith("")) {
      PGConnection connection = other.connection().unwrap(PGConnection.class);
      CompletableFuture<?> failure = startEndlessQuery(other, "57014");
      connection.cancelQuery();
      Futures.await(failure);
      other.assertRows("SELECT 1", "1");

      failure = startEndlessQuery(other, "08006");
      other.connection().abort(Runnable::run);
      Futures.await(failure);
      waitForQueries(
          connection.getBackendPID(),
          "error",
          "canceling statement due to user request",
          "canceling statement due to client disconnect");
    }
  }

  @Test
  void fetchesFromCursors() throws SQLException {
    client.assertError("DECLARE c CURSOR FOR SELECT 1", "25P01");
    client.execute(
        """
        BEGIN; DECLARE c CURSOR FOR VALUES (1), (2), (3), (4) ORDER BY 1;
        DECLARE held CURSOR WITH HOLD FOR SELECT 'kept'\
        """);
    client.assertRows("FETCH 2 FROM c", "1", "2");
    client.execute("MOVE 1 FROM c");
    client.assertRows("FETCH ALL FROM c", "4");
    client.execute("COMMIT");
    client.assertError("FETCH c", "34000");
    client.assertRows("FETCH held", "kept");
  }

  @Test
  void preparesAndExecutesByName() throws SQLException {
    client.execute("PREPARE doubled (int) AS SELECT $1 * 2");
    client.assertRows("EXECUTE doubled (21)", "42");
    client.assertError("EXECUTE doubled", "42601");
    client.execute("DEALLOCATE doubled");
    client.assertError("EXECUTE doubled (1)", "26000");
  }

  @Test
  void refusesComputedColumnWithIntervalQualifier() throws SQLException {
    client.assertError("CREATE TABLE periods AS SELECT INTERVAL '1' YEAR", "0A000", "'1 day'");
    client.execute("CREATE TABLE periods AS SELECT INTERVAL '1' YEAR * 2 AS period");
    client.assertError("CREATE TABLE days AS SELECT period::interval day FROM periods", "0A000");
  }

  @Test
  void explainsAsOneJsonRowAndListsNodes() throws SQLException {
    client.execute("CREATE TABLE explained AS SELECT 1 AS id");
    assertThat(client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) SELECT * FROM explained"))
        .singleElement()
        .asString()
        .contains("\"elapsed_seconds\"");
    client.assertRows("SELECT count(*) FROM system.nodes WHERE role = 'worker'", "3");
    client.assertRows(
        "SELECT count(reserved_memory_bytes) FROM system.worker_usage WHERE cpu_seconds > 0", "3");
  }

  @Test
  void enforcesUserRights() throws SQLException {
    client.execute("CREATE TABLE guarded AS SELECT 1 AS id");
    client.execute("CREATE USER analyst PASSWORD 'first' READ ONLY");
    try (SqlClient analyst = connectWith("&user=analyst&password=first")) {
      analyst.assertRows("SELECT * FROM guarded", "1");
      for (String sql :
          List.of(
              "INSERT INTO guarded VALUES (2)",
              "COPY guarded FROM STDIN",
              "DROP TABLE guarded",
              "TRUNCATE guarded",
              "CREATE TABLE copied AS SELECT 1",
              "CREATE VIEW viewed AS SELECT 1",
              "ALTER USER analyst READ WRITE",
              "ALTER USER trivet PASSWORD 'other'",
              "CREATE USER other PASSWORD 'other'")) {
        analyst.assertError(sql, "42501");
      }
      analyst.assertRows("SELECT DISTINCT user_name FROM system.queries", "analyst");
      analyst.execute("ALTER USER analyst PASSWORD 'second'");
      client.execute("ALTER USER analyst READ WRITE");
      analyst.execute("INSERT INTO guarded VALUES (2)");
      connectWith("&user=analyst&password=second").close();
      client.execute("DROP USER analyst");
      analyst.assertError("SELECT * FROM guarded", "42704");
    }
  }

  private CompletableFuture<?> startEndlessQuery(SqlClient runner, String expectedSqlState)
      throws SQLException {
    int processId = runner.connection().unwrap(PGConnection.class).getBackendPID();
    CompletableFuture<?> failure =
        CompletableFuture.runAsync(
            () -> runner.assertError(ENDLESS_QUERY, expectedSqlState), Thread::startVirtualThread);
    waitForQueries(processId, "nullif(state, 'canceled')", "running");
    return failure;
  }

  /**
   * Waits until the non-NULL values of {@code expression} over a session's endless queries match.
   */
  private void waitForQueries(int processId, String expression, String... expected) {
    String sql =
        """
        SELECT %s FROM system.queries
        WHERE pid = %d AND query LIKE '%%generate_series%%' AND %1$s IS NOT NULL ORDER BY query_id\
        """
            .formatted(expression, processId);
    InProcessCluster.waitUntil(sql, () -> client.selectRows(sql).equals(List.of(expected)));
  }

  @Test
  void readsASettingThatAnEarlierItemAssigns() throws SQLException {
    client.assertRows(
        """
        SELECT current_setting('statement_timeout'), set_config('Statement_Timeout', '60000', true),
          current_setting('statement_timeout') WHERE current_setting('statement_timeout') = '30min'
        """,
        "30min|1min|1min");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"max(%s)", "max(%s) OVER ()", "%s || i FROM (VALUES ('')) t(i) GROUP BY %<s || i"})
  void aggregatesAndKeysPrecedeSetConfig(String item) throws SQLException {
    client.assertRows(
        "SELECT set_config('statement_timeout', '1min', true), "
            + item.formatted("current_setting('statement_timeout')"),
        "1min|30min");
  }

  @Test
  void transactionStaysReadOnlyAfterItsFirstQuery() throws SQLException {
    client.execute(
        "BEGIN READ ONLY; SET TRANSACTION READ WRITE; SELECT 1; SET TRANSACTION READ ONLY");
    client.assertError("SET TRANSACTION READ WRITE", "25001");
  }

  @Test
  void assignsSettingsWithSetConfig() throws SQLException {
    client.assertRows("SELECT set_config('statement_timeout', '60000', false)", "1min");
    client.assertRows("SELECT set_config('statement_timeout', '2min', true)", "2min");
    client.assertRows("SELECT set_config('statement_timeout', '3min', false) WHERE false");
    client.assertRows(
        "SELECT current_setting(name) FROM pg_settings WHERE name = 'statement_timeout'", "1min");
    client.assertError("SELECT set_config('statement_timeout', 'soon', false)", "22023");
    client.assertError("SELECT CASE WHEN false THEN set_config('jit', 'on', false) END", "0A000");
  }

  @ParameterizedTest
  @CsvSource({
    "simple, SET LOCAL trivet.load_label = 'unused', true",
    "extended, SET LOCAL trivet.load_label = 'unused', true",
    "extended, SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, true",
    "simple, SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, false",
    "simple, SET LOCAL statement_timeout = 0; SELECT 1, false",
    "extended, BEGIN; SET LOCAL statement_timeout = 0, false"
  })
  void warnsOfLocalSettingOutsideABlock(String mode, String sql, boolean isExpected)
      throws SQLException {
    try (SqlClient other = connectWith("&preferQueryMode=" + mode);
        Statement statement = other.connection().createStatement()) {
      statement.execute(sql);
      assertThat(Optional.ofNullable(statement.getWarnings()).map(SQLException::getSQLState))
          .isEqualTo(isExpected ? Optional.of("25P01") : Optional.empty());
    }
  }

  @Test
  void reportsThatCreateIndexHasNoEffect() throws SQLException {
    try (Statement statement = client.connection().createStatement()) {
      statement.execute("CREATE TABLE unindexed (id int); CREATE INDEX ON unindexed (id)");
      assertThat(statement.getWarnings().getMessage()).contains("no index was created");
      for (String clauses :
          List.of(
              "CONCURRENTLY IF NOT EXISTS i ON ONLY unindexed USING btree (id)",
              "CONCURRENTLY ON unindexed (id int4_ops DESC NULLS LAST, (id + 1)) INCLUDE (id)",
              "ON unindexed (id) NULLS DISTINCT WITH (fillfactor = 70, deduplicate_items = off)",
              "ON unindexed (id NULLS FIRST) TABLESPACE pg_default WHERE id > 0")) {
        statement.execute("CREATE INDEX " + clauses);
        assertThat(statement.getWarnings().getMessage()).contains("no index was created");
      }
    }
  }
}
