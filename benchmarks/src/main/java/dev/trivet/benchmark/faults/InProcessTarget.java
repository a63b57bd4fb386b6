package dev.trivet.benchmark.faults;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.NodeConfig.Timing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Three coordinators and four workers in this JVM, with shorter timeouts than the defaults. */
public final class InProcessTarget implements FaultTarget {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Timing TIMING =
      new Timing(
          Duration.ofMillis(100),
          Duration.ofSeconds(3),
          Duration.ofMillis(100),
          Duration.ofSeconds(2),
          Duration.ofSeconds(5));

  private final ProcessHandles initialHandles = ProcessHandles.read(ProcessHandle.current());
  private final InProcessCluster cluster;
  private boolean isClosed;

  /** Starts the cluster. Odd seeds give each worker two lanes. */
  public InProcessTarget(Path directory, long seed) {
    cluster =
        InProcessCluster.start(
            directory,
            InProcessOptions.ofWorkers(1)
                .withDiskCounts(2, 2, 2, 1)
                .withCoordinatorCount(3)
                .withLaneCount(1 + Math.floorMod(seed, 2))
                .withTiming(TIMING));
  }

  @Override
  public String getUrl() {
    return cluster.getUrl();
  }

  @Override
  public List<String> getCoordinatorIds() {
    return cluster.getCoordinatorIds();
  }

  @Override
  public List<String> getWorkerIds() {
    return cluster.getWorkerIds();
  }

  @Override
  public List<Path> getDataDirectories(String nodeId) {
    return cluster.getConfig(nodeId).dataDirectories();
  }

  @Override
  public Duration getFailureTimeout() {
    return TIMING.failureTimeout();
  }

  @Override
  public void killNode(String nodeId) {
    cluster.killNode(nodeId);
  }

  @Override
  public void startNode(String nodeId) {
    cluster.startNode(nodeId);
  }

  /** Threads cannot be stopped, but to its peers a silent node looks the same. */
  @Override
  public void setFrozen(String nodeId, boolean frozen) {
    cluster.setNetworkFault(
        nodeId, frozen ? NetworkFault.ofPartition(getPeerIds(nodeId)) : NetworkFault.NONE);
  }

  @Override
  public <R> R call(String nodeId, Request<R> request) {
    return Futures.await(
        cluster.getNode(nodeId).getTransport().call(nodeId, request), CALL_TIMEOUT);
  }

  /** Stops the nodes, after which the JVM must hold no more than it did before their start. */
  @Override
  public List<String> findLeakedHandles() {
    close();
    ProcessHandles handles = ProcessHandles.read(ProcessHandle.current());
    // The JDK opens one socket of its own on first use.
    return handles.findExcess("the JVM", initialHandles.socketCount() + 1, initialHandles);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      cluster.close();
    }
  }
}
