package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.NodeState;
import dev.trivet.server.Coordinator;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Coordinators that run, but cannot serve or lead. */
@Tag("external")
class CoordinatorStateTest extends ClusterFixture {
  private static final String COORDINATOR = "coordinator-0";

  @Test
  void newClusterNamesWhatItWaitsForAndStartsOnceTheWorkersAreEmpty() {
    startCluster(1, 2);
    createTable(COORDINATOR, "t");
    cluster.getNodeIds().forEach(cluster::killNode);
    List.of(COORDINATOR, "worker-0").forEach(this::eraseDisks);
    List.of(COORDINATOR, "worker-0").forEach(cluster::startNode);
    cluster.waitForLeader();
    assertThat(tryLogin()).startsWith("57P03").contains("not all workers have registered");

    cluster.startNode("worker-1");
    InProcessCluster.waitUntil(
        "worker-1 is refused", () -> tryLogin().contains("catalog is empty"));
    cluster.killNode("worker-1");
    eraseDisks("worker-1");
    cluster.startNode("worker-1");
    cluster.waitUntilReady();
    assertThat(tryLogin()).isEmpty();
  }

  @Test
  void leaderThatReachesNoWorkerIsReplaced() {
    startCluster(3, 2);
    String leaderId = cluster.waitForLeader();
    List<String> followerIds = getFollowerIds();
    cluster.setNetworkFault(leaderId, NetworkFault.ofPartition(Set.copyOf(cluster.getWorkerIds())));
    InProcessCluster.waitUntil(
        "another coordinator leads", () -> !cluster.waitForLeader().equals(leaderId));
    assertThat(createTable(followerIds.getFirst(), "t")).isPositive();
  }

  @Test
  void drainingCoordinatorIsNotReady() {
    startCluster(1, 2);
    Coordinator coordinator = cluster.getCoordinator(COORDINATOR);
    coordinator.getSessions().drainSessions();
    assertThat(coordinator.getStatus().state()).isEqualTo(NodeState.DRAINING);
  }

  /** Returns the SQLSTATE and message of a failed login, or the empty string. */
  private String tryLogin() {
    try {
      cluster.connect().close();
      return "";
    } catch (SQLException e) {
      return e.getSQLState() + " " + e.getMessage();
    }
  }
}
