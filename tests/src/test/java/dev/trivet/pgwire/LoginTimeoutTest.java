package dev.trivet.pgwire;

import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.server.Coordinator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginTimeoutTest {
  /** Bug 2872. */
  @Test
  void loginThatAwaitsTheLeaseGetsAnError(@TempDir Path directory) throws SQLException {
    CompletableFuture<Void> lease = new CompletableFuture<>();
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(1))) {
      try (SqlClient client = new SqlClient(cluster.connect())) {
        client.execute("CREATE USER analyst PASSWORD 'secret'");
      }
      Coordinator coordinator = cluster.getCoordinator("coordinator-0");
      ((RaftCatalog) coordinator.getCatalog()).setLeaseChecks(_ -> lease::join);
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

      try (PgServer server =
          new PgServer(address, coordinator.getSessions(), null, Duration.ofSeconds(1))) {
        String url = "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/trivet";
        SqlClient.assertFailure(
            () -> DriverManager.getConnection(url, "analyst", "secret"),
            "57P03",
            "the login has timed out");
      } finally {
        lease.complete(null);
      }
    }
  }
}
