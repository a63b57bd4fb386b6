package dev.trivet.coordinator.membership;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;
import java.util.Set;

/**
 * What a coordinator knows about a worker.
 *
 * @param incarnation differs for every start of the worker's process
 * @param followsCrash whether the previous process ran out of memory or had a fatal JVM error
 * @param degradedResources those that have become far slower than on the other workers
 */
public record WorkerStatus(
    NodeAddress address,
    long incarnation,
    boolean followsCrash,
    NodeState state,
    int laneCount,
    int diskCount,
    long memoryBytes,
    NodeRates rates,
    Set<NodeResource> degradedResources) {
  public String getNodeId() {
    return address.nodeId();
  }

  /** Returns whether the worker can run lanes and store loads. */
  public boolean isUp() {
    return state.isUp();
  }

  /** Returns whether work should go to other workers wherever they can do it. */
  public boolean isDegraded() {
    return !degradedResources.isEmpty();
  }
}
