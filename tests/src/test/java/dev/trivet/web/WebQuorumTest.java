package dev.trivet.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.catalog.CatalogState;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.cluster.LoginExemptions;
import dev.trivet.coordinator.transaction.CommitRecorder;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.server.Coordinator;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class WebQuorumTest {
  @Test
  void coordinatorWithoutALeaseIsNotReady(@TempDir Path directory) throws SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        SqlClient client = new SqlClient(cluster.connect("coordinator-0"))) {
      WebClient web = new WebClient(cluster, "coordinator-0");
      client.execute("CREATE USER scraper PASSWORD 'secret'");
      cluster.killNode("coordinator-2");
      cluster.killNode("worker-0");
      InProcessCluster.waitUntil(
          "the lease has ended",
          () ->
              String.valueOf(catchThrowable(() -> client.execute("DROP TABLE IF EXISTS t")))
                  .contains("has no lease"));

      assertThat(web.getStatusCode("/ready", "scraper:secret")).isEqualTo(503);
      assertThat(web.getStatusCode("/api/queries", "scraper:secret")).isEqualTo(503);
      assertThat(readSamples(web, "scraper")).containsExactly("trivet_quorum 1.0");

      cluster.startNode("worker-0");
      InProcessCluster.waitUntil(
          "it is ready", () -> web.getStatusCode("/ready", "scraper:secret") == 200);
    }
  }

  /** Bug 3151. The other coordinators grant the lease. */
  @Test
  void coordinatorIsNotReadyWhileOnlyTheOthersReachTheWorkers(@TempDir Path directory) {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options)) {
      String leaderId = cluster.waitForLeader();
      String followerId = leaderId.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
      WebClient web = new WebClient(cluster, followerId);
      cluster.setNetworkFault("worker-0", NetworkFault.ofPartition(Set.of(followerId)));
      InProcessCluster.waitUntil(
          "it is not ready",
          () -> web.sendRequest("GET", "/ready", "any:any").body().equals("not ready\n"));

      cluster.killNode("worker-0");
      InProcessCluster.waitUntil(
          "it is ready for a repair", () -> web.getStatusCode("/ready", "any:any") == 200);
    }
  }

  /** Bug 2872. The check of the lease waits for pings that do not end. */
  @Test
  void readinessIsAnsweredWhileTheLeaseAwaitsSilentNodes(@TempDir Path directory) {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options)) {
      WebClient web = new WebClient(cluster, "coordinator-0");
      cluster.partitionNodes(Set.of("coordinator-2", "worker-0"));
      InProcessCluster.waitUntil(
          "the check has timed out",
          () -> web.sendRequest("GET", "/ready", "any:any").body().contains("no reply within"));
    }
  }

  @Test
  void coordinatorThatMissedARevocationAdmitsOnlyItsScraper(@TempDir Path directory)
      throws SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        SqlClient client = new SqlClient(cluster.connect("coordinator-0"))) {
      WebClient web = new WebClient(cluster, "coordinator-1");
      client.execute(
          "CREATE USER dropped PASSWORD 'secret'; CREATE USER scraper PASSWORD 'secret'");
      cluster.connect("coordinator-1").close();
      assertThat(web.getStatusCode("/api/queries", "dropped:secret")).isEqualTo(200);
      assertThat(web.getStatusCode("/metrics", "scraper:secret")).isEqualTo(200);

      cluster.partitionNodes(Set.of("coordinator-1"));
      InProcessCluster.waitUntil(
          "another coordinator leads", () -> !cluster.waitForLeader().equals("coordinator-1"));
      client.execute("DROP USER dropped");
      assertThat(web.getStatusCode("/api/queries", "dropped:secret")).isEqualTo(503);
      assertThat(web.sendRequest("GET", "/metrics", "scraper:secret").body())
          .contains("trivet_quorum 0.0");
      assertThat(readSamples(web, "dropped")).containsExactly("trivet_quorum 0.0");
      LoginExemptions.allowLogin(cluster, "coordinator-1", "scraper", Long.MAX_VALUE);
      assertThat(readSamples(web, "scraper")).anyMatch(line -> line.startsWith("trivet_sessions"));
      assertThat(readSamples(web, "dropped")).containsExactly("trivet_quorum 0.0");
      assertThat(web.getStatusCode("/metrics", "scraper:wrong")).isEqualTo(401);

      cluster.killNode("coordinator-1");
      cluster.startNode("coordinator-1");
      assertThat(web.getStatusCode("/", "dropped:secret")).isEqualTo(503);
      assertThat(web.getStatusCode("/metrics", "dropped:secret")).isEqualTo(503);

      cluster.healNetwork();
      cluster.waitUntilReady();
      assertThat(web.getStatusCode("/", "dropped:secret")).isEqualTo(401);
    }
  }

  @Test
  void workersConfirmAScraperWithoutAQuorum(@TempDir Path directory) throws SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(3)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        SqlClient client = new SqlClient(cluster.connect("coordinator-0"))) {
      // A follower may lag behind the workers when the others stop.
      String leaderId = cluster.waitForLeader();
      WebClient web = new WebClient(cluster, leaderId);
      client.execute("CREATE USER scraper PASSWORD 'secret'");
      assertThat(readSamples(web, "scraper")).contains("trivet_quorum 1.0");
      cluster.killNode("worker-2");
      Coordinator coordinator = cluster.getCoordinator(leaderId);
      CatalogState oldState = coordinator.getCatalog().getLocalState();
      client.execute("CREATE SCHEMA later");
      coordinator.getCatalog().openSnapshot().close();
      assertThat(
              CommitRecorder.containsRecordedCommits(
                  coordinator.getNode().getTransport(), oldState))
          .isFalse();

      cluster.getCoordinatorIds().stream()
          .filter(id -> !id.equals(leaderId))
          .forEach(cluster::killNode);
      InProcessCluster.waitUntil(
          "the workers' metrics are served",
          () ->
              readSamples(web, "scraper")
                  .containsAll(
                      List.of("trivet_quorum 0.0", "trivet_worker_up{node=\"worker-0\"} 1.0")));

      cluster.killNode("worker-1");
      assertThat(readSamples(web, "scraper")).containsExactly("trivet_quorum 0.0");
    }
  }

  private static List<String> readSamples(WebClient web, String userName) {
    return web.sendRequest("GET", "/metrics", userName + ":secret")
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .toList();
  }
}
