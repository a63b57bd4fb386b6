package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.CheckFiles;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets workers change the files of earlier processes, once those are known to be this cluster's.
 */
final class FileChecks {
  private FileChecks() {}

  /** Covers {@code liveLoadIds} on the workers whose sections {@code inventory} includes. */
  static void requestChecks(
      MaintenanceRound round, ClusterInventory inventory, Set<Long> liveLoadIds) {
    Map<String, CheckFiles> requests = new HashMap<>();
    for (var reply : inventory.replies().entrySet()) {
      List<Long> loadIds =
          reply.getValue().loads().stream()
              .filter(load -> load.files().stream().anyMatch(FileInventory::needsCheck))
              .map(LoadInventory::loadId)
              .filter(liveLoadIds::contains)
              .toList();
      if (!loadIds.isEmpty() && inventory.getNodeIds().contains(reply.getKey())) {
        requests.put(reply.getKey(), new CheckFiles(round.id(), loadIds));
      }
    }
    round.callWorkers(requests);
  }
}
