package dev.trivet.catalog;

/**
 * What a materialized view has besides the {@link Table} that stores its rows.
 *
 * @param query its name, properties and column names are outdated; see {@link Table#findQuery}
 * @param refresh the one that wrote the table's rows
 */
public record Materialization(View query, Refresh refresh) {
  /**
   * One REFRESH.
   *
   * @param snapshotVersion the catalog version that it read
   * @param hasUncommittedInput whether it also read changes of its own transaction
   */
  public record Refresh(
      long id, boolean withData, long snapshotVersion, boolean hasUncommittedInput) {
    static final Refresh NONE = new Refresh(ObjectIds.NONE, false, 0, false);
  }

  public static Table setQuery(Table table, View query) {
    Materialization previous = table.materialization();
    return table.withMaterialization(
        new Materialization(query, previous == null ? Refresh.NONE : previous.refresh));
  }

  static Table setRefresh(Table table, Refresh refresh) {
    return table.withMaterialization(new Materialization(table.findQuery().orElseThrow(), refresh));
  }

  /**
   * Returns whether a concurrent refresh of {@code view} has read all that {@code change} has, so
   * that the latter serializes before it. Throws if each lacks some input of the other.
   */
  static boolean isSuperseded(Change.RefreshView change, Table view) {
    Refresh refresh = change.refresh();
    Refresh concurrent = view.getLastRefresh();
    if (concurrent.id == change.previousRefreshId()) {
      return false;
    }
    boolean isSuperseded = concurrent.snapshotVersion >= refresh.snapshotVersion;
    if ((isSuperseded ? refresh : concurrent).hasUncommittedInput) {
      throw CatalogEditor.createConflict(
          "another transaction has refreshed materialized view \"%s\"", view.name());
    }
    return isSuperseded;
  }
}
