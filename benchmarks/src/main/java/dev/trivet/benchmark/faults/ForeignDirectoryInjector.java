package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.FaultInjector.Remedy;
import dev.trivet.cluster.ResizeClient;
import dev.trivet.io.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Restarts a worker on the data directories that it had in another cluster or catalog history. */
record ForeignDirectoryInjector(FaultTarget target, ClusterInspector inspector) {
  private static final String FORK_BACKUP_NAME = "fork";

  /**
   * Creates the directories for those of {@code kinds} that need them. The target must have no
   * tables, and has none afterwards.
   */
  void prepareDirectories(List<FaultKind> kinds) throws IOException {
    if (kinds.contains(FaultKind.WORKER_DISK_OF_OTHER_CLUSTER)) {
      saveForeignDirectories(FaultKind.WORKER_DISK_OF_OTHER_CLUSTER);
      for (String nodeId : target.getNodeIds()) {
        getFiles(nodeId).eraseFiles();
      }
      startAllNodes();
    }
    if (kinds.contains(FaultKind.WORKER_DISK_OF_OTHER_HISTORY)) {
      killAllNodes();
      for (String nodeId : target.getNodeIds()) {
        getFiles(nodeId).saveBackup(FORK_BACKUP_NAME);
      }
      startAllNodes();
      saveForeignDirectories(FaultKind.WORKER_DISK_OF_OTHER_HISTORY);
      for (String nodeId : target.getNodeIds()) {
        getFiles(nodeId).restoreBackup(FORK_BACKUP_NAME);
      }
      startAllNodes();
    }
  }

  /** The remedy records which foreign files were deleted, and then does what an operator would. */
  Remedy restartWorker(FaultKind kind, String nodeId) throws IOException {
    NodeFiles files = getFiles(nodeId);
    target.killNode(nodeId);
    files.restoreBackup(kind.name());
    List<Path> foreignFiles = files.listFiles("loads");
    target.startNode(nodeId);
    return () -> {
      inspector.awaitForeignWorker(nodeId);
      // Several rounds of maintenance, each of which could delete the files.
      Clock.getSystemClock().sleep(target.getFailureTimeout());
      List<String> deletedFiles =
          foreignFiles.stream().filter(Files::notExists).map(Path::toString).toList();
      inspector
          .history()
          .addEvent(new Event.ForeignFiles(nodeId, foreignFiles.size(), deletedFiles));
      if (kind == FaultKind.WORKER_DISK_OF_OTHER_HISTORY) {
        inspector.awaitSuccess(new ResizeClient(target.getUrl())::releaseForeignFiles);
      } else {
        target.killNode(nodeId);
        files.eraseFiles();
        target.startNode(nodeId);
      }
    };
  }

  /**
   * Loads the tables as the clients will, so at the same catalog versions, but with other rows.
   * Leaves all nodes stopped.
   */
  private void saveForeignDirectories(FaultKind kind) throws IOException {
    try (History discarded = History.createDiscarding()) {
      new Clients(target.getUrl(), target.getCoordinatorIds(), discarded)
          .createTables(LoadSpec.createInitial(LoadSpec.INITIAL_ROW_COUNT / 2));
    }
    killAllNodes();
    for (String workerId : target.getWorkerIds()) {
      getFiles(workerId).saveBackup(kind.name());
    }
  }

  private void killAllNodes() {
    NodeFaults.runOnAll(target.getCoordinatorIds(), target::killNode);
    NodeFaults.runOnAll(target.getWorkerIds(), target::killNode);
  }

  private void startAllNodes() {
    target.getNodeIds().forEach(target::startNode);
    inspector.awaitReadyNodes();
  }

  private NodeFiles getFiles(String nodeId) {
    return new NodeFiles(target.getDataDirectories(nodeId));
  }
}
