package dev.trivet.cluster;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.StorageMessages.ListInventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The last data directories of two workers are mount points in an injected mount table. */
class AbsentDiskTest extends LoadFixture {
  private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1");

  @Test
  void loadAvoidsWorkersWhoseOnlyDisksAreAbsent() throws IOException {
    startWithMountedDisks(InProcessOptions.ofWorkers(4).withDiskCounts(1, 1, 1, 1));
    commitLoad(0);
    stopWorkers();
    unmountDisks();
    // In the second start, the directories have the files of the first.
    startWorkers();
    stopWorkers();
    startWorkers();

    commitLoad(1);
    assertThat(listDataFiles()).isEmpty();

    mountDisks();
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
    startWithMountedDisks(InProcessOptions.ofWorkers(2).withDiskCounts(2, 2));
    commitLoad(0);
    cluster.getNodeIds().forEach(cluster::killNode);
    unmountDisks();
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    startWorkers();
    executeSql("TRUNCATE t");
    InProcessCluster.waitUntil(
        "no file shows the absence of a disk",
        () ->
            WORKER_IDS.stream()
                .allMatch(id -> cluster.getNode(id).getDisks().getFirst().list("loads").isEmpty()));

    executeSql("INSERT INTO t SELECT * FROM generate_series(0, 99999)");
    commitLoad(100);
    assertThat(listDataFiles()).isEmpty();

    writeMountTable(listMountPoints());
    InProcessCluster.waitUntil(
        "a load uses a mounted disk",
        () -> {
          commitLoad(101);
          return !listDataFiles().isEmpty();
        });
  }

  @Test
  void emptyDiskAtTheSameMountPointCatchesUp() throws IOException {
    startWithMountedDisks(InProcessOptions.ofWorkers(2).withDiskCounts(1, 1));
    commitLoad(0);
    stopWorkers();
    Path mountPoint = listMountPoints().getFirst();
    Files.move(mountPoint, mountPoint.resolveSibling("unmounted"));
    startWorkers();
    waitForExactlyTwoCopies();
  }

  @Test
  void directoriesThatWereCopiedToTheParentFileSystemAreUsed() throws IOException {
    startWithMountedDisks(InProcessOptions.ofWorkers(2).withDiskCounts(1, 1));
    commitLoad(0);
    stopWorkers();
    writeMountTable(List.of());
    startWorkers();
    commitLoad(1);
    assertLoads(0, 1);
  }

  @Test
  void loadAvoidsABindMountOfAnEmptyMountPoint() throws IOException {
    startWithMountedDisks(InProcessOptions.ofWorkers(4).withDiskCounts(1, 1, 1, 1));
    commitLoad(0);
    stopWorkers();
    Path tableFile = directory.resolve("mountinfo");
    String bindMounts = Files.readString(tableFile).replaceAll("8:0 / (/\\S)", "8:0 /mnt/disk $1");
    unmountDisks();
    Files.writeString(tableFile, bindMounts);
    startWorkers();
    commitLoad(1);

    assertBugShows(750, "Expecting empty", () -> assertThat(listDataFiles()).isEmpty());
  }

  private void startWithMountedDisks(InProcessOptions options) throws IOException {
    cluster = InProcessCluster.start(directory.resolve("with space"), options);
    tableId = createTable(COORDINATOR, "t");
    stopWorkers();
    writeMountTable(listMountPoints());
    startWorkers();
    cluster.waitUntilReady();
  }

  private void stopWorkers() {
    WORKER_IDS.forEach(cluster::killNode);
    InProcessCluster.waitUntil(
        "both workers are down",
        () -> WORKER_IDS.stream().noneMatch(getMembership().getAdmittedIds()::contains));
  }

  private void startWorkers() {
    WORKER_IDS.forEach(cluster::startNode);
    for (String workerId : WORKER_IDS) {
      InProcessCluster.waitUntil(
          workerId + " is admitted or has no usable disk",
          () -> getMembership().getAdmittedIds().contains(workerId) || getFreeBytes(workerId) == 0);
    }
  }

  private Membership getMembership() {
    return cluster.getCoordinator(COORDINATOR).getMembership();
  }

  private long getFreeBytes(String workerId) {
    return Futures.await(
            cluster.getNode(workerId).getTransport().call(workerId, new ListInventory()))
        .freeBytes();
  }

  private void unmountDisks() throws IOException {
    for (Path mountPoint : listMountPoints()) {
      Files.move(mountPoint, mountPoint.resolveSibling("unmounted"));
    }
    writeMountTable(List.of());
  }

  private void mountDisks() throws IOException {
    for (Path mountPoint : listMountPoints()) {
      // Only the data files, because a running worker would create a missing root again.
      Files.move(
          mountPoint.resolveSibling("unmounted").resolve("loads"),
          mountPoint.resolve("loads"),
          StandardCopyOption.ATOMIC_MOVE);
    }
    writeMountTable(listMountPoints());
  }

  private void writeMountTable(List<Path> mountPoints) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path mountPoint : Stream.concat(Stream.of(Path.of("/")), mountPoints.stream()).toList()) {
      String field = mountPoint.toRealPath().toString().replace(" ", "\\040");
      text.append("2 1 8:0 / ").append(field).append(" rw - ext4 /dev/sda rw\n");
    }
    cluster.setMountTableFile(
        Files.move(
            Files.writeString(directory.resolve("mountinfo.tmp"), text),
            directory.resolve("mountinfo"),
            StandardCopyOption.ATOMIC_MOVE));
  }

  private List<Path> listMountPoints() {
    return WORKER_IDS.stream()
        .map(id -> cluster.getConfig(id).dataDirectories().getLast())
        .toList();
  }

  private List<String> listDataFiles() {
    return listMountPoints().stream()
        .flatMap(root -> new Disk(root).list("loads").stream())
        .toList();
  }

  private void executeSql(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(sql);
    }
  }
}
