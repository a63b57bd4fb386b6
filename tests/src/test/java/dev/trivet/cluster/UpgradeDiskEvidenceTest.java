package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.DiskIdFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** At the first start after an upgrade, the files do not tell whether a disk is absent. */
class UpgradeDiskEvidenceTest extends MountFixture {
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
        "trivet.fstabFile", Files.writeString(directory.resolve("fstab"), fstab).toString());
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
      System.clearProperty("trivet.fstabFile");
    }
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
}
