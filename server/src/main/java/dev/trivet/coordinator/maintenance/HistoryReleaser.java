package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a round's {@link ReleasePlan}. The next round deletes the files. */
record HistoryReleaser(Catalog catalog) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryReleaser.class);

  /**
   * Returns whether another round should follow: it has released or aborted something, or {@code
   * state} was outdated. See {@link ReleasePlan} for {@code workers}.
   */
  boolean releaseHistory(
      CatalogState state,
      SnapshotLeases.Summary leases,
      ClusterInventory inventory,
      List<WorkerStatus> workers) {
    if (inventory.replies().isEmpty() || state.retention().histories().isEmpty()) {
      return false;
    }
    Set<Long> pinnedIds =
        leases.loads().stream().map(SnapshotLeases.LeasedLoad::loadId).collect(Collectors.toSet());
    ReleasePlan plan =
        new ReleasePlan(
            state,
            catalog
                .getClock()
                .getRetentionMicros(
                    Duration.ofMillis(SystemSetting.RETENTION.getValue(state)), state.retention()),
            inventory.replies(),
            pinnedIds,
            workers);
    List<Change> changes = plan.createChanges();
    if (changes.isEmpty()) {
      return false;
    }
    try {
      catalog.commitChanges(changes);
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      LOG.debug("the release will be planned again: {}", e.getMessage());
      return true;
    }
    plan.getAbortReasons()
        .forEach(
            (loadId, reason) ->
                LOG.warn("aborted merge {} to keep retained data, because {}", loadId, reason));
    plan.getReasons()
        .forEach(
            (tableId, reason) ->
                LOG.warn(
                    "released the retained data of table \"{}\" from {}",
                    state.findRetainedTable(tableId).map(Table::name).orElseThrow(),
                    reason));
    return true;
  }
}
