package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that the catalog has recorded are absent, emptied, copied or replaced. */
class AbsentDiskTest extends MountFixture {
  @Test
  void loadAvoidsWorkersWhoseOnlyDisksAreAbsent() throws IOException {
    startWithMountedDisks(1, 1, 1, 1);
    commitLoad(0);
    stopWorkers();
    mountFileSystems(PARENT);
    // In the second start, the directories have the files of the first.
    startWorkers();
    stopWorkers();
    startWorkers();
    commitLoad(1);
    assertThat(listDataFiles()).isEmpty();

    mountFileSystems(DISK);
    for (String workerId : WORKER_IDS) {
      InProcessCluster.waitUntil(
          workerId + " requests its restart",
          cluster.getNode(workerId).getRestartRequest()::isDone);
    }
    stopWorkers();
    startWorkers();
    cluster.waitUntilReady();
    assertLoads(0, 1);
  }

  @Test
  void reloadAfterAClusterRestartAvoidsAbsentDisksUntilTheyAreMounted() throws Exception {
    startWithMountedDisks(2, 2);
    disableRetention();
    commitLoad(0);
    cluster.getNodeIds().forEach(cluster::killNode);
    List<String> oldFiles = listDataFiles();
    mountFileSystems(PARENT);
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    startWorkers();
    executeSql("TRUNCATE t");
    InProcessCluster.waitUntil(
        "no file shows the absence of a disk",
        () ->
            WORKER_IDS.stream()
                .allMatch(id -> cluster.getNode(id).getDisks().getFirst().list("loads").isEmpty()));
    insertRows();
    commitLoad(100);
    assertThat(listDataFiles()).isEmpty();

    mountFileSystems(DISK);
    InProcessCluster.waitUntil(
        "a load uses a mounted disk",
        () -> {
          commitLoad(101);
          return !oldFiles.containsAll(listDataFiles());
        });
  }

  @Test
  void sealFailsOnDisksThatWereUnmountedDuringTheLoad() throws IOException {
    startWithMountedDisks(1, 1);
    commitLoad(0);
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      var summary = writeRows(COORDINATOR, load, 1);
      mountFileSystems(PARENT);
      assertThatThrownBy(
              () -> {
                load.finish(summary);
                transaction.commit();
              })
          .hasMessageContaining("recorded");
    }
    assertThat(listDataFiles()).isEmpty();

    mountFileSystems(DISK);
    InProcessCluster.waitUntil(
        "both disks are accepted",
        () -> WORKER_IDS.stream().allMatch(id -> getDiskStatus(id).hasUsableDisk()));
    assertLoads(0);
  }

  @Test
  void emptyDiskAtTheSameMountPointCatchesUp() throws IOException {
    startWithMountedDisks(1, 1);
    commitLoad(0);
    stopWorkers();
    new Disk(directory).deleteDirectory("worker-0/" + DISK);
    mountFileSystems(DISK);
    startWorkers();
    waitForExactlyTwoCopies();
  }

  @Test
  void replacedDiskCatchesUpOnceItIsFormatted() throws IOException {
    startWithMountedDisks(1, 1);
    commitLoad(0);
    stopWorkers();
    Path mountPoint = listMountPoints().getFirst();
    mountFileSystem(mountPoint, "replacement");
    startWorkers();
    assertThat(getDiskStatus("worker-0").refusals().getFirst())
        .contains(mountPoint.toString(), "replacement", DISK, "trivet format");

    DiskFormatter.formatDirectory(mountPoint);
    cluster.waitUntilReady();
    waitForExactlyTwoCopies();
  }

  @Test
  void unusedDeclarationEndsWhenTheRecordedDiskIsFound() throws IOException {
    startWithMountedDisks(1, 1);
    stopWorkers();
    mountFileSystems(PARENT);
    listMountPoints().forEach(DiskFormatter::formatDirectory);
    long formatMillis = System.currentTimeMillis();
    InProcessCluster.waitUntil(
        "the clock advances", () -> System.currentTimeMillis() > formatMillis);
    mountFileSystems(DISK);
    startWorkers();
    commitLoad(0);

    stopWorkers();
    mountFileSystems(PARENT);
    startWorkers();
    for (String workerId : WORKER_IDS) {
      InProcessCluster.waitUntil(
          workerId + " refuses the mount point", () -> !getDiskStatus(workerId).hasUsableDisk());
    }
  }

  @Test
  void runningWorkerRefusesTheDiskOfAnotherWorker() throws IOException {
    startWithMountedDisks(1, 1);
    commitLoad(0);
    cluster.killNode("worker-1");
    Path otherDisk = directory.resolve("other-disk");
    copyDirectory(listMountPoints().getLast().toRealPath(), otherDisk);
    DiskFormatter.formatDirectory(otherDisk);
    Path mountPoint = listMountPoints().getFirst();
    mountFileSystem(mountPoint, otherDisk.toString());
    InProcessCluster.waitUntil(
        "worker-0 refuses the disk",
        () -> getDiskStatus("worker-0").refusals().toString().contains("belongs to node worker-1"));
    Disk disk = cluster.getNode("worker-0").getDisks().getFirst();
    assertThatThrownBy(() -> disk.deleteDirectory("loads")).hasMessageContaining("worker-1");

    mountFileSystem(mountPoint, DISK);
    InProcessCluster.waitUntil(
        "worker-0 accepts its own disk", () -> getDiskStatus("worker-0").hasUsableDisk());
    assertThat(cluster.getNode("worker-0").getRestartRequest()).isNotDone();
  }

  @Test
  void directoriesThatWereCopiedToAnotherFileSystemSupersedeTheirOriginals() throws IOException {
    startWithMountedDisks(1, 1);
    commitLoad(0);
    stopWorkers();
    for (Path mountPoint : listMountPoints()) {
      copyDirectory(mountPoint.resolveSibling(DISK), mountPoint.resolveSibling(PARENT));
    }
    mountFileSystems(PARENT);
    startWorkers();
    commitLoad(1);
    assertLoads(0, 1);

    stopWorkers();
    mountFileSystems(DISK);
    startWorkers();
    InProcessCluster.waitUntil(
        "the originals are refused",
        () -> WORKER_IDS.stream().noneMatch(id -> getDiskStatus(id).hasUsableDisk()));
  }
}
