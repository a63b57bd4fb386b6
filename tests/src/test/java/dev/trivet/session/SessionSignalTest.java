package dev.trivet.session;

import static dev.trivet.pgwire.SqlClientTestBase.ENDLESS_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.copy.CopyIn;

/** Cancels and ends sessions from another coordinator. sessions/activity.txt has the privileges. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class SessionSignalTest {
  @TempDir private static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      administrator.execute("CREATE USER superset PASSWORD 'secret'");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /**
   * The statements are those of {@code get_cancel_query_id} and {@code cancel_query} in Superset.
   */
  @Test
  void supersetsStopButtonEndsTheQueryAndItsTransaction() throws SQLException {
    try (SqlClient target = connectTo(0);
        SqlClient stopper = connectTo(1)) {
      target.connection().setAutoCommit(false);
      stopper.connection().setAutoCommit(false);
      target.execute("CREATE TABLE stopped AS SELECT i FROM generate_series(1, 100000) i");
      String processId = target.selectRows("SELECT pg_backend_pid()").getFirst();
      CompletableFuture<?> failure =
          startQuery(
              target, "SELECT max(md5((a.i + b.i)::text)) FROM stopped a, stopped b", "57P01");
      waitUntilRunning(stopper, processId);

      stopper.assertRows(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='%s'"
              .formatted(processId),
          "t");

      Futures.await(failure);
      waitUntilEnded(stopper, processId);
      stopper.assertRows(
          "SELECT state, sqlstate FROM system.query_history WHERE query LIKE 'SELECT max%' AND pid = "
              + processId,
          "canceled|57P01");
      stopper.assertError("TABLE stopped", "42P01");
    }
  }

  @Test
  void cancelKeepsTheSession() throws SQLException {
    try (SqlClient target = connectTo(1);
        SqlClient canceller = connectTo(2);
        java.sql.PreparedStatement cancel =
            canceller.connection().prepareStatement("SELECT pg_cancel_backend(?)")) {
      String processId = target.selectRows("SELECT pg_backend_pid()").getFirst();
      CompletableFuture<?> failure = startQuery(target, ENDLESS_QUERY, "57014");
      waitUntilRunning(canceller, processId);
      canceller.assertRows(
          "SELECT state, query FROM pg_stat_activity WHERE pid = " + processId,
          "active|" + ENDLESS_QUERY);

      cancel.setInt(1, Integer.parseInt(processId));
      assertThat(SqlClient.readRows(cancel.executeQuery())).containsExactly("t");

      Futures.await(failure);
      target.assertRows("SELECT pg_backend_pid()", processId);
    }
  }

  @Test
  void terminatesAnIdleSessionAndOneInsideCopy() throws SQLException {
    try (SqlClient idle = connectTo(0);
        SqlClient copying = connectTo(1);
        SqlClient stopper = connectTo(2)) {
      String idleId = idle.selectRows("SELECT pg_backend_pid()").getFirst();
      String copyingId = copying.selectRows("SELECT pg_backend_pid()").getFirst();
      copying.execute("CREATE TABLE copied (id int)");
      CopyIn copy = copying.getCopyManager().copyIn("COPY copied FROM STDIN");
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      copy.flushCopy();

      stopper.assertRows(
          "SELECT pg_terminate_backend(%s), pg_terminate_backend(%s)".formatted(idleId, copyingId),
          "t|t");

      waitUntilEnded(stopper, idleId);
      waitUntilEnded(stopper, copyingId);
      assertThat(idle.connection().isValid(0)).isFalse();
      stopper.assertRows("SELECT count(*) FROM copied", "0");
      stopper.assertError("SELECT pg_terminate_backend(pg_backend_pid())", "57P01");
    }
  }

  @Test
  void refusesACallThatAPlanCouldEvaluateForOtherRows() throws SQLException {
    try (SqlClient client = connectTo(0)) {
      for (String sql :
          List.of(
              "SELECT 1 FROM pg_stat_activity WHERE pid < 0 AND pg_terminate_backend(pid)",
              "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity",
              "SELECT pg_terminate_backend(1) UNION ALL SELECT true",
              "CREATE VIEW signaling AS SELECT pg_terminate_backend(1)")) {
        client.assertError(sql, "0A000", "pg_terminate_backend", "select list");
      }
    }
  }

  @Test
  void showsNoPassword() throws SQLException {
    try (SqlClient client = connectTo(0);
        SqlClient observer = connectTo(1)) {
      String processId = client.selectRows("SELECT pg_backend_pid()").getFirst();
      client.execute("ALTER USER superset PASSWORD 'secret'");
      observer.assertRows(
          "SELECT query FROM pg_stat_activity WHERE pid = " + processId,
          "ALTER USER superset PASSWORD '********'");
    }
  }

  private static SqlClient connectTo(int coordinatorIndex) throws SQLException {
    return SqlClient.connectAs(cluster, coordinatorIndex, "superset", "secret");
  }

  private static CompletableFuture<?> startQuery(
      SqlClient client, String sql, String expectedSqlState) {
    return CompletableFuture.runAsync(
        () -> client.assertError(sql, expectedSqlState), Thread::startVirtualThread);
  }

  private static void waitUntilRunning(SqlClient observer, String processId) {
    String sql = "SELECT 1 FROM system.queries WHERE state = 'running' AND pid = " + processId;
    InProcessCluster.waitUntil("the query runs", () -> !observer.selectRows(sql).isEmpty());
  }

  private static void waitUntilEnded(SqlClient observer, String processId) {
    String sql = "SELECT 1 FROM pg_stat_activity WHERE pid = " + processId;
    InProcessCluster.waitUntil("the session has ended", () -> observer.selectRows(sql).isEmpty());
  }
}
