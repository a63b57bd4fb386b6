package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.faults.NodeFiles;
import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.raft.RestartGuard;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.admission.Demand;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.NodeState;
import dev.trivet.optimizer.cost.Work;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorFailureTest extends ClusterFixture {
  private String leaderId;
  private String firstFollowerId;
  private String secondFollowerId;

  @BeforeEach
  void startThreeCoordinators() {
    startCluster(3, 2);
    leaderId = cluster.waitForLeader();
    firstFollowerId = getFollowerIds().getFirst();
    secondFollowerId = getFollowerIds().getLast();
  }

  @Test
  void everyCoordinatorSeesAnAcknowledgedCommitAtOnce() {
    List<String> coordinatorIds = cluster.getCoordinatorIds();
    for (int i = 0; i < 12; i++) {
      createTable(coordinatorIds.get(i % 3), "t" + i);
      assertThat(getTableNames(coordinatorIds.get((i + 1) % 3))).contains("t" + i);
    }
  }

  @Test
  void deposedLeaderCatchesUpAfterItsPartOfTheLogIsPurged() {
    createTable(leaderId, "t");
    cluster.partitionNodes(Set.of(leaderId));
    InProcessCluster.waitUntil(
        "another coordinator leads", () -> !cluster.waitForLeader().equals(leaderId));
    // The second snapshot purges the log up to the first.
    for (int i = 0; i < 1100; i++) {
      cluster.getCoordinator(firstFollowerId).getCatalog().commitChanges(List.of());
    }
    createTable(firstFollowerId, "u");
    cluster.healNetwork();
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactlyInAnyOrder("t", "u");
  }

  @Test
  void memoryReservationsSurviveTheLeaderAndItsOwnExpire() {
    enqueueQuery(leaderId, 1, 0.4).awaitAdmission();
    AdmissionService.Ticket running = enqueueQuery(firstFollowerId, 2, 0.6);
    running.awaitAdmission();
    AdmissionService.Ticket small = enqueueQuery(secondFollowerId, 3, 0.3);
    AdmissionService.Ticket large = enqueueQuery(secondFollowerId, 4, 0.6);
    cluster.killNode(leaderId);

    small.awaitAdmission();
    AdmissionService admission = cluster.getCoordinator(cluster.waitForLeader()).getAdmission();
    InProcessCluster.waitUntil("two queries run", () -> admission.getLoad().runningCount() == 2);
    assertThat(admission.getLoad().queuedCount()).isEqualTo(1);
    running.close();
    large.awaitAdmission();

    for (int queryId = 5; queryId < 205; queryId++) {
      enqueueQuery(secondFollowerId, queryId, 1);
    }
    assertFails(
        SqlState.INSUFFICIENT_RESOURCES,
        "the query queue is full (200 queries are waiting)",
        () -> enqueueQuery(secondFollowerId, 205, 1));
  }

  private AdmissionService.Ticket enqueueQuery(
      String coordinatorId, long queryId, double memoryFraction) {
    return cluster
        .getCoordinator(coordinatorId)
        .getAdmission()
        .enqueueQuery(queryId, new Demand(memoryFraction, queryId, Work.NONE, false), _ -> {});
  }

  @Test
  void transactionOnFollowerSurvivesTheLeadersDeath() {
    try (Transaction transaction = beginTransaction(firstFollowerId)) {
      transaction.createTable("t", LAYOUT, ObjectProperties.LEGACY);
      cluster.killNode(leaderId);
      transaction.commit();
    }
    cluster.startNode(leaderId);
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactly("t");
  }

  @Test
  void partitionedLeaderRefusesInsteadOfReadingAnOldSnapshot() {
    assertThat(getTableNames(leaderId)).isEmpty();
    cluster.partitionNodes(Set.of(leaderId));
    assertFails(SqlState.CANNOT_CONNECT_NOW, "has no quorum", () -> openSnapshot(leaderId));
    createTable(firstFollowerId, "t");
    cluster.healNetwork();
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactly("t");
  }

  @Test
  void commitThatMayStillApplyIsReportedAsUnknown() {
    Catalog catalog = cluster.getCoordinator(firstFollowerId).getCatalog();
    // The first encoding of a type can outlast the election timeout, after which nothing is sent.
    catalog.commitChanges(
        List.of(new Change.CreateTable(2, "dropped", LAYOUT), new Change.DropTable(2, false)));
    Set<String> otherIds = Set.of(leaderId, secondFollowerId);
    assertFails(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "may or may not",
        () -> {
          // Here, because loading the classes of the assertion can outlast it too.
          cluster.setNetworkFault(firstFollowerId, new NetworkFault(Set.of(), otherIds, false, 0));
          catalog.commitChanges(List.of(new Change.CreateTable(1, "t", LAYOUT)));
        });
    assertThat(getTableNames(secondFollowerId)).containsExactly("t");
  }

  /** Only the leader and the first follower store the commit, and the latter then forgets it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorThatLostEntriesElectsNoStaleLeader(boolean emptyDisk) throws IOException {
    cluster.killNode(firstFollowerId);
    saveDisks(firstFollowerId);
    cluster.startNode(firstFollowerId);
    cluster.waitUntilReady();
    cluster.partitionNodes(Set.of(secondFollowerId));
    createTable(firstFollowerId, "t");
    cluster.killNode(leaderId);
    cluster.killNode(firstFollowerId);
    restoreDisks(firstFollowerId);
    if (emptyDisk) {
      eraseDisks(firstFollowerId);
    }
    cluster.healNetwork();
    cluster.startNode(firstFollowerId);

    assertFails(SqlState.CANNOT_CONNECT_NOW, "has no quorum", () -> openSnapshot(secondFollowerId));
    assertThat(cluster.getCoordinator(firstFollowerId).getStatus().state())
        .isEqualTo(NodeState.CATCHING_UP);
    cluster.startNode(leaderId);
    cluster.waitUntilReady();
    assertThat(cluster.getCoordinatorIds())
        .allSatisfy(nodeId -> assertThat(getTableNames(nodeId)).containsExactly("t"));
  }

  @Test
  void emptyCoordinatorCatchesUpFromSnapshotOfPurgedLog() throws IOException {
    createTable(leaderId, "t");
    Catalog catalog = cluster.getCoordinator(leaderId).getCatalog();
    // Large entries fill log segments, which are purged only as a whole, by the second snapshot.
    List<Change> padding = List.of(new Change.AbortLoads(Collections.nCopies(3000, 1L << 40)));
    for (int batch = 0; batch < 135; batch++) {
      Futures.awaitAll(
          Stream.generate(() -> Futures.supplyAsync(() -> catalog.commitChanges(padding)))
              .limit(8)
              .toList());
    }
    cluster.killNode(firstFollowerId);
    eraseDisks(firstFollowerId);
    cluster.startNode(firstFollowerId);
    cluster.waitUntilReady();
    assertThat(getTableNames(firstFollowerId)).containsExactly("t");
    assertThat(directory.resolve(firstFollowerId))
        .isDirectoryRecursivelyContaining("glob:**/snapshot.*");
    assertThat(listFiles(firstFollowerId, ".*/log_(inprogress_)?0\\b.*")).isEmpty();
  }

  /** After 512 entries, the flipped byte lies before a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 560})
  void coordinatorWithCorruptLogCopiesTheCatalogAgain(int entryCount) throws IOException {
    Catalog catalog = cluster.getCoordinator(leaderId).getCatalog();
    for (int index = 0; index < entryCount; index++) {
      catalog.commitChanges(List.of());
    }
    createTable(firstFollowerId, "t");
    assertThat(getTableNames(firstFollowerId)).containsExactly("t");
    cluster.killNode(firstFollowerId);
    // A term that ended before its first commit leaves a shorter segment.
    String segmentPattern =
        listFiles(firstFollowerId, ".*/log_.*").stream()
            .filter(segment -> segment.toFile().length() > 300)
            .map(segment -> Pattern.quote(segment.toString()))
            .collect(Collectors.joining("|"));
    flipBytes(firstFollowerId, segmentPattern, 300);
    cluster.startNode(firstFollowerId);
    cluster.waitUntilReady();
    assertThat(getTableNames(firstFollowerId)).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsContinueAfterEachFollowerHasRestarted(boolean emptyDisk) {
    createTable(leaderId, "t");
    for (String nodeId : List.of(firstFollowerId, secondFollowerId)) {
      cluster.killNode(nodeId);
      if (emptyDisk) {
        eraseDisks(nodeId);
      }
      cluster.startNode(nodeId);
      cluster.waitUntilReady();
    }
    createTable(leaderId, "u");
    assertThat(getTableNames(secondFollowerId)).containsExactly("t", "u");
  }

  @Test
  void commitsSurviveATornLastEntryOnEveryCoordinator() throws IOException {
    createTable(leaderId, "t");
    cluster.cutPower(cluster.getCoordinatorIds());
    for (String nodeId : cluster.getCoordinatorIds()) {
      new NodeFiles(cluster.getConfig(nodeId).dataDirectories()).tearCatalogLog();
      cluster.startNode(nodeId);
    }
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactly("t");
  }

  @Test
  void leaderWithFullDiskIsReplacedAndRejoinsWhenItHasSpace() {
    Disk disk = cluster.getNode(leaderId).getDisks().getFirst();
    disk.setFault(DiskFault.FULL);
    createTable(firstFollowerId, "t");
    assertFails(SqlState.CANNOT_CONNECT_NOW, "check its disk", () -> openSnapshot(leaderId));
    disk.setFault(DiskFault.NONE);
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactly("t");
  }

  @Test
  void slowFollowerKeepsUpWithConstantCommits() {
    cluster.setNetworkFault(firstFollowerId, new NetworkFault(Set.of(), Set.of(), false, 100));
    Catalog catalog = cluster.getCoordinator(leaderId).getCatalog();
    CompletableFuture<List<String>> reads =
        Futures.supplyAsync(
            () ->
                IntStream.range(0, 3)
                    .mapToObj(_ -> getTableNames(firstFollowerId))
                    .toList()
                    .getLast());
    while (!reads.isDone()) {
      catalog.commitChanges(List.of());
    }
    assertThat(reads.join()).isEmpty();
  }

  @Test
  void twoEmptyReplacementsCopyTheSurvivorsLog() {
    createTable(firstFollowerId, "t");
    assertThat(getTableNames(firstFollowerId)).containsExactly("t");
    List<String> lostIds = List.of(leaderId, secondFollowerId);
    lostIds.forEach(cluster::killNode);
    lostIds.forEach(this::eraseDisks);
    lostIds.forEach(cluster::startNode);
    cluster.waitUntilReady();
    assertThat(getTableNames(leaderId)).containsExactly("t");
  }

  @Test
  void declaringCoordinatorGoneLetsTheOthersRestartWithoutIt() {
    createTable(leaderId, "t");
    cluster.killNode(leaderId);
    cluster.killNode(firstFollowerId);
    cluster.startNode(firstFollowerId);
    assertFails(SqlState.CANNOT_CONNECT_NOW, "abstains", () -> openSnapshot(firstFollowerId));
    RestartGuard.declareGone(cluster.getNode(firstFollowerId).getDisks().getFirst(), leaderId);
    cluster.waitUntilReady();
    createTable(firstFollowerId, "u");
    assertThat(getTableNames(secondFollowerId)).containsExactly("t", "u");
  }

  private List<String> getTableNames(String coordinatorId) {
    try (CatalogSnapshot snapshot = openSnapshot(coordinatorId)) {
      return snapshot.getTables().stream().map(Table::name).toList();
    }
  }
}
