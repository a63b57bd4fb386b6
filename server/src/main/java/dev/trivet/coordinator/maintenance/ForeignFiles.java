package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.Clock;
import dev.trivet.io.Transport;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.StorageMessages.ReleaseForeignFiles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that know of entries which this catalog lacks. Another catalog may need any of
 * their files, including those of loads that this one has aborted, merged or dropped, so nothing is
 * deleted there until an operator releases them.
 */
public record ForeignFiles(Catalog catalog, Membership membership, Transport transport) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignFiles.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Deletes the foreign loads of the workers that are up, and returns once the leader has noticed.
   */
  public void releaseFiles() {
    membership.awaitStableView();
    ClusterInventory inventory =
        ClusterInventory.fetch(transport, membership, membership.getUpWorkers());
    CatalogState state = readState();
    Map<String, ReleaseForeignFiles> requests = new TreeMap<>();
    for (String nodeId : inventory.findForeignNodes(state.history())) {
      List<Long> loadIds = inventory.findForeignLoads(nodeId, state.history());
      LOG.warn("releasing the foreign files of worker {}: loads {}", nodeId, loadIds);
      requests.put(nodeId, new ReleaseForeignFiles(loadIds, state.history()));
    }
    Map<String, TrivetException> errors =
        WorkerReplies.callWorkers(transport, membership, requests).errors();
    if (!errors.isEmpty()) {
      throw errors.values().iterator().next();
    }
    Set<String> pendingIds = new TreeSet<>(inventory.getNodeIds());
    while (!Collections.disjoint(readState().foreignNodeIds(), pendingIds)) {
      Clock.getSystemClock().sleep(POLL_INTERVAL);
      pendingIds.removeIf(nodeId -> !membership.isUp(nodeId));
    }
  }

  /**
   * Records the workers with foreign files in the catalog, and returns the resulting state. A
   * member that is missing from {@code inventory} stays as recorded.
   */
  CatalogState recordWorkers(ClusterInventory inventory) {
    // This snapshot follows the inventory, so it has every entry of this history that a worker has.
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      CatalogHistory history = snapshot.getState().history();
      List<String> recordedIds = snapshot.getState().foreignNodeIds();
      Set<String> nodeIds = new TreeSet<>(recordedIds);
      nodeIds.removeAll(inventory.getNodeIds());
      nodeIds.removeIf(nodeId -> !snapshot.getPlacement().isMember(nodeId));
      nodeIds.addAll(inventory.findForeignNodes(history));
      if (List.copyOf(nodeIds).equals(recordedIds)) {
        return snapshot.getState();
      }
      if (!recordedIds.containsAll(nodeIds)) {
        LOG.error(CatalogState.describeForeignNodes(nodeIds));
      }
      catalog.commitChanges(List.of(new Change.SetForeignNodes(List.copyOf(nodeIds))));
    }
    return readState();
  }

  private CatalogState readState() {
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      return snapshot.getState();
    }
  }
}
