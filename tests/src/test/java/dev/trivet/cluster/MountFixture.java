package dev.trivet.cluster;

import dev.trivet.catalog.Change;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.DiskIdFile;
import dev.trivet.node.DiskMessages.DiskStatus;
import dev.trivet.node.DiskMessages.GetDiskStatus;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;

/**
 * The last data directories of two workers are symbolic links. Each target is a file system with an
 * injected id, so replacing a link acts like a mount.
 */
abstract class MountFixture extends LoadFixture {
  static final List<String> WORKER_IDS = List.of("worker-0", "worker-1");
  static final String DISK = "original-disk";
  static final String PARENT = "parent-file-system";

  void startWithMountedDisks(Integer... diskCounts) throws IOException {
    startWithMountedDisks(InProcessOptions.ofWorkers(diskCounts.length).withDiskCounts(diskCounts));
  }

  void startWithMountedDisks(InProcessOptions options) throws IOException {
    cluster = InProcessCluster.start(directory, options);
    tableId = createTable(COORDINATOR, "t");
    cluster.getWorkerIds().forEach(cluster::killNode);
    for (Path mountPoint : listMountPoints()) {
      Files.move(mountPoint, mountPoint.resolveSibling(DISK));
    }
    mountFileSystems(DISK);
    cluster.setFileSystemIdReader(MountFixture::readTargetName);
    cluster.getWorkerIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  void mountFileSystems(String fileSystemId) throws IOException {
    for (Path mountPoint : listMountPoints()) {
      mountFileSystem(mountPoint, fileSystemId);
    }
  }

  static void mountFileSystem(Path mountPoint, String fileSystemId) throws IOException {
    Path target = Files.createDirectories(mountPoint.resolveSibling(fileSystemId));
    Files.move(
        Files.createSymbolicLink(mountPoint.resolveSibling("link"), target),
        mountPoint,
        StandardCopyOption.ATOMIC_MOVE);
  }

  void stopWorkers() {
    WORKER_IDS.forEach(cluster::killNode);
    waitUntilWorkersAreDown();
  }

  void waitUntilWorkersAreDown() {
    InProcessCluster.waitUntil(
        "both workers are down",
        () -> WORKER_IDS.stream().noneMatch(getMembership().getAdmittedIds()::contains));
  }

  void startWorkers() {
    WORKER_IDS.forEach(cluster::startNode);
    for (String workerId : WORKER_IDS) {
      InProcessCluster.waitUntil(
          workerId + " is up or has no usable disk",
          () -> getMembership().isUp(workerId) || !getDiskStatus(workerId).hasUsableDisk());
    }
  }

  /** Writes a part of the first load below each mount point, and returns its file name. */
  String writeRemnants(long fileId) throws IOException {
    long loadId =
        cluster
            .getCoordinator(COORDINATOR)
            .getCatalog()
            .getLocalState()
            .getLiveLoads()
            .keySet()
            .iterator()
            .next();
    String partName = loadId + "-" + fileId + "-1of2.data";
    for (Path mountPoint : listMountPoints()) {
      Path loadsDirectory = Files.createDirectories(mountPoint.resolve("loads"));
      Files.write(loadsDirectory.resolve(partName), new byte[1000]);
    }
    return partName;
  }

  /** The catalog of an earlier release has none. */
  void deleteDiskRecords() {
    cluster
        .getCoordinator(COORDINATOR)
        .getCatalog()
        .commitChanges(
            WORKER_IDS.stream().map(id -> new Change.RecordDisks(id, List.of())).toList());
  }

  void removeDiskIds() throws IOException {
    stopWorkers();
    deleteDiskRecords();
    for (String workerId : WORKER_IDS) {
      for (Path root : cluster.getConfig(workerId).dataDirectories()) {
        Files.delete(root.resolve(DiskIdFile.FILE_NAME));
      }
    }
  }

  void unmountDisks() throws IOException {
    for (Path mountPoint : listMountPoints()) {
      unmountDisk(mountPoint);
    }
  }

  /** The earlier release has also started below {@code mountPoint}. */
  static void unmountDisk(Path mountPoint) throws IOException {
    mountFileSystem(mountPoint, PARENT);
    Files.copy(mountPoint.resolveSibling(DISK + "/node.toml"), mountPoint.resolve("node.toml"));
  }

  Membership getMembership() {
    return cluster.getCoordinator(COORDINATOR).getMembership();
  }

  DiskStatus getDiskStatus(String workerId) {
    return Futures.await(
        cluster.getNode(workerId).getTransport().call(workerId, new GetDiskStatus()));
  }

  List<Path> listMountPoints() {
    return WORKER_IDS.stream()
        .map(id -> cluster.getConfig(id).dataDirectories().getLast())
        .toList();
  }

  List<String> listDataFiles() {
    return listMountPoints().stream()
        .flatMap(root -> new Disk(root).list("loads").stream())
        .toList();
  }

  /** The rows fill several stripes. */
  void insertRows() throws SQLException {
    executeSql("INSERT INTO t SELECT * FROM generate_series(0, 99999)");
  }

  void executeSql(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(sql);
    }
  }

  private static String readTargetName(Path root) {
    try {
      return root.toRealPath().toFile().getName();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
