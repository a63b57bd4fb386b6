package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each limit of a role, on a cluster of three coordinators. Each test has its own user. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class RoleLimitTest {
  private static final String ENDLESS_JOIN =
      "SELECT max(md5(a.note || b.note)) FROM notes a, notes b";
  private static final String LARGE_JOIN =
      "SELECT count(*), sum(a.id - b.id) FROM notes a JOIN notes b USING (note)";

  @TempDir private static Path directory;
  private static InProcessCluster cluster;
  private static SqlClient administrator;

  private final List<SqlClient> clients = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    administrator = new SqlClient(cluster.connect());
    administrator.execute(
        "CREATE TABLE notes AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 400000) i");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    administrator.close();
    cluster.close();
  }

  @AfterEach
  void endSessions() throws SQLException {
    for (SqlClient client : clients) {
      client.connection().abort(Runnable::run);
    }
    waitForStates("%");
  }

  @Test
  void onlyASuperuserChangesALimitAndMembersInheritIt() throws SQLException {
    administrator.execute(
        "CREATE ROLE team; ALTER ROLE team SET trivet.weight = 3; ALTER ROLE team SET trivet.max_result_bytes = '1MB'");
    SqlClient client = createUser("ann", "trivet.max_result_bytes = '2kB'");
    administrator.execute("GRANT team TO ann");
    for (String sql :
        List.of(
            "SET trivet.weight = 9",
            "RESET trivet.max_result_bytes",
            "SELECT set_config('trivet.weight', '9', false)",
            "ALTER ROLE ann SET trivet.weight = 9",
            "ALTER ROLE ann RESET trivet.max_result_bytes")) {
      client.assertError(sql, "42501", "superuser");
    }
    SqlClient.assertFailure(
        () ->
            DriverManager.getConnection(
                cluster.getJdbcUrl() + "&user=ann&password=secret&options=-c%20trivet.weight=9"),
        "42501");
    administrator.assertError("ALTER ROLE ann SET trivet.weight = 0", "22023", "1 to 1000");

    client.execute("ALTER ROLE ann RESET ALL; RESET ALL; SET ROLE team");
    client.assertRows(
        "SELECT current_setting('trivet.weight'), current_setting('trivet.max_result_bytes')",
        "3|2048");
    connectAs("ann", 2).assertRows("SHOW trivet.max_result_bytes", "2048");
  }

  @Test
  void limitsTheResultButNotAStoredOne() throws SQLException {
    SqlClient client = createUser("reader", "trivet.max_result_bytes = '100kB'");
    String repeated = "SELECT note FROM notes WHERE id <= 10000";
    assertThat(administrator.selectRows(repeated))
        .hasSameSizeAs(administrator.selectRows(repeated));
    for (String sql :
        List.of(
            repeated,
            "TABLE notes",
            "SELECT note FROM notes ORDER BY 1",
            "SELECT md5(i::text) FROM generate_series(1, 10000) i")) {
      client.assertError(sql, "53400", "trivet.max_result_bytes = 102400");
    }
    assertThat(client.selectRows("SELECT note FROM notes ORDER BY 1 LIMIT 1000")).hasSize(1000);
    client.execute("CREATE TEMPORARY TABLE copied AS " + repeated);

    administrator.execute("ALTER USER reader RESET trivet.max_result_bytes");
    assertThat(client.selectRows("TABLE copied")).hasSize(10_000);
  }

  /** Bug 2184. */
  @Test
  void resultLimitExemptsTheIterationsOfARecursion() throws SQLException {
    SqlClient client = createUser("recurser", "trivet.max_result_bytes = '100kB'");
    String chain =
        "WITH RECURSIVE chain AS (SELECT md5(i::text) AS code, 1 AS depth FROM generate_series(1, 10000) i "
            + "UNION ALL SELECT code, depth + 1 FROM chain WHERE depth < 2) ";
    client.assertRows(chain + "SELECT count(DISTINCT code), count(*) FROM chain", "10000|20000");
    client.execute("CREATE TEMPORARY TABLE copied AS " + chain + "TABLE chain");
    client.assertError(chain + "TABLE chain", "53400", "trivet.max_result_bytes = 102400");
  }

  @Test
  void theMemoryLimitCausesASpillWhichTheDiskLimitRefuses() throws SQLException {
    SqlClient client = createUser("joiner", "trivet.max_memory_bytes = '4MB'");
    client.assertRows(LARGE_JOIN, "400000|0");
    client.assertRows("SELECT sum(spilled_bytes) > 0 FROM system.query_operators", "t");

    administrator.execute("ALTER USER joiner SET trivet.max_temporary_bytes = '1MB'");
    client.assertError(
        LARGE_JOIN + " WHERE a.id > 1", "53400", "trivet.max_temporary_bytes = 1048576");
    administrator.assertRows(LARGE_JOIN + " WHERE a.id > 1", "399999|0");
  }

  @Test
  void limitsRunningQueriesAcrossCoordinatorsAndLeavesTheQueueToOthers() throws SQLException {
    var _ = startQuery(createUser("heavy", "trivet.max_running_queries = 1"), ENDLESS_JOIN);
    waitForStates("heavy", "running|1");
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    for (int id = 1; id <= 200; id++) {
      answers.add(startQuery(connectAs("heavy", 2), "SELECT id FROM notes WHERE id = " + id));
    }
    waitForStates("heavy", "queued|200", "running|1");

    connectAs("heavy", 2).assertError("SELECT max(note) FROM notes", "53000", "queue is full");
    administrator.execute("CREATE USER light READ ONLY PASSWORD 'secret'");
    connectAs("light", 2).assertRows("SELECT id FROM notes WHERE id = 777", "777");

    administrator.execute(
        "SELECT pg_cancel_backend(pid) FROM system.queries WHERE user_name = 'heavy' AND state = 'running'");
    for (int id = 1; id <= 200; id++) {
      assertThat(Futures.await(answers.get(id - 1))).containsExactly(Integer.toString(id));
    }
  }

  private SqlClient createUser(String name, String assignment) throws SQLException {
    administrator.execute(
        "CREATE USER %1$s READ ONLY PASSWORD 'secret'; ALTER USER %1$s SET %2$s"
            .formatted(name, assignment));
    return connectAs(name, 1);
  }

  private SqlClient connectAs(String name, int coordinatorIndex) throws SQLException {
    clients.add(SqlClient.connectAs(cluster, coordinatorIndex, name, "secret"));
    return clients.getLast();
  }

  private static CompletableFuture<List<String>> startQuery(SqlClient client, String sql) {
    return CompletableFuture.supplyAsync(() -> client.selectRows(sql), Thread::startVirtualThread);
  }

  private static void waitForStates(String userPattern, String... expectedCounts) {
    String sql =
        "SELECT state, count(*) FROM system.queries WHERE user_name LIKE '%s' AND state IN ('queued', 'running') AND pid <> pg_backend_pid() GROUP BY 1 ORDER BY 1"
            .formatted(userPattern);
    InProcessCluster.waitUntil(
        "the states are " + List.of(expectedCounts),
        () -> administrator.selectRows(sql).equals(List.of(expectedCounts)));
  }
}
