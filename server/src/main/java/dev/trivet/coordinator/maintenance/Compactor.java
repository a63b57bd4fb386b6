package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.LoadReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Clock;
import dev.trivet.io.Transport;
import dev.trivet.storage.StoredLoad;
import dev.trivet.storage.TableVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Merges a table's small loads, since a scan pays a seek for each. It merges only loads of similar
 * size, so a row is rewritten a logarithmic number of times, and the tiny rest once loads pause.
 * After a split, it also rewrites each older load in the new buckets.
 */
final class Compactor {
  static final int MIN_SOURCE_COUNT = 8;
  private static final int MAX_SOURCE_COUNT = 256;

  /**
   * A load with larger sections, on average, stays as it is. This bounds a table's load count,
   * which every plan carries, by its size and not by its age.
   */
  private static final long MAX_SECTION_BYTES = 2 << 20;

  /** Bounds the time and the temporary space of one merge. */
  private static final long MAX_MERGED_SECTION_BYTES = MIN_SOURCE_COUNT * MAX_SECTION_BYTES;

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  /** A table's loads, and when this compactor first saw them. */
  private record Observation(List<StoredLoad> loads, long sinceNanos) {}

  private final Map<Long, Observation> observations = new HashMap<>();
  private final Clock clock;
  private final Catalog catalog;
  private final Transactions transactions;
  private final Membership membership;
  private final Transport transport;

  Compactor(
      Catalog catalog,
      Transactions transactions,
      Membership membership,
      Transport transport,
      Clock clock) {
    this.clock = clock;
    this.catalog = catalog;
    this.transactions = transactions;
    this.membership = membership;
    this.transport = transport;
  }

  /** Returns the loads to merge: the smallest ones, if none of them outweighs all the others. */
  static List<StoredLoad> chooseSources(List<StoredLoad> loads) {
    List<StoredLoad> small =
        loads.stream()
            .filter(load -> load.getSectionBytes() <= MAX_SECTION_BYTES)
            .sorted(Comparator.comparingLong(StoredLoad::rowCount))
            .limit(MAX_SOURCE_COUNT)
            .toList();
    for (int count = small.size(); count >= MIN_SOURCE_COUNT; count--) {
      List<StoredLoad> sources = small.subList(0, count);
      if (2 * sources.getLast().rowCount() <= sources.stream().mapToLong(StoredLoad::rowCount).sum()
          && sources.stream().mapToLong(StoredLoad::getSectionBytes).sum()
              <= MAX_MERGED_SECTION_BYTES) {
        return sources;
      }
    }
    return List.of();
  }

  /** Returns the loads to merge in a table that no longer changes: all tiny ones, if several. */
  static List<StoredLoad> chooseQuietSources(List<StoredLoad> loads) {
    List<StoredLoad> tiny =
        loads.stream().filter(StoredLoad::isTiny).limit(MAX_SOURCE_COUNT).toList();
    return tiny.size() > 1 ? tiny : List.of();
  }

  /**
   * For each table, runs at most one merge, and rewrites at most one load that predates a split.
   * The snapshot's lease keeps the sources on disk.
   */
  void compactTables(CatalogSnapshot snapshot) {
    observations
        .keySet()
        .retainAll(snapshot.getTables().stream().map(Table::id).collect(Collectors.toSet()));
    int bucketCount = snapshot.getPlacement().getBucketCount();
    for (Table table : snapshot.getTables()) {
      List<StoredLoad> sources = chooseMergeSources(table);
      if (!sources.isEmpty()) {
        compactLoads(snapshot, table, sources);
      }
      table.loads().stream()
          .filter(load -> snapshot.getState().getReplicaMap(load).getBucketCount() < bucketCount)
          .filter(load -> !sources.contains(load))
          .max(Comparator.comparingLong(StoredLoad::rowCount))
          .ifPresent(load -> compactLoads(snapshot, table, List.of(load)));
    }
  }

  private List<StoredLoad> chooseMergeSources(Table table) {
    List<StoredLoad> sources = chooseSources(table.loads());
    return isQuiet(table) && sources.isEmpty() ? chooseQuietSources(table.loads()) : sources;
  }

  private boolean isQuiet(Table table) {
    Observation observation =
        observations.merge(
            table.id(),
            new Observation(table.loads(), clock.getNanoTime()),
            (old, current) -> old.loads.equals(current.loads) ? old : current);
    return clock.getSecondsSince(observation.sinceNanos) >= QUIET_PERIOD.toSeconds();
  }

  private void compactLoads(CatalogSnapshot snapshot, Table table, List<StoredLoad> sources) {
    Placement placement = snapshot.getPlacement();
    TableVersion whole = snapshot.getTableVersion(table.id());
    TableVersion source =
        new TableVersion(
            table.id(),
            table.name(),
            whole.types(),
            sources,
            whole.replicaMaps(),
            whole.bucketCount());
    List<List<String>> nodeIds = LoadReplicas.chooseNodes(membership, placement, table.name());
    long loadId = transactions.registerLoad(table, null, true).loadId();
    try {
      LoadReplicas replicas = new LoadReplicas(transport, membership, table, loadId, nodeIds);
      replicas.compactRows(
          source,
          membership.getUpWorkers().stream()
              .mapToDouble(MoveThrottle::getBytesPerSecond)
              .min()
              .orElseThrow());
      replicas.restoreCopies(placement);
      StoredLoad merged = replicas.getStoredLoad();
      List<Long> sourceIds = source.loads().stream().map(StoredLoad::loadId).toList();
      long version =
          catalog.commitChanges(
              List.of(
                  new Change.RequireEpoch(placement.epoch()),
                  new Change.RequireRunning(loadId),
                  new Change.CompactLoads(
                      table.id(), sourceIds, merged, replicas.getReplicaMap())));
      transactions.recordCommit(version, replicas.streamHolderIds());
    } finally {
      transactions.releaseLoad(loadId);
    }
  }
}
