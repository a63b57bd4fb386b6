package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.message.Request;
import dev.trivet.node.DiskMessages.GetDiskStatus;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.LegacyPage;
import dev.trivet.storage.table.StorageMessages.ListLegacyLoads;
import dev.trivet.storage.table.StorageMessages.PreserveLegacyLoads;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers whose data directories name no cluster. */
class LegacyDirectoryTest extends LoadFixture {
  private static final Path STORED_CLUSTER = Path.of("src/test/stored-clusters/format-2");
  private static final InProcessOptions OPTIONS =
      InProcessOptions.ofWorkers(2).withDiskCounts(2, 1);
  private static final String WORKER = "worker-1";
  private static final String DATA_FILES = ".*\\.data";

  @Test
  void oldDiskCatchesUpAndIsCollectedAfterAllLoadsWereRewritten() throws IOException {
    copyDirectory(STORED_CLUSTER, directory);
    List<Path> files = listFiles(WORKER, DATA_FILES);
    startClusterAndWaitForRewrite();
    cluster.getWorkerIds().forEach(cluster::killNode);
    eraseDisks(WORKER);
    copyDirectory(STORED_CLUSTER.resolve(WORKER), directory.resolve(WORKER));

    cluster.getWorkerIds().forEach(this::restartNode);

    InProcessCluster.waitUntil(
        "the old files are collected", () -> files.stream().noneMatch(Files::exists));
    waitForExactlyTwoCopies();
  }

  /** The other cluster ran the same script, except that its last load has another id. */
  @Test
  void equalLoadsBesideAnUnexplainedOneKeepTheirFiles() throws IOException {
    copyDirectory(STORED_CLUSTER, directory);
    Path lastFile = findLastLoadFile();
    Files.move(lastFile, lastFile.resolveSibling("573-1-0of1.data"));
    // The worker lacks the sections of load 574, as it would with an absent disk.
    DiskFormatter.formatDirectory(lastFile.getParent().getParent());
    // So no replica confirms those of its partner.
    Stream.of("disk-0", "disk-1")
        .map(directory.resolve("worker-0")::resolve)
        .forEach(DiskFormatter::formatDirectory);
    List<Path> files = listFiles(WORKER, DATA_FILES);

    startClusterAndWaitForRewrite();
    cluster.killNode(WORKER);
    restartNode(WORKER);
    waitForExactlyTwoCopies();

    assertThat(files).allMatch(Files::exists);
  }

  @Test
  void unformattedDirectoryWithAnUnexplainedLoadIsRefusedAndKeepsItsFiles() throws IOException {
    createStoppedCluster();
    Path lastFile = findLastLoadFile();
    Files.move(lastFile, lastFile.resolveSibling("573-1-0of1.data"));
    List<Path> files = listFiles(WORKER, DATA_FILES);

    restartNode(COORDINATOR);
    cluster.getWorkerIds().forEach(cluster::startNode);

    InProcessCluster.waitUntil(
        "the worker refuses its directory for the missing sections",
        () ->
            callWorker(new GetDiskStatus()).refusals().stream()
                .anyMatch(refusal -> refusal.contains("lacks sections")));
    assertThat(files).allMatch(Files::exists);
  }

  @Test
  void manyLoadsAreListedInPages() throws IOException {
    copyDirectory(STORED_CLUSTER, directory);
    Path lastFile = findLastLoadFile();
    // Their ids exceed the catalog's version, so they are never collected.
    for (int loadId = 1000; loadId < 1300; loadId++) {
      Files.copy(lastFile, lastFile.resolveSibling("%d-%d-0of1.data".formatted(loadId, loadId)));
    }
    startCluster(OPTIONS);

    LegacyPage first = callWorker(new ListLegacyLoads(1000));
    LegacyPage second = callWorker(new ListLegacyLoads(first.endLoadId()));

    assertThat(first.inventory().loads()).hasSize(256);
    assertThat(second.inventory().loads()).hasSize(44);
    assertThat(second.endLoadId()).isEqualTo(CatalogHistory.MIN_ID_OFFSET);
  }

