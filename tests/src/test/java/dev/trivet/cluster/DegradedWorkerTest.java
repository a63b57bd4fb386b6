package dev.trivet.cluster;

import static dev.trivet.cluster.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.node.NodeState;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.write.StagedRowTransfer.RedirectRows;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/** Throttles slow a worker's real work, from which the detector must reach its verdicts. */
class DegradedWorkerTest extends ClusterFixture {
  private static final String VICTIM = "worker-1";
  private static final long NORMAL_RATE = 4_000_000;
  private static final long SLOW_RATE = 15_000;

  /** Degraded, but fast enough for a statement that cannot avoid the worker. */
  private static final long USABLE_RATE = 300_000;

  private static final int ROW_COUNT = 120_000;
  private static final String ROWS =
      "SELECT i AS id, md5(i::text) AS code, md5((%1$d + 1 - i)::text) AS other_code FROM generate_series(1, %1$d) i"
          .formatted(ROW_COUNT);
  private static final String JOIN =
      "SELECT count(*), sum(a.id + b.id) FROM source a JOIN source b ON a.code = b.other_code";
  private static final String JOIN_RESULT = ROW_COUNT + "|" + ROW_COUNT * (ROW_COUNT + 1L);
  private static final String TOTALS = "SELECT count(*), sum(id), max(code) FROM ";

