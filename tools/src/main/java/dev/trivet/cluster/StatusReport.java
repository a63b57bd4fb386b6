package dev.trivet.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeState;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of a local cluster, in the form that {@code trivet cluster status} prints. */
public record StatusReport(
    String url,
    List<NodeStatus> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
  /**
   * One node. Only a local one has {@code pid}, only one beyond 127.0.0.1 has {@code host}, only a
   * labeled one has {@code rack}, and only a coordinator has {@code sqlPort} and {@code leader}.
   */
  public record NodeStatus(
      String nodeId,
      String role,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String host,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String rack,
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
            .toList(),
        List.of());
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
    String host = node.address().host();
    NodeState reported =
        view != null ? view.state() : workerStates.getOrDefault(node.getNodeId(), NodeState.DOWN);
    NodeState state =
        node.isLocal() && pid == null
            ? NodeState.DOWN
            : reported == NodeState.DOWN ? NodeState.UNREACHABLE : reported;
    return new NodeStatus(
        node.getNodeId(),
        node.isCoordinator() ? "coordinator" : "worker",
        host.equals(NodeConfig.LOOPBACK) ? null : host,
        node.address().rack(),
        pid,
        state,
        node.getDataDirectories().stream().map(Path::toString).toList(),
        node.isCoordinator() ? node.sqlPort() : null,
        node.isCoordinator() ? view != null && view.leader() : null);
  }

  StatusReport selectNodes(Predicate<String> isSelected) {
    return new StatusReport(
        url, nodes.stream().filter(node -> isSelected.test(node.nodeId())).toList(), warnings);
  }
}
