package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two workers start while writable directories stand in for their last disks. */
class LateMountTest extends MountFixture {
  @Test
  void loadAvoidsTheDirectoriesOfAbsentDisks() throws Exception {
    loadAndUnmountDisks(2, 2);
    deleteDiskRecords();
    assertThat(loadWithoutDisks()).isEmpty();
  }

  @Test
  void loadAvoidsTheOnlyAbsentDiskOfThree() throws Exception {
    loadAndUnmountDisks(3, 3);
    deleteDiskRecords();
    assertThat(loadWithoutDisks()).isEmpty();
  }

  @Test
  void loadAvoidsTheDirectoryOfAWorkersOnlyDisk() throws Exception {
    loadAndUnmountDisks(1, 1, 1, 1);
    deleteDiskRecords();
    assertThat(loadWithoutDisks()).isEmpty();
  }

  @Test
  void loadAvoidsMountPointsThatAnEarlierReleaseHasOpened() throws Exception {
    loadAndUnmountDisks(2, 2);
    deleteDiskRecords();
    for (Path mountPoint : listMountPoints()) {
      Files.copy(mountPoint.resolveSibling(DISK + "/node.toml"), mountPoint.resolve("node.toml"));
    }
    assertThat(loadWithoutDisks()).isEmpty();
  }

  @Test
  void loadAvoidsMountPointsWithThePartsOfAnEarlierAbsence() throws Exception {
    loadAndUnmountDisks(2, 2);
    String partName = writeRemnants(1);
    assertThat(loadWithoutDisks()).allMatch(partName::equals);
  }

  @Test
  void loadAfterAnUpgradeAvoidsMountPointsWithThePartsOfAnEarlierAbsence() throws Exception {
    loadAndUnmountDisks(2, 2);
    deleteDiskRecords();
    String partName = writeRemnants(1);
    assertThat(loadWithoutDisks()).allMatch(partName::equals);
  }

  private void loadAndUnmountDisks(Integer... diskCounts) throws IOException, SQLException {
    startWithMountedDisks(diskCounts);
    insertRows();
    stopWorkers();
    mountFileSystems(PARENT);
  }

  /** Returns the data files that mounting the disks would hide. */
  private List<String> loadWithoutDisks() throws SQLException {
    startWorkers();
    insertRows();
    return listDataFiles();
  }
}
