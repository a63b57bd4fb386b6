package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Table;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StoredColumns;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The content and the visibility of {@code system.query_history}. Each test has its own users. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class QueryHistoryTest {
  @TempDir private static Path directory;
  private static InProcessCluster cluster;
  private static SqlClient administrator;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(4).withCoordinatorCount(3));
    administrator = new SqlClient(cluster.connect("coordinator-0"));
    // The first batch loads many classes, which can outlast the wait of one read.
    InProcessCluster.waitUntil(
        "the history has a row",
        () -> !administrator.selectRows("TABLE system.query_history").isEmpty());
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    administrator.close();
    cluster.close();
  }

  @Test
  void hasEveryKindOfStatementWithItsOutcome() throws SQLException {
    try (SqlClient client = createUser("ann")) {
      client.execute("SET application_name = 'report'");
      client.execute(
          "BEGIN; CREATE TABLE audited (id int); INSERT INTO audited VALUES (1), (2); COMMIT");
      client.execute("GRANT SELECT ON audited TO PUBLIC");
      client.assertError("SELECT id / 0 FROM audited", "22012");
      client.assertError("SELEC 1", "42601");
      client.execute("DROP TABLE audited");
    }

    administrator.assertRows(
        "SELECT command_tag, state, sqlstate, row_count, query FROM system.query_history WHERE user_name = 'ann' AND application_name = 'report' AND client_address = '127.0.0.1' AND end_time >= start_time ORDER BY start_time",
        "BEGIN|finished|null|0|BEGIN",
        "CREATE TABLE|finished|null|0|CREATE TABLE audited (id int)",
        "INSERT|finished|null|2|INSERT INTO audited VALUES (1), (2)",
        "COMMIT|finished|null|0|COMMIT",
        "GRANT|finished|null|0|GRANT SELECT ON audited TO PUBLIC",
        "null|failed|22012|0|SELECT id / 0 FROM audited",
        "null|failed|42601|0|SELEC 1",
        "DROP TABLE|finished|null|0|DROP TABLE audited");
    String columns =
        String.join(
            ", ",
            administrator.selectRows(
                "SELECT attname FROM pg_attribute WHERE attrelid = 'system.queries'::regclass"));
    assertThat(administrator.selectRows("SELECT " + columns + " FROM system.query_history"))
        .containsAll(
            administrator.selectRows(
                "SELECT " + columns + " FROM system.queries WHERE user_name = 'ann'"));
  }

  @Test
  void hasTheResourcesAndThePlanOfAQueryThatTimedOut() throws SQLException {
    try (SqlClient client = createUser("slow")) {
      client.execute("CREATE TABLE crossed AS SELECT i FROM generate_series(1, 100000) i");
      client.execute("SELECT sum(i) FROM crossed");
      client.execute("SET statement_timeout = '2s'");
      client.assertError("SELECT max(md5((a.i + b.i)::text)) FROM crossed a, crossed b", "57014");
      client.execute("RESET statement_timeout");

      client.assertRows(
          "SELECT state, elapsed_seconds >= 1, plan LIKE '%Scan crossed%' FROM system.query_history WHERE sqlstate = '57014'",
          "canceled|t|t");
      client.assertRows(
          "SELECT cpu_seconds > 0, disk_bytes > 0, planning_seconds > 0 FROM system.query_history WHERE query LIKE 'SELECT sum%'",
          "t|t|t");
    }
  }

  @Test
  void mistypedCallLeavesNoSecret() throws SQLException {
    try (SqlClient client = createUser("carol")) {
      client.assertError("SELECT trivet.backup('s3://b', 'secret_access_key=hunter7')", "42883");
      client.assertError("SELECT trivet.export('s3://b', 'key', 'hunter7')", "42883");
      client.assertError("SELECT backup(\"secret_access_key=hunter7\")", "42703");
      client.assertError("SELECT set_password('carol', 'hunter7')", "42883");
      client.assertError("SELECT 'session_token=hunter7'::int", "22P02");
      client.execute("SELECT 's3://b', 'secret_access_key=hunter7'");
      for (String table : List.of("system.queries", "system.query_history")) {
        assertThat(client.selectRows("SELECT query, error FROM " + table))
            .hasSizeGreaterThanOrEqualTo(6)
            .noneMatch(row -> row.contains("hunter7"));
      }
    }
  }

  @Test
  void hasFailedLoginsAndNoPassword() throws SQLException {
    try (SqlClient client = createUser("bob")) {
      SqlClient.assertFailure(() -> SqlClient.connectAs(cluster, 2, "bob", "hunter1"), "28P01");
      SqlClient.assertFailure(() -> SqlClient.connectAs(cluster, 2, "nobody", "hunter2"), "28P01");
      client.execute("ALTER USER bob /* hunter3 */ PASSWORD $x$hunter3$x$");
      client.assertError("ALTER USER bob SUPERUSER PASSWORD E'hunter4'", "42501");
      client.assertError("ALTER USER bob PASSWORD hunter5", "0A000");
      client.assertError("SET password = 'hunter6'", "42704");

      client.assertRows(
          "SELECT query, sqlstate FROM system.query_history WHERE query LIKE 'ALTER%' ORDER BY start_time",
          "ALTER USER bob PASSWORD '********'|null",
          "ALTER USER bob SUPERUSER PASSWORD '********'|42501",
          "ALTER USER [redacted]|0A000");
      String logins =
          "SELECT user_name, sqlstate, client_address FROM system.query_history WHERE command_tag = 'LOGIN' ORDER BY 1";
      client.assertRows(logins, "bob|28P01|127.0.0.1");
      administrator.assertRows(logins, "bob|28P01|127.0.0.1", "nobody|28P01|127.0.0.1");
    }
    assertThat(administrator.selectRows("TABLE system.query_history").toString())
        .doesNotContain("hunter", "secret");
  }

  @Test
  void showsOnlyTheReadersOwnRows() throws SQLException {
    administrator.execute(
        "CREATE VIEW all_history AS TABLE system.query_history; GRANT SELECT ON all_history TO PUBLIC");
    try (SqlClient predecessor = createUser("eve")) {
      predecessor.execute("SELECT 'confidential'");
    }
    administrator.execute("DROP USER eve");
    String userNames = "SELECT DISTINCT user_name FROM system.query_history";
    try (SqlClient client = createUser("eve")) {
      administrator.execute(
          "ALTER USER eve READ WRITE; GRANT pg_read_all_data, pg_read_all_stats TO eve");
      client.execute("SELECT 1");
      assertThat(administrator.selectRows(userNames)).contains("eve", "trivet");

      client.assertRows(userNames, "eve");
      client.assertRows("SELECT DISTINCT user_name FROM all_history", "eve");
      for (String relation : List.of("system.query_history", "all_history")) {
        // The cast fails, and quotes the text, if it is evaluated for the hidden row.
        String sql =
            "SELECT query FROM %s WHERE (CASE WHEN query LIKE 'SELECT ''c%%' THEN query ELSE '0' END)::int = 1"
                .formatted(relation);
        administrator.assertError(sql, "22P02", "confidential");
        client.assertRows(sql);
        assertThat(client.selectRows("EXPLAIN ANALYZE " + sql).toString())
            .doesNotContain("confidential");
      }
    }
  }

  @Test
  void noStatementChangesOrListsItsTables() {
    for (String sql :
        List.of(
            "DELETE FROM %s",
            "UPDATE %s SET pid = 0",
            "INSERT INTO %s VALUES (1)",
            "TRUNCATE %s",
            "GRANT SELECT ON %s TO PUBLIC")) {
      administrator.assertError(sql.formatted("system.query_history"), "42809");
      administrator.assertError(sql.formatted("system.query_history_1"), "42P01");
    }
    administrator.assertRows(
        "SELECT relname FROM pg_class WHERE relname LIKE 'query_history%'", "query_history");
    for (String table : List.of("system.tables", "system.columns", "system.loads")) {
      administrator.assertRows(
          "SELECT 1 FROM " + table + " WHERE table_name LIKE 'query_history%'");
    }
  }

  @Test
  void batchHasOneSectionAndNoSample() throws SQLException {
    administrator.execute("SELECT 'batched';".repeat(200));
    administrator.assertRows(
        "SELECT count(DISTINCT query_id) FROM system.query_history WHERE query = 'SELECT ''batched'''",
        "200");

    assertThat(
            cluster.getCoordinator("coordinator-0").getCatalog().getLocalState().tables().values())
        .filteredOn(Table::isInternal)
        .isNotEmpty()
        .allSatisfy(
            table -> {
              assertThat(table.loads())
                  .isNotEmpty()
                  .allMatch(
                      load ->
                          load.buckets().size() == 1
                              || !load.columns().equals(StoredColumns.IDENTITY));
              assertThat(table.statistics().decodeSample().rowCount()).isZero();
            });
  }

  private static SqlClient createUser(String name) throws SQLException {
    administrator.execute("CREATE USER " + name + " PASSWORD 'secret'");
    return SqlClient.connectAs(cluster, 1, name, "secret");
  }
}
