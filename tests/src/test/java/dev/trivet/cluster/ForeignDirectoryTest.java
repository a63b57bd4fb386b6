package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.Change;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeState;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.ReleaseForeignFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mixes data directories of different times, histories and clusters. */
@WithoutRetention
class ForeignDirectoryTest extends LoadFixture {
  private static final Path STORED_CLUSTER = Path.of("src/test/stored-clusters/format-1");
  private static final String DATA_FILES = ".*\\.data";
  private static final String RELEASE = "CALL trivet.release_foreign_files()";
  private static final String FOREIGN_NODES =
      "SELECT node_id FROM system.nodes WHERE has_foreign_files ORDER BY 1";

  @Test
  void workerFromBeforeRestoreServesOnlyThisHistoryAndKeepsItsFiles() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    List<String> nodeIds = cluster.getNodeIds();
    backUpNodes(nodeIds);
    commitLoad(0);
    nodeIds.forEach(cluster::killNode);
    List<Path> foreignFiles = listFiles("worker-1", DATA_FILES);
    Files.move(directory.resolve("worker-1"), directory.resolve("before-restore"));
    for (String nodeId : nodeIds) {
      restoreDisks(nodeId);
    }
    startNodes(nodeIds);
    commitLoad(1);
    replaceDisks("worker-1", directory.resolve("before-restore"));
    cluster.waitUntilReady();

