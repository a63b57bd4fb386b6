package dev.trivet.coordinator.maintenance;

import static dev.trivet.catalog.LoadRecord.State.COMMITTED;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Domain;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.LegacyInventory;
import dev.trivet.storage.table.StorageMessages.LegacyLoad;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether data files that name no cluster belong to a catalog. The catalog has each load's
 * buckets, row count and size, and each column's range. The replicas of a section have equal
 * checksums, and admitted workers remember those of the loads that they have deleted.
 */
final class LegacyLoadComparison {
  enum Verdict {
    /** The files match, or {@link ForeignFiles} recognizes them and none can be read. */
    ADMISSIBLE,
    FOREIGN,
    /** It is admissible, but the files that the catalog does not use may be another cluster's. */
    UNUSED,
    /** The comparison needs sections that no worker has listed, or the operator's declaration. */
    UNDECIDED
  }

  private record SectionId(long loadId, int bucket) {}

  private record Replica(String nodeId, SectionSummary summary) {}

  private final CatalogState state;
  private final Map<Long, StoredLoad> liveLoads;
  private final Map<Long, List<ColumnStatistics>> columnsByLoadId = new HashMap<>();
  private final Set<String> nodeIds;
  private final Set<String> declaredIds;
  private final Map<SectionId, List<Replica>> replicas = new HashMap<>();

  /** By node id, the workers that have another checksum for one of its sections. */
  private final Map<String, Set<String>> conflicts = new HashMap<>();

  private final Map<String, Verdict> catalogVerdicts = new HashMap<>();

  /** The checksums that are known to be this cluster's, by load id and then by bucket. */
  private final Map<Long, Map<Integer, Integer>> ownChecksums = new HashMap<>();

  private final Map<Long, LoadRecord.State> recordedLoads = new HashMap<>();
  private final Set<String> unexplainedNodeIds = new HashSet<>();

  /**
   * {@code declaredIds} are the workers whose files the operator has declared to be this cluster's.
   */
  LegacyLoadComparison(
      CatalogState state, Map<String, LegacyInventory> inventories, Set<String> declaredIds) {
    this.declaredIds = declaredIds;
    this.state = state;
    Stream.concat(state.loadHistory().stream(), state.runningLoads().values().stream())
        .forEach(load -> recordedLoads.put(load.loadId(), load.state()));
    liveLoads = state.getStoredLoads();
    for (Table table : state.tables().values()) {
      table
          .loads()
          .forEach(load -> columnsByLoadId.put(load.loadId(), table.statistics().columns()));
    }
    nodeIds = inventories.keySet();
    inventories.forEach(this::addInventory);
    inventories.forEach(
        (nodeId, inventory) -> catalogVerdicts.put(nodeId, compareWithCatalog(nodeId, inventory)));
  }

