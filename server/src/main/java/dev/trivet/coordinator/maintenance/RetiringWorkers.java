package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the workers that are no members, but that an open snapshot or transaction still needs. */
public record RetiringWorkers(Transport transport, List<String> coordinatorIds) {

  /** Asks a coordinator which of {@code nodeIds} its snapshots and open loads use. */
  @MessageId("maintenance.find_used_workers")
  record FindUsedWorkers(List<String> nodeIds) implements Request<List<String>> {}

  static void registerHandler(Transport transport, RaftCatalog catalog, Transactions transactions) {
    transport.register(
        FindUsedWorkers.class, request -> findLocalUses(request.nodeIds, catalog, transactions));
  }

  /** An idle snapshot follows the moves of live loads, so it needs only those that are gone. */
  private static List<String> findLocalUses(
      List<String> nodeIds, RaftCatalog catalog, Transactions transactions) {
    CatalogState current = transactions.getLastReplicaMaps().updateMaps(catalog.getLeases());
    // Before the open loads, because a statement opens them.
    List<CatalogState> states =
        Stream.concat(Stream.of(current), transactions.listStatementStates().stream()).toList();
    Set<String> holderIds =
        PinnedLoads.collectLocal(catalog.getLeases(), transactions, Long.MAX_VALUE)
            .findHoldersOfOtherLoads(current.getStoredLoads().keySet());
    return nodeIds.stream()
        .filter(
            nodeId ->
                holderIds.contains(nodeId)
                    || states.stream().anyMatch(state -> state.usesWorker(nodeId)))
        .toList();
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
