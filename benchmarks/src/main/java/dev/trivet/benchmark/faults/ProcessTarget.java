package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.message.Request;
import dev.trivet.node.NodeConfig.Timing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process for each node, with the default timeouts. */
public final class ProcessTarget implements FaultTarget {
  private static final int MAX_LISTENER_COUNT = 4;

  private final ManagedCluster managed;
  private final LocalCluster cluster;
  private final Map<ClusterNode, ProcessHandles> initialHandles = new HashMap<>();

  public ProcessTarget(ManagedCluster managed) {
    this.managed = managed;
    cluster = managed.getCluster();
    cluster.getNodes().forEach(node -> initialHandles.put(node, readHandles(node)));
  }

  @Override
  public String getUrl() {
    return cluster.getUrl();
  }

  @Override
  public List<String> getCoordinatorIds() {
    return cluster.getCoordinators().stream().map(ClusterNode::getNodeId).toList();
  }

  @Override
  public List<String> getWorkerIds() {
    return cluster.getWorkers().stream().map(ClusterNode::getNodeId).toList();
  }

  @Override
  public List<Path> getDataDirectories(String nodeId) {
    return cluster.getNode(nodeId).getDataDirectories();
  }

  @Override
  public Duration getFailureTimeout() {
    return Timing.DEFAULT.failureTimeout();
  }

  @Override
  public void killNode(String nodeId) {
    cluster.getNode(nodeId).kill();
  }

  @Override
  public synchronized void startNode(String nodeId) {
    cluster.startNode(nodeId);
  }

  @Override
  public void setFrozen(String nodeId, boolean frozen) {
    if (frozen) {
      cluster.getNode(nodeId).freeze();
    } else {
      cluster.getNode(nodeId).resume();
    }
  }

  @Override
  public <R> R call(String nodeId, Request<R> request) {
    return cluster.call(nodeId, request);
  }

  /** A node may have a connection in each direction with every peer and with this process. */
  @Override
  public List<String> findLeakedHandles() {
    int maxSocketCount = 2 * cluster.getNodes().size() + MAX_LISTENER_COUNT;
    List<String> leaks = new ArrayList<>();
    initialHandles.forEach(
        (node, initial) ->
            leaks.addAll(readHandles(node).findExcess(node.getNodeId(), maxSocketCount, initial)));
    return leaks;
  }

  @Override
  public void close() {
    managed.close();
  }

  private static ProcessHandles readHandles(ClusterNode node) {
    return node.findProcess().map(ProcessHandles::read).orElse(ProcessHandles.NONE);
  }
}
