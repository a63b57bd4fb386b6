package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Retention;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.TableSpace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk of a running worker is replaced, emptied, detached or unwritable. */
class LiveDiskFailureTest extends MountFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runningWorkerCatchesUpWithoutARead(boolean isReplaced) throws Exception {
    startWithMountedDisks(2, 2);
    insertRows();
    Path mountPoint = listMountPoints().getFirst();
    if (isReplaced) {
      mountFileSystem(mountPoint, "replacement");
      DiskFormatter.formatDirectory(mountPoint);
    } else {
      new Disk(mountPoint).deleteDirectory("loads");
    }
    Disk otherDisk = cluster.getNode("worker-0").getDisks().getFirst();
    var oldNames = otherDisk.list("loads");
    InProcessCluster.waitUntil(
        "the load has new files",
        () -> {
          // This read defers the first checksum pass, which waits for idle disks.
          otherDisk.readFile("node.toml", new IoAccount());
          return otherDisk.list("loads").stream().noneMatch(oldNames::contains);
        });
    waitForExactlyTwoCopies();
    cluster.killNode("worker-1");
    try (var snapshot = openSnapshot(COORDINATOR)) {
      assertThat(scanRows(snapshot, "worker-0")).hasSize(100_000);
    }
  }

  @Test
  void detachedDiskReleasesNoRetainedRows() throws Exception {
    startWithDroppedTable(1);
    cluster.setFileSystemIdReader(_ -> DISK);
    cluster.killNode("worker-0");
    restartNode("worker-0");
    Path mountPoint = listMountPoints().getFirst();
    Files.delete(mountPoint);
    Files.createSymbolicLink(mountPoint, mountPoint.resolveSibling("detached/disk"));
    assertRoundsRetainRows();
  }

  @Test
  void unwritableDiskReleasesNoRetainedRows() throws Exception {
    startWithDroppedTable(2);
    for (Disk disk : cluster.getNode("worker-0").getDisks()) {
      // Each disk is 70% full.
      disk.setMaxFreeBytes(disk.listFileSizes().sum() * 3 / 7);
    }
    cluster.getNode("worker-0").getDisks().getLast().setFault(DiskFault.FULL);
    // A write must reach the disk, and the first disk of a file rotates.
    executeSql("CREATE TABLE other (id int)");
    executeSql("INSERT INTO other VALUES (1)");
    executeSql("INSERT INTO other VALUES (2)");
    assertRoundsRetainRows();
  }

  @Test
  void workerThatStartsWithoutADiskReportsItsAbsence() throws Exception {
    startWithMountedDisks(2, 2);
    cluster.killNode("worker-0");
    Path mountPoint = listMountPoints().getFirst();
    Files.delete(mountPoint);
    Files.createSymbolicLink(mountPoint, mountPoint.resolveSibling("detached/disk"));
    restartNode("worker-0");

    assertThat(cluster.getNode("worker-0").getDisks()).hasSize(1);
    assertThat(measureSpace("worker-0").hasAllDisks()).isFalse();
    assertThat(measureSpace("worker-1").hasAllDisks()).isTrue();
  }

  @Test
  void diskThatFailsRequestsButReportsItsSpaceCountsAsAbsent() throws Exception {
    startWithMountedDisks(2, 2);
    cluster.getNode("worker-0").getDisks().getLast().setFault(DiskFault.FAILED);
    // The rows reach both disks.
    executeSql("CREATE TABLE other AS SELECT md5(i::text) FROM generate_series(1, 100000) s(i)");

    assertThat(measureSpace("worker-0").hasAllDisks()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"62, true", "72, true", "72, false"})
  void replacementOfAFullDiskEndsAndReleasesNoRetainedRows(int usedPercent, boolean isStopped)
      throws Exception {
    startWithDroppedTable(2);
    Disk firstDisk = cluster.getNode("worker-0").getDisks().getFirst();
    long capacityBytes = firstDisk.listFileSizes().sum() * 100 / usedPercent;
    List<String> oldNames = firstDisk.list("loads");
    if (isStopped) {
      // No repair starts before the capacities are set.
      cluster.getWorkerIds().forEach(cluster::killNode);
    } else {
      cluster.killNode("worker-1");
    }
    Path mountPoint = listMountPoints().getFirst();
    mountFileSystem(mountPoint, "replacement");
    DiskFormatter.formatDirectory(mountPoint);
    if (isStopped) {
      cluster.startNode("worker-0");
    }
    List<Disk> disks = cluster.getNode("worker-0").getDisks();
    disks.forEach(disk -> disk.setCapacityBytes(capacityBytes));
    cluster.startNode("worker-1");

    InProcessCluster.waitUntil(
        "the old parts are deleted",
        () -> disks.getFirst().list("loads").stream().noneMatch(oldNames::contains));
    waitForExactlyTwoCopies();
    assertRoundsRetainRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partsOfFilesThatWereDeletedWithoutTheirDiskAreDeletedAfterItsMount(boolean startsWithoutDisk)
      throws Exception {
    startWithDroppedTable(2);
    Path mountPoint = listMountPoints().getFirst();
    Disk firstDisk = new Disk(cluster.getConfig("worker-0").dataDirectories().getFirst());
    List<String> firstNames = firstDisk.list("loads");
    List<String> absentNames = new Disk(mountPoint).list("loads");
    assertThat(absentNames).isNotEmpty().hasSameSizeAs(firstNames);
    mountFileSystem(mountPoint, PARENT);
    if (startsWithoutDisk) {
      cluster.killNode("worker-0");
      cluster.startNode("worker-0");
    }
    InProcessCluster.waitUntil(
        "repair has replaced the files",
        () -> firstDisk.list("loads").stream().noneMatch(firstNames::contains));
    // The leader learns of the new files only after the old ones are deleted.
    cluster.waitUntilReady();

    mountFileSystem(mountPoint, DISK);
    InProcessCluster.waitUntil(
        "the other parts are deleted",
        () -> new Disk(mountPoint).list("loads").stream().noneMatch(absentNames::contains));
  }

  private TableSpace measureSpace(String workerId) {
    return cluster.getWorker(workerId).getStorage().listInventory().space();
  }

  private void startWithDroppedTable(int diskCount) throws Exception {
    startWithMountedDisks(diskCount, diskCount);
    executeSql("CREATE TABLE dropped AS SELECT md5(i::text) FROM generate_series(1, 100000) s(i)");
    executeSql("DROP TABLE dropped");
  }

  private void assertRoundsRetainRows() {
    AtomicInteger roundCount = new AtomicInteger();
    cluster
        .getNode("worker-1")
        .getTransport()
        .setRequestInterceptor(
            request -> roundCount.addAndGet(request instanceof BeginRound ? 1 : 0));
    InProcessCluster.waitUntil("two rounds have ended", () -> roundCount.get() > 2);
    Retention retention =
        cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState().retention();
    assertThat(retention.listDroppedTables()).hasSize(1);
  }
}
