package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One version of the catalog. Until it is closed, no file that it refers to is deleted. */
public final class CatalogSnapshot implements AutoCloseable {
  private final CatalogState state;
  private final Runnable releaseLease;
  private final Runnable rollbackCheck;
  private final AtomicBoolean closed = new AtomicBoolean();

  public CatalogSnapshot(CatalogState state, Runnable releaseLease) {
    this(state, releaseLease, () -> {});
  }

  /** {@code rollbackCheck} throws if the catalog may lack acknowledged commits. */
  public CatalogSnapshot(CatalogState state, Runnable releaseLease, Runnable rollbackCheck) {
    this.state = state;
    this.releaseLease = releaseLease;
    this.rollbackCheck = rollbackCheck;
  }

  /**
   * Returns a snapshot that belongs to no cluster, for binding and planning. Every load in {@code
   * tables} lies on the placement's replicas.
   */
  public static CatalogSnapshot of(Placement placement, List<Table> tables, List<View> views) {
    Map<Long, ReplicaMap> replicaMaps =
        tables.stream()
            .flatMap(table -> table.loads().stream())
            .map(StoredLoad::replicaMapId)
            .distinct()
            .collect(Collectors.toMap(id -> id, id -> ReplicaMap.of(id, placement.replicas())));
    Map<String, Table> tablesByKey =
        tables.stream().collect(Collectors.toMap(Table::getKey, Function.identity()));
    Map<String, View> viewsByKey =
        views.stream().collect(Collectors.toMap(View::getKey, Function.identity()));
    CatalogState state =
        new CatalogState(
            0,
            CatalogHistory.EMPTY,
            List.of(),
            placement,
            tablesByKey,
            views.stream()
                .collect(
                    Collectors.toMap(
                        View::getKey, view -> view.resolveDependencies(tablesByKey, viewsByKey))),
            Map.of(),
            Database.INITIAL,
            replicaMaps,
            Map.of(),
            List.of(),
            Map.of(),
            null,
            false,
            RemovalState.NONE,
            Map.of(),
            Retention.NONE);
    return new CatalogSnapshot(state, () -> {});
  }

  public CatalogState getState() {
    return state;
  }

  /** Returns a snapshot of {@code newState}, which derives from this one's. */
  public CatalogSnapshot withState(CatalogState newState, Runnable onClose) {
    return new CatalogSnapshot(newState, onClose, rollbackCheck);
  }

  /** Throws if this snapshot may lack acknowledged commits. It may have to ask other nodes. */
  public void checkNotBehind() {
    state.checkNotBehind();
    rollbackCheck.run();
  }

  /** Returns whether {@link #checkNotBehind} fails. */
  public boolean mayBeBehind() {
    try {
      checkNotBehind();
      return false;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return true;
    }
  }

  public Optional<Table> findTable(String key) {
    return Optional.ofNullable(state.tables().get(key));
  }

  /** Throws while a new cluster waits for its workers, because it has no users until then. */
  public Optional<User> findUser(String name) {
    var _ = getPlacement();
    return Optional.ofNullable(state.users().get(name));
  }

  public Table getTable(long tableId) {
    return CatalogEditor.getTable(state.tables(), tableId);
  }

  /** Returns the tables in order of key, as {@link #getViews} and {@link #getUsers} do. */
  public List<Table> getTables() {
    return getSortedValues(state.tables());
  }

  public List<View> getViews() {
    return getSortedValues(state.views());
  }

  public List<User> getUsers() {
    return getSortedValues(state.users());
  }

  public Placement getPlacement() {
    Placement placement = state.placement();
    if (placement == null) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, "the cluster is starting: not all workers have registered");
    }
    return placement;
  }

  /** Returns the placement that queries plan by: during a split, that of the unsplit buckets. */
  public Placement getScanPlacement() {
    Placement placement = getPlacement();
    // Retained loads are never split, and count only in a query that reads them.
    return placement.withCoarserBuckets(
        state.replicaMaps().values().stream()
            .filter(map -> map.getBucketCount() < placement.getBucketCount() && hasLiveLoad(map))
            .mapToInt(ReplicaMap::getBucketCount)
            .min()
            .orElse(placement.getBucketCount()));
  }

  /** Returns what a scan of the table must read. */
  public TableVersion getTableVersion(long tableId) {
    checkNotBehind();
    Table table = getTable(tableId);
    List<ReplicaMap> maps =
        table
            .streamStoredLoads()
            .map(StoredLoad::replicaMapId)
            .distinct()
            .map(state.replicaMaps()::get)
            .toList();
    return new TableVersion(
        tableId,
        table.name(),
        table.layout().getTypes(),
        table.loads(),
        table.deletionLoads(),
        maps,
        getScanPlacement().getBucketCount());
  }

  public boolean isLabelCommitted(String label) {
    return state.labels().containsKey(label);
  }

  /**
   * Returns running loads, recent loads, and the first load of every committed label, oldest first.
   * The other old loads of a label have one record for each table, with the first load's id.
   */
  public List<LoadRecord> getLoadRecords() {
    Map<String, List<LoadRecord>> recentByLabel =
        state.loadHistory().stream()
            .filter(load -> load.label() != null && load.state() == LoadRecord.State.COMMITTED)
            .collect(Collectors.groupingBy(LoadRecord::label));
    Stream<LoadRecord> remainders =
        state.labels().entrySet().stream()
            .flatMap(
                label ->
                    streamRemainders(
                        label.getValue(), recentByLabel.getOrDefault(label.getKey(), List.of())));
    return Stream.concat(streamKeptRecords(), remainders)
        .sorted(
            Comparator.comparingLong(LoadRecord::startMillis).thenComparingLong(LoadRecord::loadId))
        .toList();
  }

  private Stream<LoadRecord> streamKeptRecords() {
    return Stream.of(
            state.runningLoads().values().stream(),
            state.loadHistory().stream(),
            state.labels().values().stream().map(CatalogState.LabelCommit::load))
        .flatMap(Function.identity())
        .filter(load -> !load.compaction() && !load.deletion())
        .distinct();
  }

  /** Returns the rows of {@code label} that neither its first load nor {@code recent} has. */
  private Stream<LoadRecord> streamRemainders(
      CatalogState.LabelCommit label, List<LoadRecord> recent) {
    List<LoadRecord> remainders = new ArrayList<>();
    for (long tableId : label.tableIds()) {
      RowChecksum total = label.checksums().get(tableId);
      long keptCount =
          Stream.concat(Stream.of(label.load()), recent.stream())
              .filter(load -> load.tableId() == tableId)
              .distinct()
              .mapToLong(LoadRecord::rowCount)
              .sum();
      if (total != null && total.rowCount() > keptCount) {
        state
            .findRetainedTable(tableId)
            .map(table -> label.load().withRows(table, total.rowCount() - keptCount))
            .ifPresent(remainders::add);
      }
    }
    return remainders.stream();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      releaseLease.run();
    }
  }

  private boolean hasLiveLoad(ReplicaMap map) {
    return state.tables().values().stream()
        .flatMap(Table::streamStoredLoads)
        .anyMatch(load -> load.replicaMapId() == map.id());
  }

  private static <T> List<T> getSortedValues(Map<String, T> valuesByKey) {
    return valuesByKey.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }
}