    assertLoads(1);
    waitForMaintenanceRounds();
    assertThat(foreignFiles).isNotEmpty().allMatch(Files::exists);
    assertThat(queryStrings(FOREIGN_NODES)).containsExactly("worker-1");
    releaseFiles();
    assertThat(foreignFiles).noneMatch(Files::exists);
    assertLoads(1);
  }

  @Test
  void oldCatalogDeletesNothingHoweverFarItAdvances() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    backUpNodes(List.of(COORDINATOR));
    commitLoad(1);
    List<Path> files = rollBackCatalog();
    dropTableUnchecked();
    advanceCatalog(cluster);

    startWorkersAndAssertKept(files);
    replaceDisks(COORDINATOR, directory.resolve("newest"));
    cluster.waitUntilReady();
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    assertLoads(0, 1);
  }

  /** Bug 3461. */
  @Test
  void releaseThatFailsAfterADeletionIsNoDefiniteError() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    backUpNodes(List.of(COORDINATOR));
    commitLoad(1);
    startWorkersAndAssertKept(rollBackCatalog());
    Transport transport = cluster.getNode("worker-1").getTransport();
    transport.setRequestInterceptor(
        request -> {
          if (request instanceof ReleaseForeignFiles) {
            throw new TrivetException(SqlState.IO_ERROR, "injected");
          }
        });

    SqlClient.assertFailure(() -> executeSql(RELEASE), "08007", "injected", "repeat the call");
    transport.setRequestInterceptor(_ -> {});
    releaseFiles();
    assertLoads(0);
  }

  @Test
  void loadThatWasOpenInTheOldCatalogIsKeptUntilItIsReleased() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 1, null);
      copyDirectory(
          directory.resolve(COORDINATOR + "/disk-0/catalog"),
          directory.resolve(COORDINATOR + ".old/disk-0/catalog"));
      transaction.commit();
    }
    List<Path> files = rollBackCatalog();

    startWorkersAndAssertKept(files);
    assertThatThrownBy(() -> queryStrings("SELECT count(*) FROM t")).hasMessageContaining(RELEASE);
    releaseFiles();
    commitLoad(2);
    assertLoads(0, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"split_buckets()", "retire_workers('worker-2')"})
  void catalogFromBeforeRewriteOrMoveDeletesNothing(String procedure) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    backUpNodes(List.of(COORDINATOR));
    executeSql("CALL trivet." + procedure);
    InProcessCluster.waitUntil(
        "the load has moved", new ResizeClient(cluster.getUrl())::isBalanced);
    waitForExactlyTwoCopies();
    Set<String> sections = listStoredSections();
    rollBackCatalog();
    advanceCatalog(cluster);

    cluster.getWorkerIds().forEach(cluster::startNode);
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "all workers are recorded", () -> catalog.getLocalState().foreignNodeIds().size() == 3);
    assertCommitIsRefused();
    assertThat(listStoredSections()).containsAll(sections);
  }

  @Test
  void releaseKeepsRewrittenRowsUnlessTheirTableIsNamed() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    backUpNodes(List.of(COORDINATOR));
    executeSql("CALL trivet.split_buckets()");
    InProcessCluster.waitUntil(
        "the load is rewritten", new ResizeClient(cluster.getUrl())::isBalanced);
    waitForExactlyTwoCopies();
    List<Path> files = rollBackCatalog();
    cluster.getWorkerIds().forEach(cluster::startNode);
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "both workers are recorded", () -> catalog.getLocalState().isBehind());

    assertThatThrownBy(() -> executeSql(RELEASE)).hasMessageContaining("tables [t] lack rows");
    assertThat(files).isNotEmpty().allMatch(Files::exists);
    executeSql("CALL trivet.release_foreign_files('t')");
    executeSql("DROP TABLE t");
    assertThat(files).noneMatch(Files::exists);
  }

  @Test
  void catalogThatARestoreHasMissedDeletesNoRestoredFile() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    backUpNodes(cluster.getNodeIds());
    executeSql("DROP TABLE t");
    cluster.getNodeIds().forEach(cluster::killNode);
    for (String nodeId : cluster.getWorkerIds()) {
      restoreDisks(nodeId);
    }
    restartNode(COORDINATOR);
    List<Path> files = listDataFiles();
    restartNode("worker-0");
    cluster.killNode("worker-0");
    startWorkersAndAssertKept(files);

    cluster.killNode(COORDINATOR);
    restoreDisks(COORDINATOR);
    restartNode(COORDINATOR);
    assertLoads(0);
  }

  @Test
  void coordinatorThatRunsDuringARestoreDeletesNoRestoredFile() throws Exception {
    dropTableAfterBackup(2);
    List<Path> files = restoreWorkers(cluster.getWorkerIds());

    startWorkersAndAssertKept(files);
  }

  @Test
  void coordinatorThatRanDuringTheBackupDeletesNoRestoredFile() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("DROP TABLE t");
    List<Path> files = restoreWorkers(cluster.getWorkerIds());

    startWorkersAndAssertKept(files);
    releaseFiles();
    assertThat(files).isNotEmpty().noneMatch(Files::exists);
  }

  @Test
  void restoredWorkersAreNoticedAfterTwoDeletionsThatEmptyALoad() throws Exception {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TABLE pair AS SELECT i FROM generate_series(1, 2) g(i)");
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("BEGIN; DELETE FROM pair WHERE i = 1; DELETE FROM pair WHERE i = 2; COMMIT");

    startWorkersAndAssertKept(restoreWorkers(cluster.getWorkerIds()));
  }

  @Test
  void restoredWorkersAreNoticedAfterADropThatOnlyOneRecorded() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    cluster.killNode("worker-1");
    executeSql("DROP TABLE t");
    restoreDisks("worker-1");
    List<Path> files = restoreWorkers(List.of("worker-0"));

    startWorkersAndAssertKept(files);
  }

  /** The drop reaches no worker, as when its coordinator dies after the commit. */
  @Test
  void restoredWorkersAreNoticedAfterADropThatOnlyTheLeaderRecorded() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    dropTableUnchecked();
    waitForExactlyTwoCopies();
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "the drop is confirmed", () -> !catalog.getLocalState().removals().nodeIds().isEmpty());

    startWorkersAndAssertKept(restoreWorkers(cluster.getWorkerIds()));
  }

  @Test
  void unrecordedRemovalDeletesNoRestoredFileWhileRowsAreMissing() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    executeSql("CREATE TABLE other AS SELECT 1 AS i");
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("CREATE TABLE archive AS SELECT * FROM t");
    List<Path> files = restoreWorkers(cluster.getWorkerIds());
    dropTableUnchecked();

    cluster.getWorkerIds().forEach(cluster::startNode);
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "the restore is suspected or undone",
        () ->
            (catalog.getLocalState().removals().version() > 0
                    && cluster.getWorkerIds().stream().allMatch(id -> hasState(id, "catching_up")))
                || !files.stream().allMatch(Files::exists));
    executeSql("DROP TABLE other");
    waitForHistoryDistributions();

    assertThat(files).isNotEmpty().allMatch(Files::exists);
    executeSql("DROP TABLE archive");
    waitForExactlyTwoCopies();
  }

  /** The rows are lost before the drop, or while the coordinator is down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropFreesFilesAfterARestartWhileRowsAreMissing(boolean losesRowsFirst) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    List<Path> files = listDataFiles();
    if (losesRowsFirst) {
      loseNewTable();
    } else {
      executeSql("CREATE TABLE lost AS SELECT 1 AS i");
    }
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t");
      executeSql("DROP TABLE t");
      cluster.killNode(COORDINATOR);
    }
    if (!losesRowsFirst) {
      cluster.getWorkerIds().forEach(cluster::killNode);
      for (Path file : listDataFiles()) {
        if (!files.contains(file)) {
          Files.delete(file);
        }
      }
      cluster.getWorkerIds().forEach(cluster::startNode);
    }
    assertThat(files).allMatch(Files::exists);
    cluster.startNode(COORDINATOR);
    waitUntilAllWorkersAreCatchingUp();

    waitUntilDeleted(files);
  }

  @Test
  void missedDropFreesFilesIfRowsWereAlreadyMissing() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    List<Path> files = listDataFiles();
    loseNewTable();
    waitForHistoryDistributions();
    cluster.killNode("worker-1");
    executeSql("DROP TABLE t");

    cluster.startNode("worker-1");

    waitUntilDeleted(files);
  }

  /** A documented limit: these workers have the same files as ones that were only down. */
  @Test
  void dropThatNoWorkerRecordedTakesEffectOnRestoredWorkers() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    cluster.getWorkerIds().forEach(cluster::killNode);
    dropTableUnchecked();
    for (String nodeId : cluster.getWorkerIds()) {
      restoreDisks(nodeId);
    }
    List<Path> files = listDataFiles();

    startNodes(cluster.getWorkerIds());

    waitUntilDeleted(files);
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
  }

  /** Creates a table, and restarts the workers on a backup from before it. */
  private void loseNewTable() throws Exception {
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("CREATE TABLE lost AS SELECT 1 AS i");
    restoreWorkers(cluster.getWorkerIds());
    cluster.getWorkerIds().forEach(cluster::startNode);
    waitUntilAllWorkersAreCatchingUp();
  }

  private static void waitUntilDeleted(List<Path> files) {
    assertThat(files).isNotEmpty();
    InProcessCluster.waitUntil(
        "the unused files are deleted", () -> files.stream().noneMatch(Files::exists));
  }

  private void waitUntilAllWorkersAreCatchingUp() {
    InProcessCluster.waitUntil(
        "all workers are catching_up",
        () -> cluster.getWorkerIds().stream().allMatch(id -> hasState(id, "catching_up")));
  }

  @Test
  void dropFreesFullDisksWhileRowsAreMissing() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("CREATE TABLE lost AS SELECT 1 AS i");
    List<Path> files = restoreWorkers(cluster.getWorkerIds());
    for (String nodeId : cluster.getWorkerIds()) {
      cluster.startNode(nodeId);
      InProcessCluster.waitUntil(nodeId + " is up", () -> hasState(nodeId, "catching_up"));
      cluster.getNode(nodeId).getDisks().forEach(disk -> disk.setFault(DiskFault.FULL));
    }

    executeSql("DROP TABLE t");

    waitUntilDeleted(files);
  }

  @Test
  void readsContinueAfterAMissedStartWhileAnotherWorkerIsDown() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    waitForMaintenanceRounds();
    List<String> returningIds = List.of("worker-2", "worker-3");
    returningIds.forEach(cluster::killNode);
    restartCoordinatorAfterTwoSubstitutions();
    executeSql("TRUNCATE t");
    executeSql("CREATE TABLE later AS SELECT 7 AS i");
    cluster.killNode("worker-0");

    returningIds.forEach(cluster::startNode);

    InProcessCluster.waitUntil(
        "both are ready", () -> returningIds.stream().allMatch(id -> hasState(id, "ready")));
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    assertThat(queryStrings("SELECT i FROM later")).containsExactly("7");
  }

  /** A commit gives the first two restored workers the newest history before the third starts. */
  @Test
  void restoredSourcesOfARewriteOutlastACommitAndALateWorker() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    waitForMaintenanceRounds();
    backUpNodes(cluster.getWorkerIds());
    executeSql("CALL trivet.split_buckets()");
    InProcessCluster.waitUntil(
        "the load is rewritten", new ResizeClient(cluster.getUrl())::isBalanced);
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "the rewrite is confirmed", () -> catalog.getLocalState().removals().version() > 0);
    List<Path> files = restoreWorkers(cluster.getWorkerIds());

    for (String nodeId : List.of("worker-0", "worker-1")) {
      cluster.startNode(nodeId);
      InProcessCluster.waitUntil(nodeId + " is up", () -> hasState(nodeId, "catching_up"));
    }
    executeSql("CREATE TABLE later (i int)");
    cluster.startNode("worker-2");

    InProcessCluster.waitUntil(
        "the restore is noticed or undone",
        () -> catalog.getLocalState().isBehind() || !files.stream().allMatch(Files::exists));
    assertThat(files).isNotEmpty().allMatch(Files::exists);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missedRemovalAndALostDiskAreNoSignOfARestore(boolean missesStart) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    List.of("worker-2", "worker-3").forEach(cluster::killNode);
    if (missesStart) {
      restartCoordinatorAfterTwoSubstitutions();
    }
    executeSql("TRUNCATE t");
    cluster.killNode("worker-0");
    eraseDisks("worker-0");

    startNodes(List.of("worker-2", "worker-3", "worker-0"));

    waitForExactlyTwoCopies();
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
  }

  @Test
  void workersThatMissRemovalsInTurnAreNoSignOfARestore() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    for (String nodeId : cluster.getWorkerIds()) {
      commitLoad(0);
      cluster.killNode(nodeId);
      executeSql("TRUNCATE t");
      restartNode(nodeId);
      waitForExactlyTwoCopies();
      assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    }
  }

  @Test
  void restoredWorkerKeepsItsFilesBesideOneMissedAndOneLateWorker() throws Exception {
    dropTableAfterBackup(3);
    List<Path> files = restoreWorkers(List.of("worker-1", "worker-2"));

    restartNode("worker-1");

    assertThat(queryStrings(FOREIGN_NODES)).containsExactly("worker-1");
    assertThat(files).isNotEmpty().allMatch(Files::exists);
  }

  /** Two of four workers know the newer history, so only the missing rows reveal the restore. */
  @Test
  void partlyRestoredWorkersKeepTheSourcesOfMissingRows() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    List<String> restoredIds = List.of("worker-0", "worker-1");
    backUpNodes(cluster.getNodeIds());
    executeSql("CALL trivet.split_buckets()");
    InProcessCluster.waitUntil(
        "the load is rewritten", new ResizeClient(cluster.getUrl())::isBalanced);
    waitForExactlyTwoCopies();
    cluster.getNodeIds().forEach(cluster::killNode);
    for (String nodeId : restoredIds) {
      restoreDisks(nodeId);
    }
    List<Path> files = listDataFiles();
    cluster.getNodeIds().forEach(cluster::startNode);

    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "the others are ready",
        () -> hasState("worker-2", "ready") && hasState("worker-3", "ready"));
    InProcessCluster.waitUntil(
        "both workers are recorded",
        () -> catalog.getLocalState().foreignNodeIds().equals(restoredIds));
    assertThat(files).allMatch(Files::exists);
  }

  /** The coordinator drops the table while no worker runs, as after a power loss. */
  @Test
  void entriesThatNoWorkerHasSeenAreNoSignOfARestore() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    cluster.getNodeIds().forEach(cluster::killNode);
    restartNode(COORDINATOR);
    dropTableUnchecked();
    cluster.killNode(COORDINATOR);
    startNodes(cluster.getNodeIds());

    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    waitForExactlyTwoCopies();
  }

  /** Without its log, the stored catalog ends at its snapshot, which predates four loads. */
  @Test
  void oldCatalogOfAnEarlierReleaseDeletesNothing() throws Exception {
    startCluster(InProcessOptions.ofWorkers(2).withDiskCounts(2, 1));
    for (String nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
      eraseDisks(nodeId);
      copyDirectory(STORED_CLUSTER.resolve(nodeId), directory.resolve(nodeId));
    }
    Files.delete(listFiles(COORDINATOR, ".*/log_inprogress_0").getFirst());
    List<Path> files = listDataFiles();
    restartNode(COORDINATOR);
    advanceCatalog(cluster);
    startWorkersAndAssertKept(files);
  }

  /** Two upgrades of one stored cluster are different clusters whose old load ids are equal. */
  @Test
  void workerOfAnotherClusterServesAndDeletesNothing() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2).withDiskCounts(2, 1);
    Path otherDirectory = directory.resolve("other");
    copyDirectory(STORED_CLUSTER, otherDirectory);
    try (InProcessCluster other = InProcessCluster.start(otherDirectory, options);
        Connection connection = other.connect()) {
      Jdbc.execute(connection, "INSERT INTO scattered VALUES (11)");
    }
    copyDirectory(STORED_CLUSTER, directory);
    startCluster(options);
    replaceDisks("worker-1", otherDirectory.resolve("worker-1"));
    List<Path> files = listFiles("worker-1", DATA_FILES);
    InProcessCluster.waitUntil("worker-1 is refused", () -> hasState("worker-1", "foreign"));
    assertThat(queryStrings(FOREIGN_NODES)).containsExactly("worker-1");
    assertThat(queryStrings("SELECT sum(i) FROM scattered")).containsExactly("55");

    replaceDisks("worker-0", Files.createDirectory(directory.resolve("empty")));
    InProcessCluster.waitUntil("worker-0 is up", () -> hasState("worker-0", "catching_up"));
    assertThatThrownBy(() -> queryStrings("SELECT sum(i) FROM scattered"))
        .hasMessageContaining("no replica");
    assertThat(listFiles("worker-1", DATA_FILES)).containsExactlyInAnyOrderElementsOf(files);
  }

  /** Neither directory names its cluster, and the other one's load ids look like dropped loads. */
  @Test
  void workerOfAnotherClusterOfAnEarlierReleaseKeepsItsFiles() throws Exception {
    copyDirectory(STORED_CLUSTER.resolveSibling("format-2-views"), directory);
    startCluster(InProcessOptions.ofWorkers(2).withDiskCounts(2, 1));
    cluster.killNode("worker-1");
    eraseDisks("worker-1");
    copyDirectory(
        STORED_CLUSTER.resolveSibling("format-2/worker-1"), directory.resolve("worker-1"));
    List<Path> files = listFiles("worker-1", DATA_FILES);
    cluster.startNode("worker-1");

    InProcessCluster.waitUntil(
        "worker-1 is compared",
        () -> hasState("worker-1", "foreign") || hasState("worker-1", "ready"));
    assertThat(hasState("worker-1", "foreign")).isTrue();
    assertThat(queryStrings("SELECT sum(i) FROM scattered")).containsExactly("55");
    assertThat(files).allMatch(Files::exists);
  }

  @Test
  void unusedFilesOfAnEarlierReleaseAreKeptAcrossRestarts() throws Exception {
    copyDirectory(STORED_CLUSTER.resolveSibling("format-2"), directory);
    startCluster(InProcessOptions.ofWorkers(2).withDiskCounts(2, 1));
    cluster.killNode("worker-1");
    for (String name :
        cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState().tables().keySet()) {
      executeSql("DROP TABLE " + name + " CASCADE");
    }
    eraseDisks("worker-1");
    copyDirectory(STORED_CLUSTER.resolve("worker-1"), directory.resolve("worker-1"));
    List<Path> files = listFiles("worker-1", DATA_FILES);

    restartNode("worker-1");
    executeSql("CREATE TABLE later AS SELECT 1 AS i");
    cluster.killNode("worker-1");
    restartNode("worker-1");
    List<Path> laterFiles = new ArrayList<>(listFiles("worker-1", DATA_FILES));
    // The worker keeps every file with a legacy load id, also a new one.
    laterFiles.removeIf(file -> parseLoadId(file) < CatalogHistory.MIN_ID_OFFSET);
    executeSql("DROP TABLE later");
    InProcessCluster.waitUntil(
        "the dropped table is collected", () -> laterFiles.stream().noneMatch(Files::exists));

    assertThat(laterFiles).isNotEmpty();
    assertThat(files).allMatch(Files::exists);
  }

  private static long parseLoadId(Path dataFile) {
    String name = dataFile.getFileName().toString();
    return Long.parseLong(name.substring(0, name.indexOf('-')));
  }

  /** The foreign log is the longer one, so that Raft would prefer it. */
  @Test
  void coordinatorOfAnotherClusterAbstainsAndKeepsItsLog() throws Exception {
    String nodeId = "coordinator-2";
    InProcessOptions options =
        InProcessOptions.ofWorkers(2)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    Path otherDirectory = directory.resolve("other");
    try (InProcessCluster other = InProcessCluster.start(otherDirectory, options)) {
      advanceCatalog(other);
      waitForHistoryFiles(other);
    }
    startClusterWithTable(options);
    waitForHistoryFiles(cluster);
    String logName =
        otherDirectory.relativize(listFiles("other/" + nodeId, ".*/log_.*").getFirst()).toString();
    byte[] log = Files.readAllBytes(otherDirectory.resolve(logName));
    replaceDisks(nodeId, otherDirectory.resolve(nodeId));

    assertFails(SqlState.CANNOT_CONNECT_NOW, "abstains", () -> openSnapshot(nodeId));
    commitLoad(0);
    assertLoads(0);
    assertThat(directory.resolve(logName)).hasBinaryContent(log);
  }

  private static void waitForHistoryFiles(InProcessCluster target) {
    for (String nodeId : target.getCoordinatorIds()) {
      InProcessCluster.waitUntil(
          nodeId + " has saved its history",
          () -> target.getNode(nodeId).getDisks().getFirst().exists("history"));
    }
  }

  private void restartCoordinatorAfterTwoSubstitutions() {
    Catalog catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil(
        "both have substitutes",
        () -> catalog.getLocalState().placement().replacedNodeIds().size() == 2);
    List<Long> confirmedStarts = catalog.getLocalState().history().listConfirmedStarts();
    cluster.killNode(COORDINATOR);
    cluster.startNode(COORDINATOR);
    // The substitutes stay catching_up: both replicas of some buckets are down.
    InProcessCluster.waitUntil(
        "the start is confirmed",
        () ->
            cluster.getCoordinator(COORDINATOR).getStatus().state() == NodeState.READY
                && !confirmedStarts.containsAll(
                    cluster
                        .getCoordinator(COORDINATOR)
                        .getCatalog()
                        .getLocalState()
                        .history()
                        .listConfirmedStarts()));
  }

  /** Only a round gives the workers an empty entry; the second proves that a round has ended. */
  private void waitForHistoryDistributions() {
    for (int i = 0; i < 2; i++) {
      long version = cluster.getCoordinator(COORDINATOR).getCatalog().commitChanges(List.of());
      InProcessCluster.waitUntil(
          "the workers know of version " + version,
          () ->
              cluster.getWorkerIds().stream()
                  .map(id -> new HistoryFile(cluster.getNode(id).getDisks()).getHistory())
                  .allMatch(history -> history.findLastVersion() >= version));
    }
  }

  private void dropTableAfterBackup(int workerCount) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(workerCount));
    commitLoad(0);
    backUpNodes(cluster.getNodeIds());
    executeSql("DROP TABLE t");
  }

  /** Stops and restores the workers, and returns their data files. */
  private List<Path> restoreWorkers(List<String> nodeIds) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String nodeId : nodeIds) {
      cluster.killNode(nodeId);
      restoreDisks(nodeId);
      files.addAll(listFiles(nodeId, DATA_FILES));
    }
    return files;
  }

  private void startWorkersAndAssertKept(List<Path> files) {
    startNodes(cluster.getWorkerIds());
    waitForMaintenanceRounds();
    assertThat(files).allMatch(Files::exists);
    assertCommitIsRefused();
  }

  private void dropTableUnchecked() {
    cluster
        .getCoordinator(COORDINATOR)
        .getCatalog()
        .commitChanges(List.of(new Change.DropTable(tableId, false)));
  }

  private void assertCommitIsRefused() {
    assertThatThrownBy(() -> createTable(COORDINATOR, "u"))
        .hasMessageContainingAll("worker-0", "worker-1", RELEASE);
  }

  private void releaseFiles() throws SQLException {
    executeSql(RELEASE);
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    waitForMaintenanceRounds();
    assertThat(queryStrings(FOREIGN_NODES)).isEmpty();
    waitForExactlyTwoCopies();
  }

  private void backUpNodes(List<String> nodeIds) throws IOException {
    for (String nodeId : cluster.getWorkerIds()) {
      InProcessCluster.waitUntil(
          nodeId + " has a removal version",
          () -> cluster.getNode(nodeId).getDisks().getFirst().exists("removal-version"));
    }
    nodeIds.forEach(cluster::killNode);
    for (String nodeId : nodeIds) {
      saveDisks(nodeId);
    }
    startNodes(nodeIds);
  }

  /** Cuts all power, starts the coordinator on its backup, and returns the workers' files. */
  private List<Path> rollBackCatalog() throws IOException {
    cluster.cutPower(cluster.getNodeIds());
    Files.move(directory.resolve(COORDINATOR), directory.resolve("newest"));
    restoreDisks(COORDINATOR);
    restartNode(COORDINATOR);
    return listDataFiles();
  }

  private static void advanceCatalog(InProcessCluster target) {
    IntStream.range(0, 60)
        .forEach(_ -> target.getCoordinator(COORDINATOR).getCatalog().commitChanges(List.of()));
  }

  private void replaceDisks(String nodeId, Path source) throws IOException {
    cluster.killNode(nodeId);
    eraseDisks(nodeId);
    Files.move(source, directory.resolve(nodeId));
    cluster.startNode(nodeId);
  }

  private void startNodes(List<String> nodeIds) {
    nodeIds.forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private boolean hasState(String nodeId, String state) {
    return state.equals(
        String.valueOf(cluster.getCoordinator(COORDINATOR).getStatus().workers().get(nodeId)));
  }

  private List<Path> listDataFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String nodeId : cluster.getWorkerIds()) {
      files.addAll(listFiles(nodeId, DATA_FILES));
    }
    return files;
  }

  private void executeSql(String sql) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, sql);
    }
  }

  private List<String> queryStrings(String sql) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return Jdbc.queryStrings(connection, sql);
    }
  }
}
