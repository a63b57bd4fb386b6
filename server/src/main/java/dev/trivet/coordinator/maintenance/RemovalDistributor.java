package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.RemovalState;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.RecordRemoval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives the removal version to the workers that its commit has not reached, and confirms in the
 * catalog which have stored it.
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
  void distributeVersion(RestoredWorkers restored) {
    RemovalState compared = restored.earlier().removals();
    RemovalState current = restored.state().removals();
    if (current.version() < compared.targetVersion()
        && !restored.findSuspectedWorkers().isEmpty()) {
      // The suspected workers would otherwise accept the next removal, and so lose their files.
      catalog.commitChanges(
          List.of(new Change.ConfirmRemoval(compared.targetVersion(), List.of())));
    }
    long version = current.targetVersion();
    RecordRemoval request = new RecordRemoval(0, Math.max(1, version));
    for (String nodeId : restored.findLaggingWorkers()) {
      var _ =
          transport
              .call(nodeId, request)
              .thenRun(() -> storedVersions.merge(nodeId, version, Math::max));
    }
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
