package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Disk;
import dev.trivet.node.NodeState;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Another cluster's disk appears at the data directory of a running node, as by a late mount. */
class ReplacedDirectoryTest extends LoadFixture {
  private static final CatalogHistory OTHER_HISTORY =
      CatalogHistory.EMPTY.withEntry(CatalogHistory.MIN_ID_OFFSET, 1);

  @Test
  void workerKeepsTheOtherClustersIdentity() throws IOException {
    startCluster(1, 1);
    Disk other = replaceRunningDirectory("worker-0");

    createTable(COORDINATOR, "t");

    assertThat(new HistoryFile(List.of(other)).getHistory()).isEqualTo(OTHER_HISTORY);
  }

  @Test
  void workerNeitherListsNorChangesTheOtherClustersFiles() throws IOException {
    startCluster(1, 1);
    Path file = Files.createFile(replaceRunningDirectory("worker-0").getRoot().resolve("kept"));
    Disk disk = cluster.getNode("worker-0").getDisks().getFirst();

    assertFails(SqlState.IO_ERROR, "another cluster", () -> disk.list("loads"));
    assertFails(SqlState.IO_ERROR, "another cluster", () -> disk.create("added").close());
    assertFails(SqlState.IO_ERROR, "another cluster", () -> disk.delete("kept"));
    assertThat(file).exists();
  }

  @Test
  void coordinatorClosesItsCatalog() throws IOException {
    startCluster(1, 1);
    Disk other = replaceRunningDirectory(COORDINATOR);

    InProcessCluster.waitUntil(
        "the catalog is closed",
        () -> cluster.getCoordinator(COORDINATOR).getStatus().state() != NodeState.READY);

    assertFails(SqlState.CANNOT_CONNECT_NOW, "mounted over", () -> openSnapshot(COORDINATOR));
    assertThat(new HistoryFile(List.of(other)).getHistory()).isEqualTo(OTHER_HISTORY);
  }

  /** Uses a symbolic link, because that can be replaced atomically. */
  private Disk replaceRunningDirectory(String nodeId) throws IOException {
    Disk other = new Disk(directory.resolve("other"));
    new HistoryFile(List.of(other)).replaceHistory(OTHER_HISTORY);
    Path root = cluster.getNode(nodeId).getDisks().getFirst().getRoot();
    cluster.killNode(nodeId);
    Files.createSymbolicLink(root, Files.move(root, directory.resolve("hidden")));
    restartNode(nodeId);
    cluster.waitUntilReady();
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), other.getRoot()),
        root,
        StandardCopyOption.ATOMIC_MOVE);
    return other;
  }
}