  private final List<List<String>> attemptWorkerIds = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {"trivet.strategy = materialize_all", "trivet.query_memory_bytes = 1000000"})
  void runningJoinLeavesASlowLinkUntilItRecovers(String setting) throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET " + setting);
      setRate(VICTIM, NodeResource.LINK, SLOW_RATE);
      client.assertRows(JOIN, JOIN_RESULT);
      assertVictimWasLeft();
      client.assertRows(
          "SELECT node_id, state FROM system.nodes WHERE is_degraded", VICTIM + "|ready");

      setRate(VICTIM, NodeResource.LINK, NORMAL_RATE);
      waitUntilDegraded();
      client.assertRows(JOIN, JOIN_RESULT);
      assertThat(attemptWorkerIds.getLast()).contains(VICTIM);
    }
  }

  @Test
  void spillingJoinLeavesASlowDisk() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET trivet.query_memory_bytes = 1000000");
      setRate(VICTIM, NodeResource.DISK, SLOW_RATE);
      client.assertRows(JOIN, JOIN_RESULT);
      assertVictimWasLeft();
    }
  }

  /** The victim then has the only copy of some buckets. The plan may still give it no task. */
  @Test
  void joinReadsFromADegradedWorkerWhosePartnerIsKilled() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      setRate(VICTIM, NodeResource.LINK, USABLE_RATE);
      client.assertRows(JOIN, JOIN_RESULT);
      waitUntilDegraded(VICTIM);
      attemptWorkerIds.clear();
      String partnerId = findPartnerId();
      setRate(partnerId, NodeResource.LINK, 1);
      CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(JOIN));
      waitUntil("the join runs", () -> !attemptWorkerIds.isEmpty());
      cluster.killNode(partnerId);
      assertThat(rows.join()).containsExactly(JOIN_RESULT);
      assertThat(attemptWorkerIds.getFirst()).doesNotContain(VICTIM);
    }
  }

  @Test
  void statementsSucceedIfBothReplicasAreDegraded() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      String partnerId = findPartnerId();
      setRate(VICTIM, NodeResource.LINK, USABLE_RATE);
      setRate(partnerId, NodeResource.LINK, USABLE_RATE);
      client.assertRows(JOIN, JOIN_RESULT);
      waitUntilDegraded(VICTIM, partnerId);
      client.assertRows(JOIN, JOIN_RESULT);
      client.execute("CREATE TABLE copy AS SELECT * FROM source");
      assertThat(listReplicaIds("copy")).doesNotContain(VICTIM, partnerId);
      assertEqualTables(client);
    }
  }

  /** A slow link delays the writer's messages, and a slow disk the seal. */
  @ParameterizedTest
  @EnumSource(names = {"DISK", "LINK"})
  void runningLoadGoesToSubstitutesAndReturnsAfterRecovery(NodeResource resource)
      throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      setRate(VICTIM, resource, SLOW_RATE);
      client.execute("CREATE TABLE copy AS " + ROWS);
      assertEqualTables(client);
      assertThat(listReplicaIds("copy")).doesNotContain(VICTIM);

      setRate(VICTIM, resource, NORMAL_RATE);
      waitUntil(
          "the sections are on their homes",
          () -> {
            assertThat(getMembership().findWorker(VICTIM).orElseThrow().state())
                .isEqualTo(NodeState.READY);
            return client
                .selectRows("SELECT sum(moving_load_count) FROM system.tables")
                .equals(List.of("0"));
          });
      cluster.killNode(findPartnerId());
      assertEqualTables(client);
    }
  }

  @Test
  void rowsOfASlowWriterAreStoredOnceAndSurviveAKill() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      List<String> expected = client.selectRows(TOTALS + "source");
      setRate(VICTIM, NodeResource.LINK, SLOW_RATE);
      client.execute("CREATE TABLE copy AS SELECT code, other_code, id FROM source");
      assertVictimWasLeft();
      cluster.cutPower(List.of(VICTIM, findPartnerId()));
      assertThat(client.selectRows(TOTALS + "copy")).isEqualTo(expected);
    }
  }

  /** The partner dies before the load's writes to the victim end, so the victim has all rows. */
  @Test
  void loadSurvivesTheLossOfAPartnerRightAfterAVerdict() throws SQLException {
    try (SqlClient client = startLoadedCluster();
        SqlClient loader = new SqlClient(cluster.connect())) {
      loader.execute("CREATE TABLE numbers (id int)");
      CopyIn copy = loader.getCopyManager().copyIn("COPY numbers FROM STDIN");
      writeNumbers(copy, 0, 1_000_000);
      waitUntilVictimHasStagedRows();
      String partnerId = findPartnerId();
      setRate(VICTIM, NodeResource.LINK, USABLE_RATE);
      CompletableFuture<List<String>> join = Futures.supplyAsync(() -> client.selectRows(JOIN));
      waitUntilDegraded(VICTIM);
      cluster.killNode(partnerId);
      setRate(VICTIM, NodeResource.LINK, NORMAL_RATE);
      assertThat(copy.endCopy()).isEqualTo(1_000_000);
      assertThat(join.join()).containsExactly(JOIN_RESULT);
      client.assertRows("SELECT count(*), sum(id) FROM numbers", "1000000|499999500000");
      client.assertRows(
          "SELECT table_name, under_replicated_load_count FROM system.tables ORDER BY 1",
          "numbers|0",
          "source|1");
    }
  }

  /** Bug 2211. The victim has the first rows, and the substitutes have the later ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redirectedLoadSurvivesTheLossOfAPartner(boolean killsPartner) throws SQLException {
    try (SqlClient client = startLoadedCluster();
        SqlClient loader = new SqlClient(cluster.connect())) {
      loader.execute("CREATE TABLE numbers (id int)");
      CopyIn copy = loader.getCopyManager().copyIn("COPY numbers FROM STDIN");
      writeNumbers(copy, 0, 1_000_000);
      waitUntilVictimHasStagedRows();
      CompletableFuture<Void> redirection = new CompletableFuture<>();
      cluster
          .getNode(VICTIM)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RedirectRows) {
                  redirection.complete(null);
                }
              });
      setRate(VICTIM, NodeResource.LINK, USABLE_RATE);
      client.assertRows(JOIN, JOIN_RESULT);
      waitUntil("the load's rows are redirected", redirection::isDone);
      writeNumbers(copy, 1_000_000, 2_000_000);
      if (killsPartner) {
        cluster.killNode(findPartnerId());
      }
      writeNumbers(copy, 2_000_000, 3_000_000);
      assertThat(copy.endCopy()).isEqualTo(3_000_000);
      // Each section must be on two of the other workers.
      cluster.killNode(killsPartner ? VICTIM : findPartnerId());
      client.assertRows("SELECT count(*), sum(id) FROM numbers", "3000000|4499998500000");
    }
  }

  /** Bug 2211. The verdict follows the start of the seal, and the partner dies before any copy. */
  @Test
  void abandonedSealCountsIfThePartnerDies() throws Exception {
    try (SqlClient client = startLoadedCluster();
        SqlClient loader = new SqlClient(cluster.connect())) {
      loader.execute("CREATE TABLE numbers (id int)");
      CompletableFuture<Void> sealStart = new CompletableFuture<>();
      CompletableFuture<Void> copyStart = new CompletableFuture<>();
      CompletableFuture<Void> kill = new CompletableFuture<>();
      for (String nodeId : cluster.getWorkerIds()) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof CopySections
                      || (request instanceof SealLoad && nodeId.equals(VICTIM))) {
                    (request instanceof SealLoad ? sealStart : copyStart).complete(null);
                    Futures.await(kill.copy());
                  }
                });
      }
      CopyIn copy = loader.getCopyManager().copyIn("COPY numbers FROM STDIN");
      writeNumbers(copy, 0, 100_000);
      FutureTask<Long> rowCount = new FutureTask<>(copy::endCopy);
      Thread.startVirtualThread(rowCount);
      try {
        waitUntil("the victim seals", sealStart::isDone);
        setRate(VICTIM, NodeResource.LINK, USABLE_RATE);
        client.assertRows(JOIN, JOIN_RESULT);
        waitUntil("a substitute copies", copyStart::isDone);
        cluster.killNode(findPartnerId());
      } finally {
        kill.complete(null);
      }
      assertThat(rowCount.get()).isEqualTo(100_000);
      client.assertRows("SELECT count(*), sum(id) FROM numbers", "100000|4999950000");
    }
  }

  private static void writeNumbers(CopyIn copy, int start, int end) throws SQLException {
    byte[] rows =
        IntStream.range(start, end)
            .mapToObj(id -> id + "\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    copy.writeToCopy(rows, 0, rows.length);
    copy.flushCopy();
  }

  private void waitUntilVictimHasStagedRows() {
    waitUntil(
        "the victim has staged rows",
        () ->
            !Futures.await(
                    cluster
                        .getNode("coordinator-0")
                        .getTransport()
                        .call(VICTIM, new ListInventory()))
                .stagedLoadIds()
                .isEmpty());
  }

  @Test
  void saturationAndAHotKeyDegradeNoWorker() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      List<WorkerStatus> degraded = new CopyOnWriteArrayList<>();
      var _ = getMembership().addDegradationListener(degraded::add);
      client.execute("CREATE TABLE hot AS SELECT 7 AS key, * FROM source");
      Futures.awaitAll(
              IntStream.range(0, 3).mapToObj(_ -> Futures.supplyAsync(this::runHotJoin)).toList())
          .forEach(rows -> assertThat(rows).containsExactly(JOIN_RESULT));
      assertThat(degraded).isEmpty();
    }
  }

  private List<String> runHotJoin() {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      return client.selectRows(JOIN.replace("source a", "hot a"));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private SqlClient startLoadedCluster() throws SQLException {
    cluster =
        InProcessCluster.start(
            directory,
            InProcessOptions.ofWorkers(5)
                .withThrottles(new Throttles(NORMAL_RATE, 0, NORMAL_RATE, true))
                .withMeasuredRates());
    SqlClient client = new SqlClient(cluster.connect());
    client.execute("CREATE TABLE source AS " + ROWS);
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  attemptWorkerIds.add(run.layout().taskNodeIds());
                }
              });
    }
    return client;
  }

  private void setRate(String nodeId, NodeResource resource, long bytesPerSecond) {
    if (resource == NodeResource.LINK) {
      cluster.getNode(nodeId).getTransport().getLink().setRate(bytesPerSecond);
    } else {
      cluster
          .getNode(nodeId)
          .getDisks()
          .forEach(disk -> disk.getThrottle().setRate(bytesPerSecond));
    }
  }

  private void assertVictimWasLeft() {
    assertThat(attemptWorkerIds.getFirst()).contains(VICTIM);
    assertThat(attemptWorkerIds.getLast()).doesNotContain(VICTIM);
  }

  private static void assertEqualTables(SqlClient client) {
    assertThat(client.selectRows(TOTALS + "copy")).isEqualTo(client.selectRows(TOTALS + "source"));
  }

  private void waitUntilDegraded(String... nodeIds) {
    Set<String> expected = Set.of(nodeIds);
    waitUntil(
        "the degraded workers are " + expected,
        () -> getMembership().getDegradedIds().equals(expected));
  }

  private Membership getMembership() {
    return cluster.getCoordinator("coordinator-0").getMembership();
  }

  private String findPartnerId() {
    try (CatalogSnapshot snapshot = openSnapshot("coordinator-0")) {
      return snapshot.getPlacement().homes().stream()
          .filter(homes -> homes.contains(VICTIM))
          .flatMap(List::stream)
          .filter(nodeId -> !nodeId.equals(VICTIM))
          .findFirst()
          .orElseThrow();
    }
  }

  private List<String> listReplicaIds(String tableName) {
    try (CatalogSnapshot snapshot = openSnapshot("coordinator-0")) {
      return snapshot.getTables().stream()
          .filter(table -> table.name().equals(tableName))
          .flatMap(table -> table.loads().stream())
          .map(load -> snapshot.getState().getReplicaMap(load).nodeIds())
          .findFirst()
          .orElseThrow();
    }
  }
}
