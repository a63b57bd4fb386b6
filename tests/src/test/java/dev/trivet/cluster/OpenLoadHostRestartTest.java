package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeState;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.write.WriteSummary;
import dev.trivet.worker.Worker;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction stays open while two hosts restart in turn. */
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

  @BeforeEach
  void startClusterWithoutFirstHost() {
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
  }

  @Test
  void transactionReadsAndChangesItsOwnLoadWhileTheOtherHostIsDown() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "BEGIN; INSERT INTO t SELECT * FROM generate_series(1, 1000); DELETE FROM t WHERE id > 100");
      startFirstHost();
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);

      client.assertRows("SELECT sum(id) FROM t", "5050");
      client.execute("UPDATE t SET id = 2 * id; COMMIT");
      client.assertRows("SELECT sum(id) FROM t", "10100");
    }
  }

  @Test
  void loadWrittenWhileOneHostWasDownCommitsWhileTheOtherIsDown() throws SQLException {
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      startFirstHost();
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);

      transaction.commit();
    }
    assertCommittedRows();
  }

  @Test
  void hostIsReadyOnlyAfterALoadOnTheOtherHostIsSealed() throws SQLException {
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      startFirstHostAndAwaitRound();
      assertThat(FIRST_HOST_IDS).noneMatch(this::isReady);

      load.finish(summary);
      FIRST_HOST_IDS.forEach(this::waitUntilReady);
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);
      transaction.commit();
    }
    assertCommittedRows();
  }

  @Test
  void idleTransactionDelaysNoHost() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("BEGIN; INSERT INTO t VALUES (1)");
      startFirstHost();
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);

      client.execute("INSERT INTO t VALUES (2); COMMIT");
      client.assertRows("SELECT sum(id) FROM t", "3");
    }
  }

  @Test
  void commitFailsAfterTheSealOfAnIdleTransactionHasFailed() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("BEGIN; INSERT INTO t VALUES (1)");
      SECOND_HOST_IDS.forEach(cluster::killNode);
      waitUntilDown(SECOND_HOST_IDS);
      startFirstHost();

      assertThatThrownBy(() -> client.execute("COMMIT")).hasMessageContaining("bucket");
      client.assertRows("SELECT count(*) FROM t", "0");
    }
  }

  @Test
  void hostIsNotReadyWhileTheCoordinatorOfALoadIsSilent() {
    Transport transport = cluster.getNode(COORDINATOR).getTransport();
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      transport.setRequestInterceptor(
          request -> {
            if (request.getClass().getSimpleName().equals("GetActivity")) {
              throw new TrivetException(SqlState.CONNECTION_FAILURE, "injected failure");
            }
          });
      startFirstHostAndAwaitRound();
      assertThat(FIRST_HOST_IDS).noneMatch(this::isReady);

      transport.setRequestInterceptor(_ -> {});
      FIRST_HOST_IDS.forEach(this::waitUntilReady);
    }
  }

  private void startFirstHostAndAwaitRound() {
    FIRST_HOST_IDS.forEach(this::startWorker);
    InProcessCluster.waitUntil(
        "the host is up", () -> FIRST_HOST_IDS.stream().allMatch(getMembership()::isUp));
    // A worker that is no member lacks nothing, so it is ready once a round has judged all.
    waitUntilReady(cluster.addWorker(1));
  }

  private void assertCommittedRows() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows("SELECT sum(id) FROM t", "499500");
    }
  }

  /** Returns when the host's workers are ready. */
  private void startFirstHost() {
    for (String nodeId : FIRST_HOST_IDS) {
      startWorker(nodeId);
      waitUntilReady(nodeId);
    }
  }

  private void startWorker(String nodeId) {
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
  }

  private void waitUntilReady(String nodeId) {
    InProcessCluster.waitUntil(nodeId + " is ready", () -> isReady(nodeId));
  }

  private boolean isReady(String nodeId) {
    return getMembership()
        .findWorker(nodeId)
        .filter(status -> status.state() == NodeState.READY)
        .isPresent();
  }

  private void waitUntilDown(List<String> nodeIds) {
    InProcessCluster.waitUntil(
        nodeIds + " are down", () -> nodeIds.stream().noneMatch(getMembership()::isUp));
  }

  private Membership getMembership() {
    return cluster.getCoordinator(COORDINATOR).getMembership();
  }
}
