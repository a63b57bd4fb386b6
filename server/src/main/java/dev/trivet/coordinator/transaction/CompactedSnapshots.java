package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.storage.ReplicaMap;
import java.util.List;

/** Lets a fixed snapshot follow the merges of a table, which change only its rows' addresses. */
final class CompactedSnapshots {
  private CompactedSnapshots() {}

  /**
   * Returns a snapshot that owns {@code fixed} and has the same rows, with the table in its current
   * loads. If another transaction has changed the table, returns {@code fixed} itself.
   */
  static CatalogSnapshot followMerges(CatalogSnapshot fixed, Catalog catalog, long tableId) {
    CatalogSnapshot latest = catalog.openSnapshot();
    for (Table current : latest.getTables()) {
      Table seen = fixed.getState().tables().get(current.name());
      if (current.id() == tableId && seen != null && differsOnlyByMerges(seen, current)) {
        List<ReplicaMap> maps = List.copyOf(latest.getState().replicaMaps().values());
        return new CatalogSnapshot(
            fixed.getState().replaceTables(List.of(current), maps),
            () -> {
              fixed.close();
              latest.close();
            });
      }
    }
    latest.close();
    return fixed;
  }

  private static boolean differsOnlyByMerges(Table seen, Table current) {
    return seen.id() == current.id()
        && seen.rowsVersion() == current.rowsVersion()
        && seen.alterationCount() == current.alterationCount()
        && !current.getDeletions().keySet().containsAll(seen.getDeletions().keySet());
  }
}
