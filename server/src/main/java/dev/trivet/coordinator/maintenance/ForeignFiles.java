package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.Clock;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.ReleaseForeignFiles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records and releases the workers whose files {@link RestoreDetector} attributes to another
 * catalog. It may need any of those files, including those of loads that this one has aborted,
 * merged or dropped, so nothing is deleted there until an operator releases them.
 */
public record ForeignFiles(Catalog catalog, Membership membership, Transport transport) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignFiles.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Deletes the foreign loads of the workers that are up, and returns once the leader has noticed.
   *
   * @param lostTableNames the tables that may lack sections
   * @param onDeletion runs before the first worker is told to delete files
   */
  public void releaseFiles(List<String> lostTableNames, Runnable onDeletion) {
    membership.awaitStableView();
    CatalogState earlier = readState();
    ClusterInventory inventory =
        ClusterInventory.fetch(transport, membership, membership.getUpWorkers());
    CatalogState state = readState();
    Map<String, ReleaseForeignFiles> requests = new TreeMap<>();
    RestoreDetector detector = new RestoreDetector(earlier, inventory, state);
    List<String> nodeIds = detector.listWorkers(WorkerVerdict.FOREIGN);
    if (!nodeIds.isEmpty()) {
      checkTablesAreStored(state, detector.getMissingLoadIds(), lostTableNames);
      onDeletion.run();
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
    if (!nodeIds.isEmpty()) {
      // No statement can drop such a table, and its missing rows would fail each read.
      streamIncompleteTables(readState(), detector.getMissingLoadIds())
          .filter(Table::isInternal)
          .forEach(
              table -> catalog.commitChanges(List.of(new Change.DropTable(table.id(), false))));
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
      RestoreDetector detector = new RestoreDetector(earlier, inventory, snapshot.getState());
      nodeIds.addAll(detector.listWorkers(WorkerVerdict.FOREIGN));
      boolean wasLacking = snapshot.getState().lacksSingleRecord();
      boolean isLacking =
          detector.lacksSingleRecord()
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

  /** The other catalog may have merged or rewritten the missing sections into its own loads. */
  private static void checkTablesAreStored(
      CatalogState state, Set<Long> missingLoadIds, List<String> lostTableNames) {
    List<String> names =
        streamIncompleteTables(state, missingLoadIds)
            .filter(table -> !table.isInternal())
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

  private static Stream<Table> streamIncompleteTables(
      CatalogState state, Set<Long> missingLoadIds) {
    return state.tables().values().stream()
        .filter(
            table ->
                table.streamStoredLoads().anyMatch(load -> missingLoadIds.contains(load.loadId())));
  }

  private CatalogState readState() {
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      return snapshot.getState();
    }
  }
}
