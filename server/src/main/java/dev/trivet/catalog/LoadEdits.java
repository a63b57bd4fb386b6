package dev.trivet.catalog;

import static dev.trivet.catalog.CatalogEditor.createConflict;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The changes of a table's stored loads, for {@link CatalogEditor}. */
final class LoadEdits {
  private LoadEdits() {}

  /**
   * A load without live rows leaves the table, and so does a deletion load that marks only such
   * loads.
   */
  static Table deleteRows(Table table, Change.DeleteRows delete) {
    if (!table.getDeletions().keySet().containsAll(delete.rowCounts().keySet())) {
      throw createConflict(
          "a load of table \"%s\" with changed rows was not committed", table.name());
    }
    List<StoredLoad> loads = new ArrayList<>();
    for (StoredLoad load : table.loads()) {
      long rowCount = delete.rowCounts().getOrDefault(load.loadId(), 0L);
      if (rowCount == 0) {
        loads.add(load);
      } else if (rowCount < load.getLiveRowCount()) {
        loads.add(load.withDeletions(load.deletions().addRows(rowCount, delete.load().loadId())));
      } else if (rowCount > load.getLiveRowCount()) {
        throw new TrivetException(
            SqlState.INTERNAL_ERROR,
            "cannot delete %d rows of load %d, which has %d"
                .formatted(rowCount, load.loadId(), load.getLiveRowCount()));
      }
    }
    long liveRowCount = loads.stream().mapToLong(StoredLoad::getLiveRowCount).sum();
    return table
        .withLoads(loads, table.statistics().scaleRows(liveRowCount))
        .withAppendLog(AppendLog.EMPTY)
        .withDeletionLoads(
            Stream.concat(table.deletionLoads().stream(), Stream.of(delete.load())).toList());
  }

  static Table removeRows(Table table) {
    return table
        .withLoads(List.of(), table.statistics().scaleRows(0))
        .withAppendLog(AppendLog.EMPTY)
        .withDeletionLoads(List.of());
  }

  static StoredLoad moveReplicas(StoredLoad load, Change.MoveReplicas move) {
    return load.loadId() == move.loadId() && load.replicaMapId() == move.oldMapId()
        ? load.withReplicaMapId(move.replicas().id())
        : load;
  }

  /**
   * Rejects a merge of rows if the table {@code hasRowChange} running, which holds their addresses.
   */
  static Table compactLoads(Table table, Change.CompactLoads compact, boolean hasRowChange) {
    Set<Long> sourceIds = Set.copyOf(compact.sourceIds());
    if (table.deletionLoads().stream().anyMatch(load -> sourceIds.contains(load.loadId()))) {
      List<StoredLoad> loads =
          table.loads().stream()
              .map(
                  load ->
                      load.withDeletions(
                          load.deletions().replaceLoads(sourceIds, compact.load().loadId())))
              .toList();
      return table
          .withLoads(loads, table.statistics())
          .withDeletionLoads(replaceSources(table, table.deletionLoads(), compact));
    }
    if (hasRowChange) {
      throw createConflict("a transaction is changing rows of table \"%s\"", table.name());
    }
    return table
        .withLoads(replaceSources(table, table.loads(), compact), table.statistics())
        .withAppendLog(table.appendLog().replaceLoads(sourceIds, compact.load()))
        .withDeletionLoads(table.deletionLoads());
  }

  private static List<StoredLoad> replaceSources(
      Table table, List<StoredLoad> loads, Change.CompactLoads compact) {
    Set<Long> sourceIds = Set.copyOf(compact.sourceIds());
    List<StoredLoad> remaining = new ArrayList<>(loads);
    remaining.removeIf(load -> sourceIds.contains(load.loadId()));
    if (remaining.size() + sourceIds.size() != loads.size()) {
      throw createConflict("table \"%s\" changed during its compaction", table.name());
    }
    remaining.add(compact.load());
    return remaining;
  }
}
