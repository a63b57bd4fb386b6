package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.DiskIdFile;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** At the first start after an upgrade, the files do not tell whether a disk is absent. */
class UpgradeDiskEvidenceTest extends MountFixture {
  private static final String FSTAB_PROPERTY = "trivet.fstabFile";
  private static final String LATE_DISK = "late-disk";

  @Test
  void loadAvoidsAMountPointWhoseAbsentDiskHasNoSection() throws Exception {
    startWithMountedDisks(2, 2);
    removeDiskIds();
    unmountDisks();
    startWorkers();
    cluster.waitUntilReady();

    insertRows();

    List<String> fileNames = listDataFiles();
    ExpectedFailure.assertBugShows(1410, "\\.data", () -> assertThat(fileNames).isEmpty());
  }

  @Test
  @ResourceLock(FSTAB_PROPERTY)
  void loadAvoidsAMountPointThatFstabNames() throws Exception {
    startWithMountedDisks(2, 2);
    removeDiskIds();
    unmountDisks();
    StringBuilder fstab = new StringBuilder("/dev/root / ext4 defaults 0 1\n");
    for (Path mountPoint : listMountPoints()) {
      String realPath = mountPoint.toRealPath().toString();
      fstab.append("LABEL=data\t%s/ xfs nofail 0 2\n".formatted(realPath.replace("-", "\\055")));
      fstab.append("# LABEL=old %s xfs nofail 0 2\n".formatted(mountPoint.getParent()));
      fstab.append("LABEL=prefix %s xfs nofail 0 2\n".formatted(mountPoint.resolveSibling("disk")));
    }
    // Concurrent tests have no directory below those mount points.
    System.setProperty(
        FSTAB_PROPERTY, Files.writeString(directory.resolve("fstab"), fstab).toString());
    try {
      startWorkers();
      cluster.waitUntilReady();
      insertRows();

      assertThat(listDataFiles()).isEmpty();
      assertThat(getDiskStatus("worker-0").refusals()).singleElement().asString().contains("fstab");
      mountFileSystems(DISK);
      InProcessCluster.waitUntil(
          "the disks are accepted",
          () -> WORKER_IDS.stream().allMatch(id -> getDiskStatus(id).refusals().isEmpty()));
    } finally {
      System.clearProperty(FSTAB_PROPERTY);
    }
  }

  /** Bug 3100. */
  @Test
  @ResourceLock(FSTAB_PROPERTY)
  void newWorkerUsesADiskThatIsMountedAfterItHasBecomeAMember() throws Exception {
    Path mountPoint = directory.resolve("worker-0/disk-1");
    mountFileSystem(mountPoint, PARENT);
    String fstab = "LABEL=data %s xfs nofail 0 2\n".formatted(mountPoint.toRealPath());
    System.setProperty(
        FSTAB_PROPERTY, Files.writeString(directory.resolve("fstab"), fstab).toString());
    try {
      startClusterWithTable(InProcessOptions.ofWorkers(2).withDiskCounts(2, 2));
      stopWorkers();
      startWorkers();
      cluster.waitUntilReady();
      insertRows();
      assertThat(new Disk(mountPoint).list("loads")).isEmpty();
      assertThat(getDiskStatus("worker-0").refusals()).singleElement().asString().contains("fstab");

      mountFileSystem(mountPoint, DISK);

      InProcessCluster.waitUntil(
          "the disk is accepted", () -> getDiskStatus("worker-0").refusals().isEmpty());
      insertRows();
      assertThat(new Disk(mountPoint).list("loads")).isNotEmpty();
    } finally {
      System.clearProperty(FSTAB_PROPERTY);
    }
  }

  @Test
  void rowsThatLateMountsHideOnBothReplicasAreCopiedToTheNewDisks() throws Exception {
    startWithMountedDisks(1, 1);
    stopWorkers();
    cluster.setFileSystemIdReader(UpgradeDiskEvidenceTest::readRootOrLateDiskId);
    startWorkers();
    cluster.waitUntilReady();
    insertRows();
    waitForExactlyTwoCopies();

    mountFileSystems(LATE_DISK);

    assertRowsAreReadable();
    InProcessCluster.waitUntil(
        "both new disks have files",
        () -> listMountPoints().stream().noneMatch(root -> new Disk(root).list("loads").isEmpty()));
    waitForExactlyTwoCopies();
    stopWorkers();
    startWorkers();
    cluster.waitUntilReady();
    assertRowsAreReadable();
  }

  @Test
  void workerThatLostItsFilesKeepsItsDisks() throws Exception {
    startWithMountedDisks(2, 2);
    insertRows();
    removeDiskIds();
    List<Path> roots = cluster.getConfig("worker-0").dataDirectories();
    roots.forEach(root -> new Disk(root).deleteDirectory("loads"));

    startWorkers();

    InProcessCluster.waitUntil(
        "worker-0 has accepted or refused its directories",
        () ->
            Files.exists(roots.getFirst().resolve(DiskIdFile.FILE_NAME))
                || !getDiskStatus("worker-0").refusals().isEmpty());
    var refusals = getDiskStatus("worker-0").refusals();
    ExpectedFailure.assertBugShows(2319, "lacks sections", () -> assertThat(refusals).isEmpty());
  }

  private void assertRowsAreReadable() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("SET trivet.result_cache = off");
      client.assertRows("SELECT count(DISTINCT id) FROM t AS t(id)", "100000");
    }
  }

  private static String readRootOrLateDiskId(Path path) {
    try {
      return path.toRealPath().endsWith(LATE_DISK) ? LATE_DISK : "/ (inode 2)";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
