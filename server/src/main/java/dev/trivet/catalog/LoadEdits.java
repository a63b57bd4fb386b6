package dev.trivet.catalog;

import static dev.trivet.catalog.CatalogEditor.createConflict;

import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The changes of a table's stored loads, for {@link CatalogEditor}. */
final class LoadEdits {
  private LoadEdits() {}

  static Table removeRows(Table table) {
    return table
        .withLoads(List.of(), table.statistics().scaleRows(0))
        .withAppendLog(AppendLog.EMPTY)
        .withDeletionLoads(List.of());
  }

  static StoredLoad moveReplicas(StoredLoad load, List<Change.MoveReplicas> moves) {
    StoredLoad moved = load;
    for (Change.MoveReplicas move : moves) {
      if (moved.replicaMapId() == move.oldMapId()) {
        moved = moved.withReplicaMapId(move.replicas().id());
      }
    }
    return moved;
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
