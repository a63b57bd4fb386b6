package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.Clock;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.ReleaseForeignFiles;
import dev.trivet.storage.StoredLoad;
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
 * Finds the workers whose files belong to another catalog, newer or older. It may need any of those
 * files, including those of loads that this one has aborted, merged or dropped, so nothing is
 * deleted there until an operator releases them.
 */
public record ForeignFiles(Catalog catalog, Membership membership, Transport transport) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignFiles.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Deletes the foreign loads of the workers that are up, and returns once the leader has noticed.
   *
   * @param lostTableNames the tables that may lack sections
   */
  public void releaseFiles(List<String> lostTableNames) {
    membership.awaitStableView();
    CatalogState earlier = readState();
    ClusterInventory inventory =
        ClusterInventory.fetch(transport, membership, membership.getUpWorkers());
    CatalogState state = readState();
    Map<String, ReleaseForeignFiles> requests = new TreeMap<>();
    Set<String> nodeIds = findWorkers(earlier, inventory, state);
    if (!nodeIds.isEmpty()) {
      checkTablesAreStored(earlier, state, inventory, lostTableNames);
    }
    for (String nodeId : nodeIds) {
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
  CatalogState recordWorkers(CatalogState earlier, ClusterInventory inventory) {
    // This snapshot follows the inventory, so it has every entry of this history that a worker has.
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      List<String> recordedIds = snapshot.getState().foreignNodeIds();
      Set<String> nodeIds = new TreeSet<>(recordedIds);
      nodeIds.removeAll(inventory.getNodeIds());
      nodeIds.removeIf(nodeId -> !snapshot.getPlacement().isMember(nodeId));
      nodeIds.addAll(findWorkers(earlier, inventory, snapshot.getState()));
      boolean wasLacking = snapshot.getState().lacksSingleRecord();
      boolean isLacking =
          lacksSingleRecord(snapshot.getState(), inventory)
              || (wasLacking && !inventory.getNodeIds().containsAll(nodeIds));
      if (List.copyOf(nodeIds).equals(recordedIds) && isLacking == wasLacking) {
        return snapshot.getState();
      }
      if (!recordedIds.containsAll(nodeIds)) {
        LOG.error(CatalogState.describeForeignNodes(nodeIds));
      }
      catalog.commitChanges(List.of(new Change.SetForeignNodes(List.copyOf(nodeIds), isLacking)));
    }
    return readState();
  }

  /** Returns the workers with foreign files. The arguments must have been read in their order. */
  Set<String> findWorkers(CatalogState earlier, ClusterInventory inventory, CatalogState state) {
    Set<String> nodeIds = new TreeSet<>(inventory.findForeignNodes(state.history()));
    nodeIds.addAll(new RestoredWorkers(earlier, inventory, state).findForeignWorkers());
    return nodeIds;
  }

  /** Returns whether a worker knows of a lost commit that fewer than two had recorded. */
  static boolean lacksSingleRecord(CatalogState state, ClusterInventory inventory) {
    long version = state.history().findSingleRecordVersion();
    return inventory.replies().values().stream()
        .anyMatch(reply -> reply.history().findSingleRecordVersion() > version);
  }

  /** The other catalog may have merged or rewritten the missing sections into its own loads. */
  private static void checkTablesAreStored(
      CatalogState earlier,
      CatalogState state,
      ClusterInventory inventory,
      List<String> lostTableNames) {
    Set<Long> listedIds = earlier.getStoredLoads().keySet();
    List<String> names =
        state.tables().values().stream()
            .filter(
                table ->
                    table
                        .streamStoredLoads()
                        .anyMatch(
                            load ->
                                listedIds.contains(load.loadId()) && lacksSection(load, inventory)))
            .map(Table::name)
            .filter(name -> !lostTableNames.contains(name))
            .sorted()
            .toList();
    if (!names.isEmpty()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("tables %s lack rows on the running workers, and the foreign files may be their only copy:"
                  + " start all workers and restore the matching data directories, or pass these table"
                  + " names as arguments to give up those rows")
              .formatted(names));
    }
  }

  static boolean lacksSection(StoredLoad load, ClusterInventory inventory) {
    return !load.buckets().stream().allMatch(inventory.getHolders(load.loadId())::containsKey);
  }

  private CatalogState readState() {
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      return snapshot.getState();
    }
  }
}
