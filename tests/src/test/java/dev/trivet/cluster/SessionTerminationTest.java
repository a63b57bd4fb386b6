package dev.trivet.cluster;

import static dev.trivet.pgwire.SqlClient.assertFailure;

import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import dev.trivet.session.settings.SettingDefinitions;
import dev.trivet.testcluster.InProcessCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A superuser ends sessions, on a full coordinator and on another one. */
class SessionTerminationTest extends ClusterFixture {
  private static final String SESSIONS = " FROM pg_stat_activity WHERE usename = 'analyst'";

  @Test
  void superuserCancelsAndTerminatesSessions() throws SQLException {
    startCluster(3, 2);
    List<SqlClient> analysts = new ArrayList<>();
    try (SqlClient remote = new SqlClient(cluster.connect("coordinator-1"))) {
      remote.execute("CREATE USER analyst PASSWORD 'secret'");
      while (analysts.size()
          < SettingDefinitions.MAX_SESSION_COUNT - SettingDefinitions.RESERVED_SESSION_COUNT) {
        analysts.add(connectAsAnalyst());
      }
      assertFailure(this::connectAsAnalyst, "53300", "reserved for superusers");
      try (SqlClient local = new SqlClient(cluster.connect("coordinator-0"))) {
        signalQuery(remote, "pg_cancel_backend", analysts.getFirst(), "57014");
        signalQuery(remote, "pg_terminate_backend", analysts.getFirst(), "57P01");
        analysts.getLast().execute("BEGIN; CREATE TABLE uncommitted AS SELECT 1 AS i");

        local.execute("SELECT pg_terminate_backend(pid)" + SESSIONS);
      }

      InProcessCluster.waitUntil(
          "the sessions end", () -> remote.selectRows("SELECT pid" + SESSIONS).isEmpty());
      remote.assertError("TABLE uncommitted", "42P01");
      connectAsAnalyst().close();
    } finally {
      for (SqlClient analyst : analysts) {
        analyst.close();
      }
    }
  }

  private static void signalQuery(
      SqlClient superuser, String function, SqlClient target, String sqlState) {
    CompletableFuture<?> failure =
        CompletableFuture.runAsync(
            () -> target.assertError(SqlClientTestBase.ENDLESS_QUERY, sqlState),
            Thread::startVirtualThread);
    String running =
        SESSIONS + " AND pid IN (SELECT pid FROM system.queries WHERE state = 'running')";
    InProcessCluster.waitUntil(
        "the query runs", () -> !superuser.selectRows("SELECT pid" + running).isEmpty());
    String processId = superuser.selectRows("SELECT pid" + running).getFirst();
    superuser.assertRows("SELECT pid, " + function + "(pid)" + running, processId + "|t");
    Futures.await(failure);
  }

  private SqlClient connectAsAnalyst() throws SQLException {
    return connectAsUser("coordinator-0", "analyst", "secret");
  }
}
