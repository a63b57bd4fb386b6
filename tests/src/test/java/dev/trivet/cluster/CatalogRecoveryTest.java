package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.storage.file.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt and unsynced files in the coordinators' catalog directories. */
class CatalogRecoveryTest extends ClusterFixture {
  private static final String GROUP_DIRECTORY = "catalog/00000000-0000-0000-0000-000000000001";
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 512;
  private static final int CONCURRENT_COMMIT_COUNT = 16;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void previousSnapshotAndLogReplaceATruncatedSnapshot(int coordinatorCount) throws IOException {
    startCluster(coordinatorCount, 2);
    // Each term has its own log segment, so a purge up to the second snapshot would delete table u.
    createTable(cluster.waitForLeader(), "t");
    forceSnapshot();
    createTable(cluster.waitForLeader(), "u");
    restartCoordinators();
    forceSnapshot();
    createTable(cluster.waitForLeader(), "v");
    killCoordinators();
    for (String nodeId : cluster.getCoordinatorIds()) {
      truncateFile(listSnapshots(nodeId).getLast());
    }
    startCoordinators();
    assertTableNames("t", "u", "v");
  }

  @Test
  void snapshotWithALongNameIsReadable() {
    startCluster(1, 2);
    String longName = "n".repeat(60_000);
    createTable(cluster.waitForLeader(), longName);
    purgeFirstSegment();
    restartCoordinators();
    assertTableNames(longName);
  }

  @Test
  void termFilesThatAFailedWriteLeftEmptyAreRepaired() throws IOException {
    startCluster(3, 2);
    createTable(cluster.waitForLeader(), "t");
    killCoordinators();
    for (String nodeId : cluster.getCoordinatorIds()) {
      Files.writeString(getGroupDirectory(nodeId).resolve("current/raft-meta"), "");
    }
    startCoordinators();
    createTable(cluster.waitForLeader(), "u");
    assertTableNames("t", "u");
  }

  @Test
  void coordinatorWithPurgedLogRecoversFromUnreadableSnapshots() throws IOException {
    startCluster(3, 2);
    createTable(cluster.waitForLeader(), "t");
    purgeFirstSegment();
    String followerId = getFollowerIds().getFirst();

    cluster.killNode(followerId);
    Files.writeString(Path.of(listSnapshots(followerId).getLast() + ".md5"), "not a digest");
    cluster.startNode(followerId);
    assertTableNames("t");
    assertThat(listFiles(followerId, ".*/catalog.corrupt/.*")).isEmpty();

    // The leader finds its own latest snapshot corrupt when the follower refuses it.
    flipBytes(cluster.waitForLeader(), ".*/" + getLatestName(cluster.waitForLeader()), 100);
    cluster.killNode(followerId);
    truncateSnapshots(followerId);
    cluster.startNode(followerId);
    assertTableNames("t");
    assertThat(listFiles(followerId, ".*/catalog.corrupt/.*")).isNotEmpty();
  }

  /** Without a history file, only the gap before the log shows that entries are missing. */
  @Test
  void gapBeforeThePurgedLogIsDetectedWithoutAHistoryFile() throws IOException {
    startCluster(1, 1);
    createTable("coordinator-0", "t");
    purgeFirstSegment();
    killCoordinators();
    truncateSnapshots("coordinator-0");
    Files.deleteIfExists(
        cluster
            .getConfig("coordinator-0")
            .dataDirectories()
            .getFirst()
            .resolve(HistoryFile.FILE_NAME));

    assertFails(SqlState.IO_ERROR, "adjoin", () -> cluster.startNode("coordinator-0"));
  }

  @Test
  void corruptCoordinatorsKeepTheirFilesUntilAPeerHasEveryCommit() throws IOException {
    startCluster(3, 2);
    purgeFirstSegment();
    String leaderId = cluster.waitForLeader();
    String followerId = getFollowerIds().getFirst();
    cluster.partitionNodes(Set.of(getFollowerIds().getLast()));
    createTable(leaderId, "t");
    killCoordinators();
    cluster.healNetwork();
    saveDisks(leaderId);
    truncateSnapshots(leaderId);
    truncateSnapshots(followerId);
    cluster.getCoordinatorIds().forEach(cluster::startNode);

    assertFails(SqlState.CANNOT_CONNECT_NOW, "catalog is corrupt", () -> openSnapshot(followerId));
    assertThat(listFiles(followerId, ".*/catalog.corrupt/.*")).isEmpty();
    cluster.killNode(leaderId);
    restoreDisks(leaderId);
    cluster.startNode(leaderId);
    assertTableNames("t");
  }

