package dev.trivet.catalog;

import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The permanent objects of one snapshot, as a backup stores them. */
public record BackupManifest(
    long clusterId,
    long commitMicros,
    Database database,
    Map<String, Table> tables,
    Map<String, View> views,
    Map<String, User> users,
    List<ReplicaMap> replicaMaps,
    Map<String, CatalogState.LabelCommit> labels)
    implements CatalogObjects {
  public BackupManifest {
    tables = IndexedMap.copyOf(tables, Indexer.TABLES);
    views = IndexedMap.copyOf(views, Indexer.VIEWS);
    users = IndexedMap.copyOf(users, Indexer.USERS);
  }

  public static BackupManifest of(CatalogState state) {
    Database database = state.database();
    for (Schema schema : state.database().schemas()) {
      database = schema.isTemporary() ? database.removeSchema(schema.id()) : database;
    }
    return new BackupManifest(
        state.history().clusterId(),
        state.retention().commitMicros(),
        database,
        selectRelations(state.tables(), database),
        selectRelations(state.views(), database),
        state.users(),
        List.copyOf(state.replicaMaps().values()),
        state.labels());
  }

  /** Returns what a scan of {@code table} must read. */
  public TableVersion getTableVersion(Table table) {
    Set<Long> mapIds =
        table.streamStoredLoads().map(StoredLoad::replicaMapId).collect(Collectors.toSet());
    List<ReplicaMap> maps = replicaMaps.stream().filter(map -> mapIds.contains(map.id())).toList();
    return new TableVersion(
        table.id(),
        table.name(),
        table.layout().getTypes(),
        table.loads(),
        table.deletionLoads(),
        maps,
        maps.stream().mapToInt(ReplicaMap::getBucketCount).min().orElse(0));
  }

  private static <T extends StoredRelation> Map<String, T> selectRelations(
      Map<String, T> relations, Database database) {
    return relations.values().stream()
        .filter(relation -> database.findSchema(relation.getSchemaId()).isPresent())
        .collect(Collectors.toMap(StoredRelation::getKey, relation -> relation));
  }
}