  @Test
  void fullDiskPostponesTheListOfPreservedLoadsUntilTheNextHistory() {
    startCluster(1, 2);
    Disk disk = cluster.getNode(WORKER).getDisks().getFirst();
    disk.setFault(DiskFault.FULL);
    callWorker(new PreserveLegacyLoads(Set.of(), true));
    assertThat(disk.exists("preserved-loads")).isFalse();

    disk.setFault(DiskFault.NONE);
    callWorker(new RecordHistory(CatalogHistory.EMPTY));

    assertThat(disk.exists("preserved-loads")).isTrue();
  }

  @Test
  void workerWhoseReplicaIsDownIsAdmittedOnceItsFilesAreDeclared() throws Exception {
    createStoppedCluster();
    restartNode(COORDINATOR);
    cluster.startNode(WORKER);
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    InProcessCluster.waitUntil(
        "the worker has connected", () -> !membership.getUnidentifiedWorkers().isEmpty());
    assertThat(callWorker(new GetDiskStatus()).isDataDeclared()).isFalse();

    cluster.getConfig(WORKER).dataDirectories().forEach(DiskFormatter::formatDirectory);
    InProcessCluster.waitUntil("the worker is up", () -> membership.isUp(WORKER));
  }

  @Test
  void workerWhoseReplicaIsLostIsAdmittedOnlyOnceItsFilesAreDeclared() throws Exception {
    createStoppedCluster();
    eraseDisks("worker-0");
    cluster.getConfig("worker-0").dataDirectories().forEach(DiskFormatter::formatDirectory);
    restartNode(COORDINATOR);
    cluster.getWorkerIds().forEach(cluster::startNode);
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    InProcessCluster.waitUntil(
        "the worker is admitted or refused",
        () ->
            membership.isUp(WORKER)
                || (membership.findWorker(WORKER).isPresent()
                    && !callWorker(new GetDiskStatus()).hasUsableDisk()));
    assertThat(membership.isUp(WORKER)).isFalse();
    assertThat(callWorker(new GetDiskStatus()).refusals())
        .singleElement()
        .asString()
        .contains("--keep-data");

    cluster.getConfig(WORKER).dataDirectories().forEach(DiskFormatter::formatDirectory);
    cluster.waitUntilReady();
    waitForExactlyTwoCopies();
  }

  /** 7026cb3 ran one script on both clusters, with 'east' in one column here and 'west' there. */
  @ParameterizedTest
  @CsvSource({"worker-0, READY", "other-cluster/worker-0, FOREIGN"})
  void onlyWorkerIsComparedWithTheSketches(String workerDirectory, NodeState expectedState)
      throws IOException {
    Path storedCluster = STORED_CLUSTER.resolveSibling("format-2-one-worker");
    createStoppedCluster(storedCluster, InProcessOptions.ofWorkers(1));
    eraseDisks("worker-0");
    copyDirectory(storedCluster.resolve(workerDirectory), directory.resolve("worker-0"));

    restartNode(COORDINATOR);
    cluster.startNode("worker-0");

    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    InProcessCluster.waitUntil(
        "the worker is ready or foreign",
        () ->
            membership.getWorkers().stream()
                .map(WorkerStatus::state)
                .anyMatch(Set.of(NodeState.READY, NodeState.FOREIGN)::contains));
    assertThat(membership.getWorkers().getFirst().state()).isEqualTo(expectedState);
  }

  private void createStoppedCluster() throws IOException {
    createStoppedCluster(STORED_CLUSTER, OPTIONS);
  }

  /** Gives each node its files of {@code storedCluster}. */
  private void createStoppedCluster(Path storedCluster, InProcessOptions options)
      throws IOException {
    startCluster(options);
    for (String nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
      eraseDisks(nodeId);
      copyDirectory(storedCluster.resolve(nodeId), directory.resolve(nodeId));
    }
  }

  private <R> R callWorker(Request<R> request) {
    return Futures.await(cluster.getNode(WORKER).getTransport().call(WORKER, request));
  }

  private Path findLastLoadFile() throws IOException {
    return listFiles(WORKER, ".*/574-.*\\.data").getFirst();
  }

  private void startClusterAndWaitForRewrite() throws IOException {
    List<Path> files = listFiles("worker-0", DATA_FILES);
    startCluster(OPTIONS);
    InProcessCluster.waitUntil(
        "the loads are rewritten", () -> files.stream().noneMatch(Files::exists));
    waitForExactlyTwoCopies();
  }
}
