package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Domain;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.ColumnStatistics;
import dev.trivet.storage.StorageMessages.LegacyInventory;
import dev.trivet.storage.StorageMessages.LegacyLoad;
import dev.trivet.storage.StorageMessages.SectionSummary;
import dev.trivet.storage.StoredLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides whether data files that name no cluster belong to a catalog. The catalog has each load's
 * buckets, row count and size, and each column's range. The replicas of a section have equal
 * checksums.
 */
final class LegacyLoadComparison {
  enum Verdict {
    /** The files match, or {@link ForeignFiles} recognizes them and none can be read. */
    ADMISSIBLE,
    FOREIGN,
    /** It is admissible, but the files that the catalog does not use may be another cluster's. */
    UNUSED,
    /** The comparison needs sections of workers that have not answered. */
    UNDECIDED
  }

  private record SectionId(long loadId, int bucket) {}

  private record Replica(String nodeId, SectionSummary summary) {}

  private final CatalogState state;
  private final Map<Long, StoredLoad> liveLoads;
  private final Map<Long, List<ColumnStatistics>> columnsByLoadId = new HashMap<>();
  private final Set<String> nodeIds;
  private final Map<SectionId, List<Replica>> replicas = new HashMap<>();

  /** By node id, the workers that have another checksum for one of its sections. */
  private final Map<String, Set<String>> conflicts = new HashMap<>();

  private final Map<String, Verdict> catalogVerdicts = new HashMap<>();

  LegacyLoadComparison(CatalogState state, Map<String, LegacyInventory> inventories) {
    this.state = state;
    liveLoads = state.getStoredLoads();
    for (Table table : state.tables().values()) {
      table
          .loads()
          .forEach(load -> columnsByLoadId.put(load.loadId(), table.statistics().columns()));
    }
    nodeIds = inventories.keySet();
    inventories.forEach(
        (nodeId, inventory) ->
            inventory
                .loads()
                .forEach(
                    (loadId, stored) -> {
                      if (liveLoads.containsKey(loadId)) {
                        stored
                            .sections()
                            .forEach(section -> addReplica(loadId, new Replica(nodeId, section)));
                      }
                    }));
    inventories.forEach(
        (nodeId, inventory) -> catalogVerdicts.put(nodeId, compareWithCatalog(nodeId, inventory)));
  }

  /** Two workers that differ are both foreign unless the catalog contradicts one of them. */
  Verdict getVerdict(String nodeId) {
    return getConflicts(nodeId).stream().anyMatch(id -> catalogVerdicts.get(id) != Verdict.FOREIGN)
        ? Verdict.FOREIGN
        : catalogVerdicts.getOrDefault(nodeId, Verdict.UNDECIDED);
  }

  /** Returns whether every member without a substitute has answered. */
  boolean hasAllMembers() {
    Placement placement = state.placement();
    return placement == null
        || placement.getNodeIds().stream()
            .allMatch(id -> nodeIds.contains(id) || placement.replacedNodeIds().contains(id));
  }

  private void addReplica(long loadId, Replica added) {
    List<Replica> others =
        replicas.computeIfAbsent(
            new SectionId(loadId, added.summary.bucket()), _ -> new ArrayList<>());
    for (Replica other : others) {
      if (other.summary.checksum() != added.summary.checksum()) {
        conflicts.computeIfAbsent(added.nodeId, _ -> new HashSet<>()).add(other.nodeId);
        conflicts.computeIfAbsent(other.nodeId, _ -> new HashSet<>()).add(added.nodeId);
      }
    }
    others.add(added);
  }

  private Set<String> getConflicts(String nodeId) {
    return conflicts.getOrDefault(nodeId, Set.of());
  }

  private Verdict compareWithCatalog(String nodeId, LegacyInventory inventory) {
    Set<Verdict> verdicts = new HashSet<>();
    inventory
        .loads()
        .forEach(
            (loadId, stored) -> {
              StoredLoad load = liveLoads.get(loadId);
              if (load != null) {
                verdicts.add(
                    isWithinDomains(load, stored)
                        ? compareLoad(nodeId, load, stored.sections())
                        : Verdict.FOREIGN);
              }
            });
    if (state.placement() == null || verdicts.contains(Verdict.FOREIGN)) {
      return Verdict.FOREIGN;
    }
    if (verdicts.equals(Set.of(Verdict.UNDECIDED)) && !hasAllMembers()) {
      return Verdict.UNDECIDED;
    }
    Set<Long> loadIds = inventory.loads().keySet();
    if (liveLoads.keySet().containsAll(loadIds)
        || !loadIds.stream().allMatch(state.history()::containsEntry)) {
      return Verdict.ADMISSIBLE;
    }
    List<Long> missingIds =
        liveLoads.values().stream()
            .filter(load -> !loadIds.contains(load.loadId()) && isHolder(nodeId, load))
            .map(StoredLoad::loadId)
            .toList();
    if (verdicts.isEmpty()) {
      return missingIds.isEmpty() ? Verdict.UNUSED : Verdict.FOREIGN;
    }
    // One script can give two clusters an equal first load.
    return missingIds.stream().anyMatch(id -> id < CatalogHistory.MIN_ID_OFFSET)
        ? Verdict.UNUSED
        : Verdict.ADMISSIBLE;
  }

  private boolean isWithinDomains(StoredLoad load, LegacyLoad stored) {
    List<ColumnStatistics> columns = columnsByLoadId.getOrDefault(load.loadId(), List.of());
    List<Integer> indexes = load.columns().indexes();
    for (int column = 0; column < columns.size(); column++) {
      Domain domain = columns.get(column).domain();
      Domain range =
          stored.ranges().getOrDefault(indexes == null ? column : indexes.get(column), domain);
      if (range.minimum() < domain.minimum() || range.maximum() > domain.maximum()) {
        return false;
      }
    }
    return true;
  }

  private boolean isHolder(String nodeId, StoredLoad load) {
    return load.buckets().stream()
        .anyMatch(bucket -> state.getReplicaMap(load).getReplicas(bucket).contains(nodeId));
  }

  /** Completes {@code sections} from the workers that are likeliest to be of the same cluster. */
  private Verdict compareLoad(String nodeId, StoredLoad load, List<SectionSummary> sections) {
    if (!sections.stream().allMatch(section -> load.buckets().contains(section.bucket()))) {
      return Verdict.FOREIGN;
    }
    Comparator<Replica> preference =
        Comparator.comparing((Replica replica) -> !replica.nodeId.equals(nodeId))
            .thenComparing(replica -> getConflicts(nodeId).contains(replica.nodeId))
            .thenComparingInt(replica -> getConflicts(replica.nodeId).size())
            .thenComparing(Replica::nodeId);
    List<SectionSummary> chosen =
        load.buckets().stream()
            .mapToObj(bucket -> replicas.get(new SectionId(load.loadId(), bucket)))
            .filter(Objects::nonNull)
            .map(candidates -> Collections.min(candidates, preference).summary)
            .toList();
    if (sections.isEmpty() || chosen.size() < load.buckets().size()) {
      return Verdict.UNDECIDED;
    }
    long rowCount = chosen.stream().mapToLong(SectionSummary::rowCount).sum();
    long storedBytes =
        chosen.stream().flatMapToLong(section -> Arrays.stream(section.columnBytes())).sum();
    return rowCount == load.rowCount() && storedBytes == load.storedBytes()
        ? Verdict.ADMISSIBLE
        : Verdict.FOREIGN;
  }
}