  /** An injected power loss removes a marker file unless its directory was synced after it. */
  @Test
  void directoriesAreSyncedAfterANewSegmentAndAReceivedSnapshot() {
    startCluster(3, 2);
    purgeFirstSegment();
    String followerId = getFollowerIds().getFirst();
    killCoordinators();
    eraseDisks(followerId);
    cluster.startNode(followerId);
    Disk disk = cluster.getNode(followerId).getDisks().getFirst();
    List<String> markerNames = List.of("marker", "current/marker");
    for (String name : markerNames) {
      try (DiskFile marker = disk.create(GROUP_DIRECTORY + "/" + name)) {
        marker.sync();
      }
    }
    startCoordinators();
    assertThat(listSnapshots(followerId)).hasSize(1);
    cluster.cutPower(List.of(followerId));
    assertThat(markerNames).allMatch(name -> disk.exists(GROUP_DIRECTORY + "/" + name));
  }

  /** Only a segment of an earlier term is closed, and it is purged by the second snapshot. */
  private void purgeFirstSegment() {
    restartCoordinators();
    forceSnapshot();
    forceSnapshot();
    for (String nodeId : cluster.getCoordinatorIds()) {
      Disk disk = cluster.getNode(nodeId).getDisks().getFirst();
      InProcessCluster.waitUntil(
          "the first log segment of " + nodeId + " is purged",
          () ->
              disk.list(GROUP_DIRECTORY + "/current").stream()
                  .noneMatch(name -> name.startsWith("log_0-")));
    }
  }

  private void forceSnapshot() {
    Catalog catalog = cluster.getCoordinator(cluster.waitForLeader()).getCatalog();
    List<String> nodeIds = cluster.getCoordinatorIds();
    List<String> oldNames = nodeIds.stream().map(this::getLatestName).toList();
    for (int count = 0;
        nodeIds.stream().map(this::getLatestName).anyMatch(oldNames::contains);
        count += CONCURRENT_COMMIT_COUNT) {
      assertThat(count).isLessThan(8 * SNAPSHOT_INTERVAL_ENTRIES);
      Futures.awaitAll(
          Stream.generate(() -> Futures.supplyAsync(() -> catalog.commitChanges(List.of())))
              .limit(CONCURRENT_COMMIT_COUNT)
              .toList());
    }
  }

  private void restartCoordinators() {
    killCoordinators();
    startCoordinators();
  }

  private void killCoordinators() {
    cluster.getCoordinatorIds().forEach(cluster::killNode);
  }

  private void startCoordinators() {
    cluster.getCoordinatorIds().stream()
        .filter(nodeId -> !cluster.isRunning(nodeId))
        .forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private void assertTableNames(String... expectedNames) {
    cluster.waitUntilReady();
    for (String nodeId : cluster.getCoordinatorIds()) {
      try (CatalogSnapshot snapshot = openSnapshot(nodeId)) {
        assertThat(snapshot.getTables()).map(Table::name).containsExactly(expectedNames);
      }
    }
  }

  private Path getGroupDirectory(String nodeId) {
    return cluster.getConfig(nodeId).dataDirectories().getFirst().resolve(GROUP_DIRECTORY);
  }

  /** Returns the snapshot files, oldest first. The node may be running. */
  private List<Path> listSnapshots(String nodeId) {
    Path snapshotDirectory = getGroupDirectory(nodeId).resolve("sm");
    return Stream.ofNullable(snapshotDirectory.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.matches("snapshot\\.[0-9_]+"))
        .sorted(Comparator.comparingLong(name -> Long.parseLong(name.replaceAll(".*_", ""))))
        .map(snapshotDirectory::resolve)
        .toList();
  }

  private String getLatestName(String nodeId) {
    List<Path> files = listSnapshots(nodeId);
    return files.isEmpty() ? "" : files.getLast().getFileName().toString();
  }

  private void truncateSnapshots(String nodeId) throws IOException {
    for (Path file : listSnapshots(nodeId)) {
      truncateFile(file);
    }
  }

  private static void truncateFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
  }
}
