package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Disk;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both workers start while empty, writable directories stand in for some of their disks. */
class LateMountTest extends LoadFixture {
  private static final String OLD_PART_SUFFIX = "-1-1of2.data";

  @Test
  void loadAvoidsTheDirectoriesOfAbsentDisks() throws Exception {
    assertThat(loadWithoutLastDisks(2, false)).isEmpty();
  }

  @Test
  void loadAvoidsMountPointsWithThePartsOfAnEarlierAbsence() throws Exception {
    assertThat(loadWithoutLastDisks(2, true)).allMatch(name -> name.endsWith(OLD_PART_SUFFIX));
  }

  @Test
  void loadAvoidsTheDirectoryOfAWorkersOnlyDisk() throws Exception {
    List<String> hiddenNames = loadWithoutLastDisks(1, false);
    ExpectedFailure.assertBugShows(
        512, "hidden files", () -> assertThat(hiddenNames).as("hidden files").isEmpty());
  }

  /** Returns the data files that mounting the disks would hide. */
  private List<String> loadWithoutLastDisks(int diskCount, boolean hasOldParts)
      throws IOException, SQLException {
    cluster =
        InProcessCluster.start(
            directory, InProcessOptions.ofWorkers(2).withDiskCounts(diskCount, diskCount));
    tableId = createTable(COORDINATOR, "t");
    insertRows();
    long loadId;
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      loadId = snapshot.getTable(tableId).loads().getFirst().loadId();
    }
    cluster.getWorkerIds().forEach(cluster::killNode);
    List<Path> mountPoints =
        cluster.getWorkerIds().stream()
            .map(workerId -> cluster.getConfig(workerId).dataDirectories().getLast())
            .toList();
    for (Path mountPoint : mountPoints) {
      Files.move(mountPoint, mountPoint.resolveSibling("unmounted"));
      if (hasOldParts) {
        Path loadsDirectory = Files.createDirectories(mountPoint.resolve("loads"));
        Files.write(loadsDirectory.resolve(loadId + OLD_PART_SUFFIX), new byte[1000]);
      }
    }
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    InProcessCluster.waitUntil("no worker is up", () -> membership.getUpWorkers().isEmpty());
    cluster.getWorkerIds().forEach(cluster::startNode);
    InProcessCluster.waitUntil("both workers are up", () -> membership.getUpWorkers().size() == 2);
    insertRows();
    return mountPoints.stream().flatMap(root -> new Disk(root).list("loads").stream()).toList();
  }

  /** The rows fill several stripes. */
  private void insertRows() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("INSERT INTO t SELECT * FROM generate_series(0, 99999)");
    }
  }
}
