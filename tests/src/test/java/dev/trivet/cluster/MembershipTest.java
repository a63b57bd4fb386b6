package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest extends ClusterFixture {
  private final BlockingQueue<WorkerStatus> failures = new LinkedBlockingQueue<>();
  private Membership membership;

  @BeforeEach
  void subscribeToFailures() {
    startCluster(1, 2);
    membership = cluster.getCoordinator("coordinator-0").getMembership();
    var _ = membership.addFailureListener(failures::add);
  }

  @Test
  void workerThatRestartsOnTheSamePortDoesNotPassForItsPredecessor() {
    WorkerStatus before = getStatus();
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.waitUntilReady();
    assertThat(failures)
        .extracting(WorkerStatus::incarnation)
        .containsExactly(before.incarnation());
    assertThat(getStatus().address()).isEqualTo(before.address());
    assertThat(getStatus().incarnation()).isNotEqualTo(before.incarnation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutInOneDirectionIsDetectedAndHeals(boolean outbound) throws InterruptedException {
    Set<String> cut = Set.of("coordinator-0");
    cluster.setNetworkFault(
        "worker-0",
        new NetworkFault(outbound ? cut : Set.of(), outbound ? Set.of() : cut, false, 0));
    assertThat(failures.take().getNodeId()).isEqualTo("worker-0");
    assertThat(getStatus().isUp()).isFalse();
    cluster.healNetwork();
    cluster.waitUntilReady();
    assertThat(failures).isEmpty();
  }

  @Test
  void downWorkerIsListedAfterItsCoordinatorRestarts() throws SQLException {
    cluster.killNode("worker-1");
    cluster.killNode("coordinator-0");
    cluster.startNode("coordinator-0");
    cluster.waitForLeader();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(
          "SELECT node_id FROM system.worker_usage ORDER BY 1", "worker-0", "worker-1");
      client.assertRows("SELECT state FROM system.nodes WHERE node_id = 'worker-1'", "down");
    }
  }

  private WorkerStatus getStatus() {
    return membership.findWorker("worker-0").orElseThrow();
  }
}
