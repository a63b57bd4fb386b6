package dev.trivet.coordinator.membership;

import dev.trivet.io.control.NodeRates;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;

/**
 * What a coordinator knows about a worker.
 *
 * @param incarnation differs for every start of the worker's process
 * @param followsCrash whether the previous process ran out of memory or had a fatal JVM error
 */
public record WorkerStatus(
    NodeAddress address,
    long incarnation,
    boolean followsCrash,
    NodeState state,
    int laneCount,
    int diskCount,
    long memoryBytes,
    NodeRates rates) {
  public String getNodeId() {
    return address.nodeId();
  }

  /** Returns whether the worker can run lanes and store loads. */
  public boolean isUp() {
    return state.isUp();
  }
}
