package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Lets a fixed snapshot follow merges and moves, which change only where its rows are stored. */
final class FixedSnapshots {
  private FixedSnapshots() {}

  /**
   * Returns a snapshot that owns {@code fixed} and has the same rows, with the table in its current
   * loads. If another transaction has changed the table, returns {@code fixed} itself.
   */
  static CatalogSnapshot followMerges(CatalogSnapshot fixed, Catalog catalog, long tableId) {
    CatalogSnapshot latest = catalog.openSnapshot();
    for (Table current : latest.getTables()) {
      Table seen = fixed.getState().tables().get(current.getKey());
      if (current.id() == tableId && seen != null && differsOnlyByMerges(seen, current)) {
        List<ReplicaMap> maps = List.copyOf(latest.getState().replicaMaps().values());
        return fixed.withState(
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

  /**
   * Returns {@code fixed} with the current placement, and the latest replicas of each of its loads.
   */
  static CatalogState followMoves(CatalogState fixed, LastReplicaMaps lastMaps) {
    CatalogState current = lastMaps.recordMaps(fixed.getStoredLoads().keySet());
    if (current.version() <= fixed.version()) {
      return fixed;
    }
    return replaceMaps(fixed, current, load -> lastMaps.getMap(fixed, load));
  }

  /** Returns {@code fixed} with the placement of {@code current} and the maps of {@code getMap}. */
  static CatalogState replaceMaps(
      CatalogState fixed, CatalogState current, Function<StoredLoad, ReplicaMap> getMap) {
    Map<Long, ReplicaMap> maps = new HashMap<>();
    UnaryOperator<StoredLoad> moveLoad =
        load -> {
          ReplicaMap map = getMap.apply(load);
          maps.put(map.id(), map);
          return load.withReplicaMapId(map.id());
        };
    Map<String, Table> tables = new HashMap<>(fixed.tables());
    tables.replaceAll((_, table) -> table.mapStoredLoads(moveLoad));
    Retention retention = fixed.retention().mapStoredLoads(moveLoad);
    return new CatalogState(
        fixed.version(),
        fixed.history(),
        fixed.foreignNodeIds(),
        current.placement(),
        tables,
        fixed.views(),
        fixed.users(),
        fixed.database(),
        maps,
        fixed.runningLoads(),
        fixed.loadHistory(),
        fixed.labels(),
        null,
        fixed.lacksSingleRecord(),
        fixed.removals(),
        fixed.disksByNode(),
        retention);
  }

  private static boolean differsOnlyByMerges(Table seen, Table current) {
    return seen.id() == current.id()
        && seen.rowsVersion() == current.rowsVersion()
        && seen.alterationCount() == current.alterationCount()
        && !current.getDeletions().keySet().containsAll(seen.getDeletions().keySet());
  }
}
