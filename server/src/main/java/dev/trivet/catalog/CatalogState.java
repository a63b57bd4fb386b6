package dev.trivet.catalog;

import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StoredLoad;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole catalog at one version. It is never modified.
 *
 * @param version the number of applied entries; a table's or load's id is the version of the entry
 *     that reserved it
 * @param placement null until all workers have registered
 * @param replicaMaps the maps that loads refer to, by id
 * @param loadHistory the most recent finished loads, oldest first
 * @param labels every committed label
 */
public record CatalogState(
    long version,
    @Nullable Placement placement,
    Map<String, Table> tables,
    Map<String, View> views,
    Map<String, User> users,
    Map<Long, ReplicaMap> replicaMaps,
    Map<Long, LoadRecord> runningLoads,
    List<LoadRecord> loadHistory,
    Map<String, LabelCommit> labels) {
  public static final CatalogState EMPTY =
      new CatalogState(
          0, null, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), List.of(), Map.of());

  /** The version that committed a label, its first load, and the tables of all its loads. */
  public record LabelCommit(long version, LoadRecord load, List<Long> tableIds) {
    public LabelCommit {
      // Snapshots of formats 1 and 2 have no tableIds.
      tableIds = Objects.requireNonNullElse(tableIds, List.of(load.tableId()));
    }

    LabelCommit withTable(long tableId) {
      return new LabelCommit(
          version, load, Stream.concat(tableIds.stream(), Stream.of(tableId)).toList());
    }
  }

  /** Returns the loads of all tables, by id. */
  public Map<Long, StoredLoad> getStoredLoads() {
    return tables.values().stream()
        .flatMap(table -> table.loads().stream())
        .collect(Collectors.toMap(StoredLoad::loadId, load -> load));
  }

  public ReplicaMap getReplicaMap(StoredLoad load) {
    return Objects.requireNonNull(replicaMaps.get(load.replicaMapId()));
  }

  /** Returns whether a worker is a member, or has retired but still stores a recorded replica. */
  public boolean usesWorker(String nodeId) {
    return placement == null
        || placement.isMember(nodeId)
        || replicaMaps.values().stream().anyMatch(map -> map.nodeIds().contains(nodeId));
  }

  /** Returns the next version. Throws, with the client's SQLSTATE, if a change conflicts. */
  public CatalogState applyChanges(List<? extends Change> changes) {
    CatalogEditor editor = new CatalogEditor(this);
    changes.forEach(editor::applyChange);
    return editor.buildState();
  }
}
