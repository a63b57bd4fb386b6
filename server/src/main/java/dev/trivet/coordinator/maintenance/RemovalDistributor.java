package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.RemovalState;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.RecordMissingLoads;
import dev.trivet.storage.table.StorageMessages.RecordRemoval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives the removal version to the workers that its commit has not reached, and confirms in the
 * catalog which have stored it. Tells the workers that have it which loads are missing.
 */
final class RemovalDistributor {
  private final Catalog catalog;
  private final Transport transport;

  /** By node id, the highest target version whose write the worker has acknowledged. */
  private final Map<String, Long> storedVersions = new ConcurrentHashMap<>();

  RemovalDistributor(Catalog catalog, Transport transport) {
    this.catalog = catalog;
    this.transport = transport;
  }

  /** Does not wait for the workers' disks; a later round repeats what has failed. */
  void distributeVersion(RestoreDetector detector, RemovalState compared, RemovalState current) {
    if (current.version() < compared.targetVersion() && detector.hasSuspects()) {
      // The suspected workers would otherwise accept the next removal, and so lose their files.
      catalog.commitChanges(
          List.of(new Change.ConfirmRemoval(compared.targetVersion(), List.of())));
    }
    long version = current.targetVersion();
    RecordRemoval request = new RecordRemoval(0, Math.max(1, version));
    for (String nodeId : detector.listWorkers(WorkerVerdict.LAGGING)) {
      var _ =
          transport
              .call(nodeId, request)
              .thenRun(() -> storedVersions.merge(nodeId, version, Math::max));
    }
  }

  /** Does not wait either. It skips a worker that has missed a removal since the comparison. */
  void distributeMissingLoads(
      RestoreDetector detector, ClusterInventory inventory, RemovalState current) {
    Set<Long> loadIds = detector.getMissingLoadIds();
    List<String> nodeIds =
        inventory.replies().entrySet().stream()
            .filter(reply -> !reply.getValue().missingLoadIds().equals(loadIds))
            .filter(reply -> reply.getValue().removalVersion() >= current.targetVersion())
            .map(Map.Entry::getKey)
            .filter(detector.listWorkers(WorkerVerdict.CURRENT)::contains)
            .toList();
    var _ = transport.callAll(nodeIds, new RecordMissingLoads(loadIds));
  }

  void confirmStoredVersions() {
    RemovalState removal = catalog.getLocalState().removals();
    Map<Long, List<String>> nodeIdsByVersion = new TreeMap<>();
    storedVersions.forEach(
        (nodeId, version) -> {
          if (version > removal.getConfirmedVersion(nodeId)) {
            nodeIdsByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(nodeId);
          }
        });
    if (!nodeIdsByVersion.isEmpty()) {
      catalog.commitChanges(
          nodeIdsByVersion.entrySet().stream()
              .<Change>map(group -> new Change.ConfirmRemoval(group.getKey(), group.getValue()))
              .toList());
    }
  }
}
