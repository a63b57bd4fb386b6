package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Grows and shrinks a running cluster on this machine. Each call returns once the data has moved.
 * Meanwhile it tells {@code onWarning} why a bucket split waits.
 */
public final class LocalResizer {
  private LocalResizer() {}

  /** Starts {@code count} workers like the profile's first, adds them, and returns their ids. */
  public static List<String> addWorkers(Path path, int count, Consumer<String> onWarning)
      throws IOException {
    ClusterDirectory directory = openDirectory(path);
    try (var _ = directory.acquireLock()) {
      try (LocalCluster before = new LocalCluster(directory)) {
        before.checkOwnProcesses();
        // An outdated password file must fail the command before it changes the profile.
        List<String> _ = new ResizeClient(before.getUrl()).runStatement("SELECT 1", List.of());
        ClusterStarter.awaitReady(before, ClusterStarter.START_TIMEOUT, _ -> false);
      }
      ClusterSettings settings = directory.readSettings();
      ClusterSettings grown = settings.withProfile(settings.profile().withAddedWorkers(count));
      if (grown.profile().getPinnedCoreCount() > 0) {
        var _ = new ClusterLayout(directory, grown).assignCores(directory.readCores());
      }
      directory.writeSettings(grown);
      try (LocalCluster cluster = new LocalCluster(directory)) {
        List<ClusterNode> workers = cluster.getWorkers();
        List<String> nodeIds =
            workers.stream().skip(workers.size() - count).map(ClusterNode::getNodeId).toList();
        DiskFormatter.formatWorkers(nodeIds.stream().map(cluster::getNode).toList());
        nodeIds.forEach(cluster::startNode);
        ClusterStarter.awaitReady(cluster, ClusterStarter.START_TIMEOUT, nodeIds::contains);
        ResizeClient client = new ResizeClient(cluster.getUrl());
        client.addWorkers(nodeIds);
        client.awaitBalance(onWarning);
        return nodeIds;
      }
    }
  }

  /** Retires a worker, stops it, and leaves it out of later starts. Its directory stays. */
  public static void retireWorker(Path path, String nodeId, Consumer<String> onWarning)
      throws IOException {
    ClusterDirectory directory = openDirectory(path);
    try (var _ = directory.acquireLock();
        LocalCluster cluster = new LocalCluster(directory)) {
      cluster.checkOwnProcesses();
      ClusterNode worker = cluster.getNode(nodeId);
      ResizeClient client = new ResizeClient(cluster.getUrl());
      client.retireWorkers(List.of(nodeId));
      client.awaitBalance(onWarning);
      directory.writeSettings(directory.readSettings().withRetiredNode(nodeId));
      LocalCluster.stopNodes(List.of(worker));
    }
  }

  private static ClusterDirectory openDirectory(Path path) {
    if (LocalCluster.spansHosts(path)) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the cluster spans several machines; use \"trivet worker\" and CALL trivet.add_workers"
              + " or trivet.retire_workers");
    }
    return ClusterDirectory.open(path);
  }
}
