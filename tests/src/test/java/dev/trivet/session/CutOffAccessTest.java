package dev.trivet.session;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutOffAccessTest {
  @Test
  void coordinatorThatMissedARevocationServesNoCursor(@TempDir Path directory) throws SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1).withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, options.withCoordinatorCount(3))) {
      String leaderId = cluster.waitForLeader();
      String followerId = leaderId.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
      try (SqlClient administrator = new SqlClient(cluster.connect(leaderId))) {
        administrator.execute("CREATE USER reader PASSWORD 'secret'");
        int port = cluster.getCoordinator(followerId).getStatus().sqlPort();
        String url = "jdbc:postgresql://127.0.0.1:" + port + "/trivet";
        try (SqlClient reader =
            new SqlClient(DriverManager.getConnection(url, "reader", "secret"))) {
          reader.execute("DECLARE held CURSOR WITH HOLD FOR VALUES (1), (2)");
          reader.assertRows("FETCH held", "1");
          cluster.partitionNodes(Set.of(followerId));
          InProcessCluster.waitUntil(
              "another coordinator leads", () -> !cluster.waitForLeader().equals(followerId));
          administrator.execute("DROP USER reader");
          reader.assertError("FETCH held", "57P03");
        }
      }
    }
  }
}
