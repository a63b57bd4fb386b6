package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.ReplacedCoordinatorTest.ProcessId;
import dev.trivet.cluster.ReplacedCoordinatorTest.Processes;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.NodeState;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.file.RecordFiles;
import dev.trivet.storage.table.CatalogHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Another cluster's disk appears at the data directory of a running node, as by a late mount. */
class ReplacedDirectoryTest extends LoadFixture {
  private static final String PROCESSES_FILE_NAME = "coordinator-processes";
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

  @Test
  void coordinatorKeepsTheOtherClustersListOfProcesses() throws IOException {
    startCluster(3, 1);
    Disk other = replaceRunningDirectory(COORDINATOR);
    String nodeId = "coordinator-1";
    ProcessId killed =
        new ProcessId(nodeId, cluster.getNode(nodeId).getTransport().getIncarnation());
    Disk workerDisk = cluster.getNode("worker-0").getDisks().getFirst();
    Supplier<Processes> readProcesses =
        () ->
            RecordFiles.readRecord(workerDisk, PROCESSES_FILE_NAME, Processes.class)
                .orElse(new Processes(Set.of(), Set.of(), Set.of()));
    InProcessCluster.waitUntil(
        "the process is recorded", () -> readProcesses.get().current().contains(killed));

    cluster.killNode(nodeId);
    cluster.startNode(nodeId);

    InProcessCluster.waitUntil(
        "the replacement is recorded", () -> readProcesses.get().replaced().contains(killed));
    ProcessId restarted =
        new ProcessId(nodeId, cluster.getNode(nodeId).getTransport().getIncarnation());
    assertThat(RecordFiles.readRecord(other, PROCESSES_FILE_NAME, Processes.class).stream())
        .noneMatch(processes -> processes.current().contains(restarted));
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
