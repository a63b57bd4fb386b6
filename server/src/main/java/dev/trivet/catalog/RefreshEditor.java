package dev.trivet.catalog;

import dev.trivet.catalog.Materialization.Method;
import dev.trivet.catalog.Materialization.Refresh;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The refreshes of materialized views in one entry of {@link CatalogEditor}. */
final class RefreshEditor {
  private final CatalogState initialState;
  private final ObjectEditor objects;
  private final long version;
  private final Set<Long> supersededViewIds = new HashSet<>();

  /** By view id, the tables as they were when the entry refreshed that view. */
  private final Map<Long, Map<String, Table>> inputTables = new HashMap<>();

  RefreshEditor(CatalogState initialState, ObjectEditor objects) {
    this.initialState = initialState;
    this.objects = objects;
    version = initialState.version() + 1;
  }

  /** Returns whether the entry's loads into {@code tableId} must be aborted. */
  boolean isSuperseded(long tableId) {
    return supersededViewIds.contains(tableId);
  }

  void refreshView(Change.RefreshView change) {
    Table view = CatalogEditor.getTable(objects.tables(), change.tableId());
    Refresh refresh = change.refresh();
    if (refresh.id() == change.previousRefreshId()) {
      confirmRefresh(view, refresh);
      return;
    }
    if (overlapsLastRefresh(change, view.getLastRefresh()) && precedesLastRefresh(refresh, view)) {
      supersededViewIds.add(view.id());
      dropStateTables(refresh, view.getLastRefresh());
      return;
    }
    supersededViewIds.remove(view.id());
    dropStateTables(view.getLastRefresh(), refresh);
    putView(
        refresh.method() == Method.APPEND
            ? view
            : LoadEdits.removeRows(view).withRowsVersion(version),
        refresh);
    inputTables.put(view.id(), IndexedMap.copyOf(objects.tables(), Indexer.TABLES));
  }

  /** Applies a REFRESH that has found the rows of {@code confirmed} in a later snapshot. */
  private void confirmRefresh(Table view, Refresh confirmed) {
    Refresh last = view.getLastRefresh();
    if (confirmed.states().stream()
        .filter(state -> state.tableId() == view.id())
        .allMatch(last.states()::contains)) {
      putView(
          view,
          last.withSnapshotVersion(Math.max(last.snapshotVersion(), confirmed.snapshotVersion())));
    } else if (last.snapshotVersion() < confirmed.snapshotVersion() && !hasReadOwnWrites(last)) {
      throw createRefreshConflict(view);
    }
  }

  /**
   * Such a refresh includes what a concurrent confirmation has found, since no table has changed
   * between their snapshots.
   */
  private static boolean hasReadOwnWrites(Refresh refresh) {
    return refresh.hasUncommittedInput() && refresh.method() != Method.NO_DATA;
  }

  private static boolean overlapsLastRefresh(Change.RefreshView change, Refresh last) {
    Refresh refresh = change.refresh();
    return last.id() != change.previousRefreshId()
        || (last.snapshotVersion() > refresh.snapshotVersion() && !hasReadOwnWrites(refresh));
  }

  /** Gives the watermarks of uncommitted rows their version, which only the entry knows. */
  void finishEntry() {
    inputTables.forEach(
        (viewId, tables) -> {
          if (objects.findRelation(viewId).orElse(null) instanceof Table view) {
            Refresh refresh = view.getLastRefresh();
            putView(
                view,
                refresh.mapWatermarks(
                    read -> resolveWatermark(read, refresh.snapshotVersion(), tables)));
          }
        });
  }

  /**
   * Returns nothing if a concurrent or a later change has given the table other rows than {@code
   * read}.
   */
  private Optional<TableWatermark> resolveWatermark(
      TableWatermark read, long snapshotVersion, Map<String, Table> tables) {
    if (read.rowsVersion() <= snapshotVersion) {
      return Optional.of(read);
    }
    boolean hasConcurrentChange =
        initialState.findRelation(read.tableId()).orElse(null) instanceof Table initial
            && initial.rowsVersion() > snapshotVersion;
    return !hasConcurrentChange
            && objects.findRelation(read.tableId()).orElse(null) instanceof Table table
            && CatalogEditor.findTable(tables, table.id())
                .filter(input -> input.loads().equals(table.loads()))
                .isPresent()
        ? Optional.of(
            new TableWatermark(table.id(), version, read.alterationCount(), read.rowCount()))
        : Optional.empty();
  }

  /**
   * Returns whether the last refresh of {@code view}, which is concurrent, has read all that {@code
   * refresh} has. Throws if neither can replace the other.
   */
  private static boolean precedesLastRefresh(Refresh refresh, Table view) {
    Refresh concurrent = view.getLastRefresh();
    boolean precedes = refresh.snapshotVersion() <= concurrent.snapshotVersion();
    if (precedes
        ? refresh.hasUncommittedInput()
        : concurrent.hasUncommittedInput() || refresh.method() == Method.APPEND) {
      throw createRefreshConflict(view);
    }
    return precedes;
  }

  private static TrivetException createRefreshConflict(Table view) {
    return CatalogEditor.createConflict(
        "another transaction has refreshed materialized view \"%s\"", view.name());
  }

  private void dropStateTables(Refresh discarded, Refresh kept) {
    objects.listStateTables(discarded).stream()
        .filter(table -> kept.states().stream().noneMatch(state -> state.tableId() == table.id()))
        .forEach(table -> objects.dropRelation(table, false));
  }

  private void putView(Table view, Refresh refresh) {
    objects.tables().put(view.getKey(), Materialization.setRefresh(view, refresh));
  }
}
