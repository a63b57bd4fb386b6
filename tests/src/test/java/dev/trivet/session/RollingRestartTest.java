package dev.trivet.session;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RollingRestartTest {
  @Test
  void failsNoStatementOnTheCoordinatorThatStaysUp(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withCoordinatorCount(3))) {
      String leaderId = cluster.waitForLeader();
      String survivorId =
          cluster.getCoordinatorIds().stream().filter(id -> !id.equals(leaderId)).findAny().get();
      try (SqlClient client = new SqlClient(cluster.connect(survivorId))) {
        client.execute("CREATE TABLE rolling (id int)");
        CompletableFuture<Void> restarts =
            CompletableFuture.runAsync(
                () -> restartOtherNodes(cluster, survivorId), Thread::startVirtualThread);
        try {
          for (int loadCount = 1; !restarts.isDone(); loadCount++) {
            client.execute("INSERT INTO rolling SELECT * FROM generate_series(1, 20)");
            client.assertRows("SELECT count(*) FROM rolling", Integer.toString(20 * loadCount));
          }
        } finally {
          Futures.await(restarts);
        }
      }
    }
  }

  @Test
  void queryIdFromBeforeARestartNamesNoLaterQuery(@TempDir Path directory) throws SQLException {
    String sql = "SELECT max(query_id) FROM system.queries";
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(1))) {
      String queryId;
      try (SqlClient client = new SqlClient(cluster.connect())) {
        client.execute("SELECT 1");
        queryId = client.selectRows(sql).getFirst();
      }
      restartOtherNodes(cluster, "worker-0");
      try (SqlClient client = new SqlClient(cluster.connect())) {
        client.execute("SELECT 1; SELECT 2; SELECT 3");
        client.assertError("CALL trivet.cancel_query(" + queryId + ")", "42704");
      }
    }
  }

  private static void restartOtherNodes(InProcessCluster cluster, String survivorId) {
    for (String nodeId : cluster.getNodeIds()) {
      if (!nodeId.equals(survivorId)) {
        cluster.killNode(nodeId);
        cluster.startNode(nodeId);
        cluster.waitUntilReady();
      }
    }
  }
}
