package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.TrivetException;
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
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Merges a table's loads of one {@link CompactionTier}, since a scan pays seeks for each. It also
 * rewrites each load that predates a split or file format 2.
 */
final class Compactor {
  /** A large rewrite that keeps failing, as on a full disk, takes at most a tenth of the time. */
  private static final int RETRY_DELAY_RATIO = 9;

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  /** A table's loads, and when this compactor first saw them. */
  private record Observation(List<StoredLoad> loads, long sinceNanos) {}

  private final Map<Long, Observation> observations = new HashMap<>();
  private final Map<Long, Long> retryNanosByTable = new HashMap<>();
  private final CompactionTier tier;
  private final Clock clock;
  private final Catalog catalog;
  private final Transactions transactions;
  private final Membership membership;
  private final Transport transport;

  Compactor(
      CompactionTier tier,
      Catalog catalog,
      Transactions transactions,
      Membership membership,
      Transport transport,
      Clock clock) {
    this.tier = tier;
    this.clock = clock;
    this.catalog = catalog;
    this.transactions = transactions;
    this.membership = membership;
    this.transport = transport;
  }

  /** Compacts each table once. The snapshot's lease keeps the sources on disk. */
  void compactTables(CatalogSnapshot snapshot, Set<Long> format1LoadIds) {
    observations
        .keySet()
        .retainAll(snapshot.getTables().stream().map(Table::id).collect(Collectors.toSet()));
    retryNanosByTable.values().removeIf(retryNanos -> retryNanos - clock.getNanoTime() <= 0);
    for (Table table : snapshot.getTables()) {
      long startNanos = clock.getNanoTime();
      try {
        if (!retryNanosByTable.containsKey(table.id())) {
          compactTable(snapshot, table, format1LoadIds);
        }
      } catch (TrivetException e) {
        if (tier == CompactionTier.LARGE) {
          long endNanos = clock.getNanoTime();
          retryNanosByTable.put(table.id(), endNanos + RETRY_DELAY_RATIO * (endNanos - startNanos));
        }
        throw e;
      }
    }
  }

  /** Runs at most one merge, and rewrites at most one outdated load. */
  private void compactTable(CatalogSnapshot snapshot, Table table, Set<Long> format1LoadIds) {
    List<StoredLoad> sources = tier.chooseSources(table.loads(), isQuiet(table));
    if (!sources.isEmpty()) {
      compactLoads(snapshot, table, sources);
    }
    int bucketCount = snapshot.getPlacement().getBucketCount();
    table.loads().stream()
        .filter(load -> CompactionTier.findTier(load) == tier && !sources.contains(load))
        .filter(
            load ->
                format1LoadIds.contains(load.loadId())
                    || snapshot.getState().getReplicaMap(load).getBucketCount() < bucketCount)
        .max(Comparator.comparingLong(StoredLoad::rowCount))
        .ifPresent(load -> compactLoads(snapshot, table, List.of(load)));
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
