package dev.trivet.session.monitoring;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.control.NodeRates;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;
import dev.trivet.session.Services;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The workers that monitoring reports. */
final class KnownWorkers {
  private KnownWorkers() {}

  /**
   * Returns the registered workers by node id, and as down those that the catalog uses and that
   * have not registered since this coordinator started. It needs no quorum.
   */
  static List<WorkerStatus> listWorkers(Services services) {
    CatalogState catalog = services.catalog().getLocalState();
    Map<String, WorkerStatus> workers = new TreeMap<>();
    catalog.replicaMaps().values().stream()
        .flatMap(map -> map.nodeIds().stream())
        .distinct()
        .forEach(
            nodeId -> workers.put(nodeId, createDownStatus(new Placement.Node(nodeId, "", 0))));
    Placement placement = catalog.placement();
    if (placement != null) {
      for (Placement.Node node : placement.nodes()) {
        workers.put(node.nodeId(), createDownStatus(node));
      }
    }
    services.membership().getWorkers().forEach(worker -> workers.put(worker.getNodeId(), worker));
    return List.copyOf(workers.values());
  }

  private static WorkerStatus createDownStatus(Placement.Node node) {
    return new WorkerStatus(
        new NodeAddress(node.nodeId(), node.host(), 0, node.rack()),
        /* incarnation= */ 0,
        /* followsCrash= */ false,
        NodeState.DOWN,
        /* laneCount= */ 0,
        node.diskCount(),
        /* memoryBytes= */ 0,
        new NodeRates(List.of(), 0, 0),
        /* degradedResources= */ Set.of());
  }
}
