package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReconnectedWorkerTest extends LoadFixture {
  private static final String WORKER_ID = "worker-0";

  @Test
  void workerThatMissedALoadIsNotReadyBeforeTheLeadersNextRound() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    cluster.partitionNodes(Set.of(WORKER_ID));
    InProcessCluster.waitUntil("the worker is down", () -> !membership.isUp(WORKER_ID));
    commitLoad(0);
    CompletableFuture<Void> roundPermission = new CompletableFuture<>();
    cluster
        .getNode(WORKER_ID)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof BeginRound) {
                Futures.await(roundPermission);
              }
            });
    try {
      cluster.healNetwork();
      InProcessCluster.waitUntil("the worker is up", () -> membership.isUp(WORKER_ID));
      assertThat(membership.findWorker(WORKER_ID).orElseThrow().state())
          .isNotEqualTo(NodeState.READY);
    } finally {
      roundPermission.complete(null);
    }
    cluster.waitUntilReady();
    assertLoads(0);
  }
}
