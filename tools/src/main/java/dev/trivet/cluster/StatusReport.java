package dev.trivet.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeState;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of a local cluster, in the form that {@code trivet cluster status} prints. */
public record StatusReport(String url, List<NodeStatus> nodes) {
  /** One node. Only a coordinator has {@code sqlPort} and {@code leader}. */
  public record NodeStatus(
      String nodeId,
      String role,
      @Nullable Long pid,
      NodeState state,
      List<String> dataDirectories,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sqlPort,
      @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("is_leader")
          @Nullable Boolean leader) {
    public boolean isLeader() {
      return Boolean.TRUE.equals(leader);
    }
  }

  /** Combines the state of the processes with the views of the coordinators that answered. */
  static StatusReport create(
      String url, List<ClusterNode> nodes, Map<String, ClusterStatus> views) {
    // A coordinator that is cut off sees no workers, so take the best-informed one.
    Map<String, NodeState> workerStates =
        views.values().stream()
            .max(
                Comparator.comparing((ClusterStatus view) -> view.state() == NodeState.READY)
                    .thenComparing(ClusterStatus::leader)
                    .thenComparingLong(
                        view -> view.workers().values().stream().filter(NodeState::isUp).count()))
            .map(ClusterStatus::workers)
            .orElse(Map.of());
    return new StatusReport(
        url,
        nodes.stream()
            .map(node -> describeNode(node, views.get(node.getNodeId()), workerStates))
            .toList());
  }

  public long countNodes(NodeState state) {
    return nodes.stream().filter(node -> node.state == state).count();
  }

  public String toJson() {
    return ClusterDirectory.JSON.writeValueAsString(this);
  }

  private static NodeStatus describeNode(
      ClusterNode node, @Nullable ClusterStatus view, Map<String, NodeState> workerStates) {
    Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
    NodeState reported =
        view != null ? view.state() : workerStates.getOrDefault(node.getNodeId(), NodeState.DOWN);
    NodeState state =
        pid == null ? NodeState.DOWN : reported.isUp() ? reported : NodeState.UNREACHABLE;
    return new NodeStatus(
        node.getNodeId(),
        node.isCoordinator() ? "coordinator" : "worker",
        pid,
        state,
        node.getDataDirectories().stream().map(Path::toString).toList(),
        node.isCoordinator() ? node.sqlPort() : null,
        node.isCoordinator() ? view != null && view.leader() : null);
  }
}
