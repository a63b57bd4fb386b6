package dev.trivet.io.network;

import java.util.Set;

/**
 * An injected fault in the traffic of one node. Like TCP, a cut reports nothing, and its traffic
 * arrives late if the connection outlasts it.
 *
 * @param cutTo the nodes to which nothing is sent
 * @param cutFrom the nodes from which nothing is received
 * @param dataOnly whether the cuts spare control messages and heartbeats
 * @param delayMillis the delay of everything that the node sends
 */
public record NetworkFault(
    Set<String> cutTo, Set<String> cutFrom, boolean dataOnly, long delayMillis) {
  public static final NetworkFault NONE = new NetworkFault(Set.of(), Set.of(), false, 0);

  /** Returns a two-way cut of all traffic with {@code nodeIds}. */
  public static NetworkFault ofPartition(Set<String> nodeIds) {
    return new NetworkFault(nodeIds, nodeIds, false, 0);
  }
}
