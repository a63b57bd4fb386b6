package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.coordinator.transaction.LoadReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.ListInventory;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the workers that are no members, but that an open snapshot or transaction still needs. */
public record RetiringWorkers(Transport transport, List<String> coordinatorIds) {

  /** Asks a coordinator which of {@code nodeIds} its snapshots and open loads use. */
  record FindUsedWorkers(List<String> nodeIds) implements Request<List<String>> {}

  static void registerHandler(
      Transport transport, SnapshotLeases leases, Transactions transactions) {
    transport.register(
        FindUsedWorkers.class,
        request -> {
          // In this order, because a load is opened under a snapshot.
          Collection<CatalogState> states = leases.listOpenStates();
          List<LoadReplicas.OpenLoad> loads = transactions.listOpenLoads();
          return request.nodeIds.stream()
              .filter(
                  nodeId ->
                      states.stream().anyMatch(state -> state.usesWorker(nodeId))
                          || loads.stream()
                              .anyMatch(load -> load.replicaMap().nodeIds().contains(nodeId)))
              .toList();
        });
  }

  /**
   * Returns those of {@code nodeIds} that are in use. While a coordinator does not answer, that
   * includes each one that stores a load: the leader deletes those when the last lease has ended.
   */
  public Set<String> findUsedWorkers(List<String> nodeIds) {
    Set<String> usedIds = new HashSet<>();
    if (!nodeIds.isEmpty()) {
      Map<String, List<String>> replies =
          NodePolls.pollNodes(transport, coordinatorIds, new FindUsedWorkers(nodeIds));
      replies.values().forEach(usedIds::addAll);
      if (replies.size() < coordinatorIds.size()) {
        NodePolls.pollNodes(transport, nodeIds, new ListInventory())
            .forEach(
                (nodeId, inventory) -> {
                  if (!inventory.loads().isEmpty() || !inventory.stagedLoadIds().isEmpty()) {
                    usedIds.add(nodeId);
                  }
                });
      }
    }
    return usedIds;
  }
}