  /**
   * Returns whether the worker has a load of which this cluster has no trace. The files that match
   * may then be another cluster's too.
   */
  boolean hasUnexplainedLoad(String nodeId) {
    return unexplainedNodeIds.contains(nodeId);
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

  private void addInventory(String nodeId, LegacyInventory inventory) {
    for (Map.Entry<Long, LegacyLoad> stored : inventory.loads().entrySet()) {
      for (SectionSummary section : stored.getValue().sections()) {
        addReplica(stored.getKey(), new Replica(nodeId, section));
      }
    }
    if (!state.foreignNodeIds().contains(nodeId)) {
      for (Map.Entry<Long, Map<Integer, Integer>> load : inventory.ownChecksums().entrySet()) {
        ownChecksums.computeIfAbsent(load.getKey(), _ -> new HashMap<>()).putAll(load.getValue());
      }
    }
  }

  /** Includes the worker's own copy. */
  private long countEqualCopies(String nodeId, SectionId sectionId) {
    List<Replica> copies = replicas.getOrDefault(sectionId, List.of());
    return copies.stream()
        .filter(own -> own.nodeId.equals(nodeId))
        .flatMap(
            own ->
                copies.stream().filter(copy -> copy.summary.checksum() == own.summary.checksum()))
        .count();
  }

  private void addReplica(long loadId, Replica added) {
    List<Replica> others =
        replicas.computeIfAbsent(
            new SectionId(loadId, added.summary.bucket()), _ -> new ArrayList<>());
    for (Replica other : others) {
      if (liveLoads.containsKey(loadId) && other.summary.checksum() != added.summary.checksum()) {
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
    for (Map.Entry<Long, LegacyLoad> stored : inventory.loads().entrySet()) {
      StoredLoad load = liveLoads.get(stored.getKey());
      if (load != null) {
        verdicts.add(
            isWithinDomains(load, stored.getValue()) && !compareChecksums(stored).contains(false)
                ? compareLoad(nodeId, load, stored.getValue().sections())
                : Verdict.FOREIGN);
      }
    }
    if (state.placement() == null || verdicts.contains(Verdict.FOREIGN)) {
      return Verdict.FOREIGN;
    }
    boolean lacksSections = verdicts.equals(Set.of(Verdict.UNDECIDED)) && !hasAllMembers();
    boolean isUnconfirmed =
        inventory.loads().entrySet().stream()
            .anyMatch(load -> hasUnconfirmedSection(nodeId, load.getKey(), load.getValue()));
    if (!declaredIds.contains(nodeId) && (lacksSections || isUnconfirmed)) {
      return Verdict.UNDECIDED;
    }
    Set<Long> loadIds = inventory.loads().keySet();
    if (liveLoads.keySet().containsAll(loadIds)
        || !loadIds.stream().allMatch(state.history()::containsEntry)) {
      return Verdict.ADMISSIBLE;
    }
    return compareUnusedLoads(nodeId, inventory.loads(), !verdicts.isEmpty());
  }

  /**
   * Returns whether no other worker has the checksum of a live section that should have a replica.
   * The catalog alone cannot tell such a section from another cluster's.
   */
  private boolean hasUnconfirmedSection(String nodeId, long loadId, LegacyLoad stored) {
    StoredLoad load = liveLoads.get(loadId);
    if (load == null) {
      return false;
    }
    return stored.sections().stream()
        .map(SectionSummary::bucket)
        .filter(bucket -> !ownChecksums.getOrDefault(loadId, Map.of()).containsKey(bucket))
        .filter(bucket -> countEqualCopies(nodeId, new SectionId(loadId, bucket)) == 1)
        .anyMatch(bucket -> !state.getReplicaMap(load).getReplicas(bucket).equals(List.of(nodeId)));
  }

  private Verdict compareUnusedLoads(
      String nodeId, Map<Long, LegacyLoad> loads, boolean hasLiveLoad) {
    Map<Long, LegacyLoad> unknownLoads = new HashMap<>(loads);
    unknownLoads.keySet().removeAll(liveLoads.keySet());
    // The replicas of an aborted load may differ.
    if (unknownLoads.entrySet().stream()
        .filter(load -> recordedLoads.getOrDefault(load.getKey(), COMMITTED) == COMMITTED)
        .anyMatch(load -> compareChecksums(load).contains(false))) {
      return Verdict.FOREIGN;
    }
    boolean hasFormerLoad =
        unknownLoads.entrySet().removeIf(load -> compareChecksums(load).equals(Set.of(true)));
    if (unknownLoads.isEmpty()) {
      return Verdict.ADMISSIBLE;
    }
    unknownLoads.keySet().removeAll(recordedLoads.keySet());
    if (!unknownLoads.isEmpty()) {
      unexplainedNodeIds.add(nodeId);
    }
    List<Long> missingIds =
        liveLoads.values().stream()
            .filter(load -> !loads.containsKey(load.loadId()) && isHolder(nodeId, load))
            .map(StoredLoad::loadId)
            .toList();
    if (!hasLiveLoad && !hasFormerLoad) {
      return missingIds.isEmpty() ? Verdict.UNUSED : Verdict.FOREIGN;
    }
    // One script can give two clusters equal first loads.
    return missingIds.stream().anyMatch(id -> id < CatalogHistory.MIN_ID_OFFSET)
            || lacksFormerLoad(nodeId, loads.keySet())
            || !unknownLoads.entrySet().stream().allMatch(load -> hasEqualReplica(nodeId, load))
        ? Verdict.UNUSED
        : Verdict.ADMISSIBLE;
  }

  /** Returns, for the sections whose checksum is known, whether it is equal. */
  private Set<Boolean> compareChecksums(Map.Entry<Long, LegacyLoad> load) {
    Map<Integer, Integer> expected = ownChecksums.getOrDefault(load.getKey(), Map.of());
    return load.getValue().sections().stream()
        .filter(section -> expected.containsKey(section.bucket()))
        .map(section -> Objects.equals(expected.get(section.bucket()), section.checksum()))
        .collect(Collectors.toSet());
  }

  private boolean lacksFormerLoad(String nodeId, Set<Long> loadIds) {
    List<List<String>> homes = Objects.requireNonNull(state.placement()).replicas();
    return ownChecksums.entrySet().stream()
        .filter(load -> !loadIds.contains(load.getKey()) && !liveLoads.containsKey(load.getKey()))
        .flatMap(load -> load.getValue().keySet().stream())
        .anyMatch(bucket -> bucket < homes.size() && homes.get(bucket).contains(nodeId));
  }

  private boolean hasEqualReplica(String nodeId, Map.Entry<Long, LegacyLoad> load) {
    return load.getValue().sections().stream()
        .anyMatch(
            section ->
                countEqualCopies(nodeId, new SectionId(load.getKey(), section.bucket())) > 1);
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
