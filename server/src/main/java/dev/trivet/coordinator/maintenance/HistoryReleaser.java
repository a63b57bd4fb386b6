package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a round's {@link ReleasePlan}. The next round deletes the files. */
record HistoryReleaser(Catalog catalog, Clock clock) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryReleaser.class);

  /** Returns whether it has released anything. */
  boolean releaseHistory(
      CatalogSnapshot snapshot,
      SnapshotLeases.Summary leases,
      ClusterInventory inventory,
      List<WorkerStatus> workers) {
    CatalogState state = snapshot.getState();
    if (workers.isEmpty() || state.retention().histories().isEmpty()) {
      return false;
    }
    double memoryBytes =
        workers.stream().mapToLong(WorkerStatus::memoryBytes).average().orElseThrow()
            * snapshot.getPlacement().nodes().size();
    Set<Long> pinnedIds =
        leases.loads().stream().map(SnapshotLeases.LeasedLoad::loadId).collect(Collectors.toSet());
    ReleasePlan plan =
        new ReleasePlan(
            state, clock.getEpochMicros(), inventory.replies(), pinnedIds, (long) memoryBytes);
    Optional<Change> change = plan.createChange();
    if (change.isPresent()) {
      catalog.commitChanges(List.of(change.get()));
      plan.getReasons()
          .forEach(
              (tableId, reason) ->
                  LOG.warn(
                      "released the retained data of table \"{}\" from {}",
                      state.findRetainedTable(tableId).map(Table::name).orElseThrow(),
                      reason));
    }
    return change.isPresent();
  }
}
