package dev.trivet.cluster;

import static dev.trivet.cluster.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.CommitRecorder;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Labels running clusters with three racks, each of which has one coordinator. */
class RackTest extends LoadFixture {
  private static final int RACK_COUNT = 3;
  private static final String LOST_RACK = "rack-1";
  private static final String WARNINGS = "SELECT message FROM system.placement_warnings";
  private static final String JOIN =
      "SELECT count(*) FROM t a JOIN t b ON a.id = b.id + 1 WHERE a.id < 1000";

  @Test
  void rollingLabelsChangeThePlacementOnceAndSeparateAllCopies() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(6));
    commitLoad(0);
    long epoch = getPlacement().epoch();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(WARNINGS);
      for (String nodeId : cluster.getWorkerIds()) {
        assertThat(getPlacement().usesRacks()).isFalse();
        restartInRack(nodeId, getRack(nodeId));
        assertThat(client.selectRows(WARNINGS)).anyMatch(text -> text.contains("coordinators"));
      }
      waitUntil(
          "only the coordinator's warning remains", () -> client.selectRows(WARNINGS).size() == 1);
      assertThat(getPlacement().epoch()).isEqualTo(epoch + 1);
      assertCopiesAreInTwoRacks();
      client.assertRows("SELECT rack FROM system.nodes WHERE node_id = 'worker-4'", "rack-1");

      restartInRack("worker-0", null);
      assertThat(getPlacement().epoch()).isEqualTo(epoch + 1);
      assertThat(client.selectRows(WARNINGS)).anyMatch(text -> text.startsWith("1 of 6 workers"));

      String addedId = cluster.addWorker(1);
      cluster.waitUntilReady();
      String addition = "CALL trivet.add_workers('" + addedId + "')";
      client.assertError(addition, "55000", "has no rack");
      restartInRack(addedId, getRack(addedId));
      client.execute(addition);
      new ResizeClient(cluster.getUrl()).awaitBalance();
      assertCopiesAreInTwoRacks();
    }
    assertLoads(0);
  }

  @Test
  void lossOfARackWithACoordinatorFailsNoStatement() throws SQLException {
    startLabeledCluster(
        InProcessOptions.ofWorkers(6)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES));
    AtomicBoolean isDone = new AtomicBoolean();
    try (SqlClient client = new SqlClient(cluster.connect(COORDINATOR));
        Transaction sealed = beginTransaction(COORDINATOR);
        Transaction unsealed = beginTransaction(COORDINATOR)) {
      CompletableFuture<Void> queries =
          CompletableFuture.runAsync(
              () -> {
                do {
                  client.assertRows(JOIN, "999");
                } while (!isDone.get());
              },
              Thread::startVirtualThread);
      stageLoad(COORDINATOR, sealed, 1, null);
      Load load = unsealed.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 2);

      listLostNodes().forEach(cluster::killNode);

      load.finish(summary);
      unsealed.commit();
      sealed.commit();
      IntStream.range(3, 20).forEach(this::commitLoad);
      waitUntil("the rack has substitutes", () -> getPlacement().replacedNodeIds().size() == 2);
      waitUntil("loads are merged", () -> getState().getLiveLoads().size() < 20);
      isDone.set(true);
      queries.join();
    }
    assertCopiesAreInTwoRacks();
    assertLoads(IntStream.range(0, 20).toArray());
  }

  @Test
  void coordinatorsRestartWithoutARackThatHasNoSubstitutes() {
    startLabeledCluster(InProcessOptions.ofWorkers(6));
    listLostNodes().forEach(cluster::killNode);
    cluster.killNode(COORDINATOR);
    restartNode(COORDINATOR);
    assertThat(getPlacement().replacedNodeIds()).isEmpty();
    commitLoad(1);
    assertLoads(0, 1);
  }

  @Test
  void queryOutlastsARackWhoseWorkersExitInSuccessiveRuns() throws SQLException {
    startLabeledCluster(InProcessOptions.ofWorkers(9));
    Set<Long> failedAttemptIds = ConcurrentHashMap.newKeySet();
    for (String nodeId : listLostNodes()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .register(
              RunFragment.class,
              request -> {
                if (failedAttemptIds.add(request.attemptId())) {
                  Thread.startVirtualThread(() -> cluster.killNode(nodeId));
                }
                return Futures.await(new CompletableFuture<>());
              });
    }
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(JOIN, "999");
    }
    assertThat(listLostNodes()).hasSize(3).noneMatch(cluster::isRunning);
  }

  @Test
  void workersOfOneRackDoNotSufficeToRecordACommit() {
    startLabeledCluster(InProcessOptions.ofWorkers(6));
    assertThat(recordHistory(Set.of("worker-0", "worker-3"))).isFalse();
    assertThat(recordHistory(Set.of("worker-0", "worker-4"))).isTrue();
  }

  /** Successors in the other rack would wait for neither of the two remaining workers. */
  @Test
  void workerThatHadSubstitutesRestoresNoLease() {
    startClusterWithTable(
        InProcessOptions.ofWorkers(4)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES));
    IntStream.range(0, 4).forEach(index -> restartInRack("worker-" + index, "rack-" + index / 2));
    waitUntil("the placement has racks", () -> getPlacement().usesRacks());
    cluster.killNode("worker-0");
    waitUntil("worker-0 is replaced", () -> getPlacement().replacedNodeIds().contains("worker-0"));
    List.of(getFollowerIds().getLast(), "worker-2", "worker-3").forEach(cluster::killNode);

    restartNode("worker-0");

    assertFails(SqlState.CANNOT_CONNECT_NOW, "no lease", () -> createTable(COORDINATOR, "u"));
    restartNode("worker-2");
    createTable(COORDINATOR, "u");
    waitUntil("worker-0 is used", () -> !getPlacement().replacedNodeIds().contains("worker-0"));
  }

  @Override
  void startCluster(InProcessOptions options) {
    cluster = InProcessCluster.start(directory, options);
  }

  private void startLabeledCluster(InProcessOptions options) {
    startClusterWithTable(options);
    cluster.getWorkerIds().forEach(nodeId -> restartInRack(nodeId, getRack(nodeId)));
    waitUntil("the placement has racks", () -> getPlacement().usesRacks());
    commitLoad(0);
  }

  private boolean recordHistory(Set<String> workerIds) {
    CatalogState state = getState();
    return new CommitRecorder(cluster.getNode(COORDINATOR).getTransport(), workerIds::contains)
        .recordOnAnyWorkers(state, new RecordHistory(state.history()));
  }

  private void restartInRack(String nodeId, String rack) {
    cluster.killNode(nodeId);
    cluster.setRack(nodeId, rack);
    restartNode(nodeId);
  }

  private void assertCopiesAreInTwoRacks() {
    waitForExactlyTwoCopies();
    CatalogState state = getState();
    assertThat(
            state.getLiveLoads().values().stream()
                .flatMap(
                    load ->
                        load.buckets().stream().mapToObj(state.getReplicaMap(load)::getReplicas)))
        .isNotEmpty()
        .noneMatch(ids -> getRack(ids.getFirst()).equals(getRack(ids.getLast())));
  }

  private List<String> listLostNodes() {
    return cluster.getNodeIds().stream().filter(id -> getRack(id).equals(LOST_RACK)).toList();
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }

  private Placement getPlacement() {
    return getState().placement();
  }

  private static String getRack(String nodeId) {
    return "rack-" + Integer.parseInt(nodeId.replaceAll("\\D", "")) % RACK_COUNT;
  }
}
