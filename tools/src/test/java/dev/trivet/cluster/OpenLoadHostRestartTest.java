package dev.trivet.cluster;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.NodeRates;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeState;
import dev.trivet.worker.Worker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The expected failure of a transaction that stays open while two hosts restart in turn. */
class OpenLoadHostRestartTest extends LoadFixture {
  /** Placement compares host names, so another name of the loopback address is another host. */
  private static final String FIRST_HOST = "localhost";

  private static final List<String> FIRST_HOST_IDS = List.of("worker-0", "worker-1");
  private static final List<String> SECOND_HOST_IDS = List.of("worker-2", "worker-3");

  private final List<Worker> firstHostWorkers = new ArrayList<>();

  @AfterEach
  void closeFirstHostWorkers() {
    firstHostWorkers.forEach(Worker::close);
  }

  @Test
  void loadWrittenWhileOneHostWasDownCommitsWhileTheOtherIsDown() {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(4));
    tableId = createTable(COORDINATOR, "t");
    FIRST_HOST_IDS.forEach(cluster::killNode);
    waitUntilDown(FIRST_HOST_IDS);
    startFirstHost();
    InProcessCluster.waitUntil(
        "the placement has two hosts",
        () ->
            cluster
                .getCoordinator(COORDINATOR)
                .getCatalog()
                .getLocalState()
                .placement()
                .nodes()
                .stream()
                .anyMatch(node -> node.host().equals(FIRST_HOST)));
    firstHostWorkers.forEach(worker -> worker.getNode().crash());
    firstHostWorkers.clear();
    waitUntilDown(FIRST_HOST_IDS);

    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      startFirstHost();
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);

      assertBugShows(253, "could not store two copies.*workers are down", transaction::commit);
    }
  }

  /** Returns when the host's workers are ready. */
  private void startFirstHost() {
    for (String nodeId : FIRST_HOST_IDS) {
      NodeConfig original = cluster.getConfig(nodeId);
      NodeConfig config =
          new NodeConfig(
              new NodeAddress(nodeId, FIRST_HOST, original.address().port()),
              NodeConfig.LOOPBACK,
              original.dataDirectories(),
              original.secretFile(),
              original.coordinators(),
              original.memoryBytes(),
              original.laneCount(),
              original.throttles(),
              true,
              original.timing(),
              null,
              null);
      firstHostWorkers.add(
          Worker.start(config, new NodeRates(List.of(1e9), 1e9, config.laneCount())));
      InProcessCluster.waitUntil(
          nodeId + " is ready",
          () ->
              getMembership()
                  .findWorker(nodeId)
                  .filter(status -> status.state() == NodeState.READY)
                  .isPresent());
    }
  }

  private void waitUntilDown(List<String> nodeIds) {
    InProcessCluster.waitUntil(
        nodeIds + " are down", () -> nodeIds.stream().noneMatch(getMembership()::isUp));
  }

  private Membership getMembership() {
    return cluster.getCoordinator(COORDINATOR).getMembership();
  }
}
