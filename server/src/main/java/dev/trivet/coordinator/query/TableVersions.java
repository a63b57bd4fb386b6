package dev.trivet.coordinator.query;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.ErrorDetail.UnreadableSection;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The tables of a snapshot, restricted to the replicas on a query's usable workers. */
final class TableVersions {
  private final CatalogSnapshot snapshot;
  private final Set<String> workerIds;
  private final Map<Long, TableVersion> versions = new HashMap<>();
  private final Map<Long, ReplicaMap> restrictedMaps = new HashMap<>();

  TableVersions(CatalogSnapshot snapshot, Set<String> workerIds) {
    this.snapshot = snapshot;
    this.workerIds = workerIds;
  }

  /**
   * Returns the tables that {@code root} scans.
   *
   * @throws TrivetException if some rows have no replica on a usable worker
   */
  List<TableVersion> find(PlanNode root) {
    return Plans.findNodes(root, Scan.class).stream()
        .map(Scan::tableId)
        .distinct()
        .map(tableId -> versions.computeIfAbsent(tableId, this::restrict))
        .toList();
  }

  /** Reports a section as unavailable, not as corrupt, if the scan could not ask every replica. */
  TrivetException translateScanError(TrivetException error) {
    List<String> absentIds =
        error.getDetail() instanceof UnreadableSection section
            ? findAbsentReplicas(section)
            : List.of();
    return absentIds.isEmpty()
        ? error
        : createUnavailableError(
            "%s; its other replica is on %s, which cannot be reached"
                .formatted(error.getMessage(), String.join(" and ", absentIds)));
  }

  private List<String> findAbsentReplicas(UnreadableSection section) {
    StoredLoad load =
        snapshot.getTables().stream()
            .flatMap(Table::streamStoredLoads)
            .filter(stored -> stored.loadId() == section.loadId())
            .findAny()
            .orElse(null);
    return load == null
        ? List.of()
        : snapshot.getState().getReplicaMap(load).getReplicas(section.bucket()).stream()
            .filter(nodeId -> !workerIds.contains(nodeId))
            .toList();
  }

  private TableVersion restrict(long tableId) {
    TableVersion table = snapshot.getTableVersion(tableId);
    if (table.replicaMaps().stream().allMatch(map -> workerIds.containsAll(map.nodeIds()))) {
      return table;
    }
    List<ReplicaMap> maps = new ArrayList<>();
    for (ReplicaMap map : table.replicaMaps()) {
      ReplicaMap restricted = restrictedMaps.computeIfAbsent(map.id(), _ -> restrict(map));
      for (int bucket = 0; bucket < map.getBucketCount(); bucket++) {
        if (restricted.getReplicas(bucket).isEmpty()) {
          checkUnused(table, map, bucket);
        }
      }
      maps.add(restricted);
    }
    return new TableVersion(
        tableId,
        table.tableName(),
        table.types(),
        table.loads(),
        table.deletionLoads(),
        maps,
        table.bucketCount());
  }

  private ReplicaMap restrict(ReplicaMap map) {
    List<List<String>> replicas = new ArrayList<>();
    for (int bucket = 0; bucket < map.getBucketCount(); bucket++) {
      replicas.add(map.getReplicas(bucket).stream().filter(workerIds::contains).toList());
    }
    return ReplicaMap.of(map.id(), replicas);
  }

  private static TrivetException createUnavailableError(String message) {
    return TrivetException.ofDetail(
        SqlState.SYSTEM_ERROR, message, new ErrorDetail.UnavailableSection());
  }

  private static void checkUnused(TableVersion table, ReplicaMap map, int bucket) {
    for (StoredLoad load :
        Stream.concat(table.loads().stream(), table.deletionLoads().stream()).toList()) {
      if (load.replicaMapId() == map.id() && load.buckets().contains(bucket)) {
        throw createUnavailableError(
            "table \"%s\" is unavailable: bucket %d is stored only on %s, which cannot be reached"
                .formatted(
                    table.tableName(), bucket, String.join(" and ", map.getReplicas(bucket))));
      }
    }
  }
}
