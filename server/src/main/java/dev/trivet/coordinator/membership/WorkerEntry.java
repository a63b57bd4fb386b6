package dev.trivet.coordinator.membership;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.CatalogHistory;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One incarnation of a worker. {@link HeartbeatMonitor}'s lock guards the fields. */
final class WorkerEntry {
  /** How far the worker is from being usable. Any failure returns it to the start. */
  enum Phase {
    DISCONNECTED,
    SILENT,
    /** Heartbeats make the round trip, but this coordinator has yet to learn its own cluster id. */
    UNVERIFIED,
    /** Heartbeats make the round trip, and name another cluster. */
    FOREIGN,
    /** Heartbeats make the round trip, and name this cluster or none. */
    CONNECTED,
    /** The other workers have its address, and it has theirs. */
    ADMITTED
  }

  final WorkerDescription description;
  Phase phase = Phase.SILENT;
  long clusterId;
  long sequence;
  long aliveTick;
  long suspectUntilTick;
  long suspectTickCount;
  long absenceId;
  boolean caughtUp;
  boolean isWritable = true;
  @Nullable NodeRates rates;

  /** Passes to the next incarnation. */
  Set<NodeResource> degradedResources = Set.of();

  WorkerEntry(WorkerDescription description) {
    this.description = description;
  }

  String getNodeId() {
    return description.address().nodeId();
  }

  boolean isConnected() {
    return phase != Phase.DISCONNECTED && phase != Phase.SILENT;
  }

  boolean isVerified() {
    return phase == Phase.CONNECTED || phase == Phase.ADMITTED;
  }

  boolean isUnidentified() {
    return isConnected() && !isVerified() && clusterId == CatalogHistory.UNKNOWN_CLUSTER_ID;
  }

  /** Loads may now omit the worker, so it needs a new verdict of the leader to be ready. */
  void recordAbsence() {
    absenceId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    caughtUp = false;
  }

  void setDegraded(NodeResource resource, boolean isDegraded) {
    degradedResources =
        Arrays.stream(NodeResource.values())
            .filter(other -> other == resource ? isDegraded : degradedResources.contains(other))
            .collect(Collectors.toUnmodifiableSet());
  }

  void copyReport(Heartbeat heartbeat) {
    if (heartbeat.sequence() > sequence) {
      sequence = heartbeat.sequence();
      clusterId = heartbeat.clusterId();
      isWritable = heartbeat.isWritable();
      long echoedAbsenceId = heartbeat.lastReply() == null ? 0 : heartbeat.lastReply().absenceId();
      caughtUp = heartbeat.caughtUp() && echoedAbsenceId == absenceId;
      rates = heartbeat.rates() == null ? rates : heartbeat.rates();
    }
  }

  NodeState getState(long tick) {
    if (phase == Phase.DISCONNECTED) {
      return NodeState.DOWN;
    }
    if (phase == Phase.FOREIGN) {
      return NodeState.FOREIGN;
    }
    if (phase != Phase.ADMITTED || rates == null || tick < suspectUntilTick) {
      return NodeState.UNREACHABLE;
    }
    return caughtUp ? NodeState.READY : NodeState.CATCHING_UP;
  }
}
