package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two workers start for the first time after an upgrade: no directory has an id or a record. */
class UpgradeMountTest extends MountFixture {
  /** The contents of the file {@code worker-mounts} of 4b242d6e. */
  record WorkerMounts(Map<String, DirectoryMounts> mountsByNode) {}

  record DirectoryMounts(Map<String, List<String>> mountsByDirectory) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 999_999_999_999_999_999L})
  void loadAvoidsMountPointsWithAnOlderOrNewerRemnant(long fileId) throws Exception {
    loadAndUpgrade(2, 2, 2, 2);
    unmountDisks();
    String partName = writeRemnants(fileId);
    startWorkers();
    waitForRefusals(2);
    waitUntilWorkersAreDown();
    insertRows();
    assertThat(listDataFiles()).containsOnly(partName);
  }

  @Test
  void workersUseAllDirectoriesAfterALateMount() throws Exception {
    loadAndUpgrade(2, 2);
    unmountDisks();
    startWorkers();
    waitForRefusals(2);
    assertThat(getDiskStatus("worker-0").refusals())
        .allMatch(refusal -> refusal.contains("lacks sections") && refusal.contains("--keep-data"));

    WORKER_IDS.forEach(cluster::killNode);
    mountFileSystems(DISK);
    startWorkers();
    cluster.waitUntilReady();
    insertRows();
    waitForRefusals(0);
  }

  @Test
  void refusalOutlastsTheSectionsThatCausedIt() throws Exception {
    loadAndUpgrade(2, 2, 2, 2);
    unmountDisks();
    startWorkers();
    waitForRefusals(2);
    stopWorkers();
    executeSql("ALTER SYSTEM SET trivet.retention = 0");
    executeSql("TRUNCATE t");
    InProcessCluster.waitUntil(
        "the catalog has no load",
        () ->
            cluster
                .getCoordinator(COORDINATOR)
                .getCatalog()
                .getLocalState()
                .getStoredLoads()
                .isEmpty());
    startWorkers();
    waitForRefusals(2);
  }

  @Test
  void refusalOutlastsARepairOnADeclaredDirectory() throws Exception {
    loadAndUpgrade(2, 2);
    Path mountPoint = listMountPoints().getFirst();
    unmountDisk(mountPoint);
    DiskFormatter.formatDirectory(cluster.getConfig("worker-0").dataDirectories().getFirst());
    startWorkers();
    cluster.waitUntilReady();
    stopWorkers();
    startWorkers();
    cluster.waitUntilReady();
    insertRows();
    assertThat(new Disk(mountPoint).list("loads")).isEmpty();
  }

  @Test
  void loadAvoidsTheMountPointsThatTheEarlierReleaseRecorded() throws Exception {
    startWithMountedDisks(2, 2);
    removeDiskIds();
    for (Path mountPoint : listMountPoints()) {
      Files.writeString(mountPoint.resolve("mount-points"), "/\n/disk\n");
    }
    unmountDisks();
    writeWorkerMounts();
    startWorkers();
    insertRows();
    assertThat(listDataFiles()).isEmpty();
    assertThat(getDiskStatus("worker-0").refusals()).singleElement().asString().contains("/disk");

    stopWorkers();
    mountFileSystems(DISK);
    writeWorkerMounts();
    startWorkers();
    cluster.waitUntilReady();
    insertRows();
    assertThat(listDataFiles()).isNotEmpty();
  }

  @Test
  void workerThatMissedLoadsNeedsNoFormat() throws Exception {
    loadAndUpgrade(2, 2, 2, 2);
    insertRows();
    startWorkers();
    cluster.waitUntilReady();
    waitForRefusals(0);
  }

  private void loadAndUpgrade(Integer... diskCounts) throws IOException, SQLException {
    startWithMountedDisks(diskCounts);
    insertRows();
    removeDiskIds();
  }

  private void writeWorkerMounts() throws IOException {
    Map<String, DirectoryMounts> mounts = new HashMap<>();
    for (String workerId : WORKER_IDS) {
      Path realPath = cluster.getConfig(workerId).dataDirectories().getLast().toRealPath();
      mounts.put(workerId, new DirectoryMounts(Map.of(realPath.toString(), List.of("/", "/disk"))));
    }
    RecordFiles.writeRecord(
        cluster.getNode(COORDINATOR).getDisks().getFirst(),
        "worker-mounts",
        new WorkerMounts(mounts));
  }

  private void waitForRefusals(int expectedCount) {
    InProcessCluster.waitUntil(
        "each worker refuses %d directories".formatted(expectedCount),
        () ->
            WORKER_IDS.stream()
                .allMatch(id -> getDiskStatus(id).refusals().size() == expectedCount));
  }
}
