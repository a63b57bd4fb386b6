package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.NodeConfig;
import dev.trivet.storage.table.StoredLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResizeTest extends LoadFixture {
  private static final InProcessOptions SLOW_DISKS =
      InProcessOptions.ofWorkers(3).withThrottles(new NodeConfig.Throttles(400_000, 0, 0, true));

  @Test
  void addedWorkersTakeAnEvenShareAndTheOthersFreeTheSpace() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    long initialBytes = getDataBytes("worker-0");
    try (CatalogSnapshot early = openSnapshot(COORDINATOR)) {
      getClient().addWorkers(List.of(cluster.addWorker(1), cluster.addWorker(2)));
      commitLoad(1);
      waitForBalance();
      assertLoads(early, 0);
    }
    waitForExactlyTwoCopies();
    InProcessCluster.waitUntil(
        "worker-0 has rewritten its file", () -> getDataBytes("worker-0") < 1.2 * initialBytes);
    assertThat(
            queryStrings(
                "SELECT membership || bucket_count FROM system.nodes WHERE role = 'worker'"))
        .hasSize(4)
        .containsOnly("member16");
    cluster.killNode("worker-0");
    assertLoads(0, 1);
  }

  /** A second hard link rules out holes, and a disk has no room for the rest of its file. */
  @Test
  void addedWorkersFreeTheSpaceOfFullOnesWithoutHoles() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    queryStrings(
        "CREATE TABLE u AS SELECT md5(i::text) AS note FROM generate_series(1, 200000) s(i)");
    List<Path> oldFiles = new ArrayList<>();
    for (String nodeId : cluster.getWorkerIds()) {
      for (Path file : listFiles(nodeId, ".*\\.data")) {
        Files.createLink(directory.resolve(nodeId + file.getFileName()), file);
        oldFiles.add(file);
      }
      cluster
          .getNode(nodeId)
          .getDisks()
          .getFirst()
          .setCapacityBytes(getDataBytes(nodeId) * 100 / 97);
    }

    getClient().addWorkers(List.of(cluster.addWorker(1), cluster.addWorker(1)));

    InProcessCluster.waitUntil(
        "the old files are deleted", () -> oldFiles.stream().noneMatch(Files::exists));
    waitForBalance();
    waitForExactlyTwoCopies();
    cluster.killNode("worker-0");
    assertThat(queryStrings("SELECT count(DISTINCT note) FROM u")).containsExactly("200000");
  }

  @Test
  void singleWorkerGainsASecondCopy() {
    startClusterWithTable(InProcessOptions.ofWorkers(1));
    commitLoad(0);
    getClient().addWorkers(List.of(cluster.addWorker(1)));
    waitForBalance();
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void loadThatBeganBeforeARetirementAndASplitCommitsOnMembers() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      getClient().retireWorkers(List.of("worker-0"));
      getClient().splitBuckets();
      cluster.killNode("worker-0");
      transaction.commit();
    }
    cluster.killNode("worker-1");
    assertLoads(0);
    InProcessCluster.waitUntil(
        "worker-0 is forgotten",
        () -> !queryStrings("SELECT node_id FROM system.nodes").contains("worker-0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "worker-0", "worker-1"})
  @Tag("external")
  void retirementIsGradualAndSurvivesAFailure(String victim) {
    startClusterWithTable(SLOW_DISKS.withCoordinatorCount(3));
    getClient().addWorkers(List.of(cluster.addWorker(1)));
    queryStrings(
        "CREATE TABLE u AS SELECT i, md5(i::text) FROM generate_series(1, 20000) s(i) DISTRIBUTED BY (i)");
    commitLoad(0);

    getClient().retireWorkers(List.of("worker-0"));
    InProcessCluster.waitUntil("a part of u has moved", this::isPartlyMoved);
    String victimId = victim.equals("leader") ? cluster.waitForLeader() : victim;
    cluster.killNode(victimId);
    queryStrings("INSERT INTO t SELECT i FROM generate_series(1000, 1999) s(i)");
    assertThat(queryStrings("SELECT count(*) FROM t JOIN u ON id = i")).containsExactly("1999");
    waitForBalance();

    restartNode(victimId);
    waitForBalance();
    waitForExactlyTwoCopies();
    assertThat(listStoredSections()).noneMatch(section -> section.startsWith("worker-0"));
    assertLoads(0, 1);
  }

  @Test
  void joinsStayExactBeforeDuringAndAfterASplit() throws SQLException {
    startCluster(1, 3);
    String rows =
        " AS SELECT i, 'key ' || i AS name FROM generate_series(1, 500) s(i) DISTRIBUTED ";
    queryStrings("CREATE TABLE by_number" + rows + "BY (i)");
    queryStrings("CREATE TABLE by_name" + rows + "BY (name)");
    queryStrings("CREATE TABLE scattered" + rows + "RANDOMLY");
    queryStrings("CREATE TABLE replicated" + rows + "REPLICATED");
    try (Connection late = cluster.connect()) {
      late.setAutoCommit(false);
      Jdbc.execute(late, "CREATE TABLE unsplit" + rows + "BY (i)");
      getClient().splitBuckets();
      queryStrings("CREATE TABLE new_by_name" + rows + "BY (name)");
      waitForBalance();
      assertThat(getScanBucketCount()).isEqualTo(64);

      // Only this transaction sees the table, so it reads both bucket counts in one query.
      String join =
          "SELECT count(*) FROM unsplit JOIN by_number USING (i, name) JOIN scattered USING (i, name)"
              + " JOIN replicated USING (i, name)"
              + " JOIN (SELECT name FROM by_name JOIN new_by_name USING (name)) n USING (name)";
      assertThat(Jdbc.queryStrings(late, join)).containsExactly("500");
      late.commit();
      waitForBalance();
      assertThat(getScanBucketCount()).isEqualTo(64);
      assertThat(queryStrings(join)).containsExactly("500");
    }
    waitForExactlyTwoCopies();
    assertRefusals();
  }

  private void assertRefusals() {
    ResizeClient client = getClient();
    assertFails(
        SqlState.UNDEFINED_OBJECT,
        "no worker \"typo\"",
        () -> client.retireWorkers(List.of("typo")));
    assertFails(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "but 1 would remain",
        () -> client.retireWorkers(List.of("worker-0", "worker-1")));
    for (int bucketCount = 64; bucketCount < 512; bucketCount *= 2) {
      client.splitBuckets();
    }
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, "at most 512", client::splitBuckets);
    queryStrings("CREATE USER analyst PASSWORD 'secret'");
    ResizeClient analyst =
        new ResizeClient(cluster.getUrl().replaceFirst("//.*@", "//analyst:secret@"));
    assertFails(SqlState.INSUFFICIENT_PRIVILEGE, "superuser", analyst::splitBuckets);
    assertThat(queryStrings("CALL trivet.measure_nodes()")).isEqualTo(cluster.getNodeIds());
  }

  private boolean isPartlyMoved() {
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      StoredLoad load = snapshot.findTable("u").orElseThrow().loads().getFirst();
      long remainingCount =
          ReplicaMaps.listReplicas(snapshot.getState().getReplicaMap(load)).stream()
              .filter(nodeIds -> nodeIds.contains("worker-0"))
              .count();
      return remainingCount > 0 && remainingCount < 64;
    }
  }

  private int getScanBucketCount() {
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      return snapshot.getScanPlacement().getBucketCount();
    }
  }

  private long getDataBytes(String nodeId) {
    Disk disk = cluster.getNode(nodeId).getDisks().getFirst();
    return disk.listFileSizes().sum();
  }

  private void waitForBalance() {
    InProcessCluster.waitUntil("the loads are placed", getClient()::isBalanced);
  }

  private ResizeClient getClient() {
    return new ResizeClient(cluster.getUrl());
  }

  private List<String> queryStrings(String sql) {
    return getClient().runStatement(sql, List.of());
  }
}
