package dev.trivet.catalog;

import dev.trivet.catalog.Change.ConfirmRemoval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.node.DiskRecord;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole catalog at one version. It is never modified.
 *
 * @param version the number of applied entries; a table's id is the version of the entry that
 *     reserved it
 * @param foreignNodeIds the workers that know of entries that {@code history} lacks
 * @param placement null until all workers have registered
 * @param replicaMaps the maps that loads refer to, by id
 * @param loadHistory the most recent finished loads, oldest first
 * @param labels every committed label
 * @param lastRemoval what a snapshot without {@code removals} has in its place; then null
 * @param removals the last version that removed loads, and what each worker has confirmed
 * @param disksByNode the disks on which each worker may store table data
 * @param lacksSingleRecord whether a foreign worker knows of a commit that only one had recorded
 */
public record CatalogState(
    long version,
    CatalogHistory history,
    List<String> foreignNodeIds,
    @Nullable Placement placement,
    Map<String, Table> tables,
    Map<String, View> views,
    Map<String, User> users,
    Database database,
    Map<Long, ReplicaMap> replicaMaps,
    Map<Long, LoadRecord> runningLoads,
    List<LoadRecord> loadHistory,
    Map<String, LabelCommit> labels,
    @Nullable ConfirmRemoval lastRemoval,
    boolean lacksSingleRecord,
    RemovalState removals,
    Map<String, List<DiskRecord>> disksByNode,
    Retention retention)
    implements CatalogObjects {
  public static final CatalogState EMPTY =
      new CatalogState(
          0,
          CatalogHistory.EMPTY,
          List.of(),
          null,
          Map.of(),
          Map.of(),
          Map.of(),
          Database.INITIAL,
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          null,
          false,
          RemovalState.NONE,
          Map.of(),
          Retention.NONE);

  /**
   * The version that committed a label, its first load, and the tables of all its loads.
   *
   * @param marksRows whether its rows have {@link #getLabelId} in a hidden column; false before
   *     format 4
   * @param checksums of its rows, by table id; absent before format 5
   * @param labelIdsByTable for each table that was restored from a cluster where another load had
   *     committed the label, the id in its rows, or {@link ObjectIds#NONE} if they have none
   */
  public record LabelCommit(
      long version,
      LoadRecord load,
      List<Long> tableIds,
      boolean marksRows,
      Map<Long, RowChecksum> checksums,
      Map<Long, Long> labelIdsByTable) {
    public LabelCommit(
        long version,
        LoadRecord load,
        List<Long> tableIds,
        boolean marksRows,
        Map<Long, RowChecksum> checksums) {
      this(version, load, tableIds, marksRows, checksums, Map.of());
    }

    public LabelCommit {
      // Snapshots of formats 1 and 2 have no tableIds.
      tableIds = Objects.requireNonNullElse(tableIds, List.of(load.tableId()));
      checksums = Map.copyOf(Objects.requireNonNullElse(checksums, Map.of()));
      labelIdsByTable = Map.copyOf(Objects.requireNonNullElse(labelIdsByTable, Map.of()));
    }

    /**
     * Unlike {@code version}, this is fixed before the commit, so an UPDATE can store it with rows
     * that its own transaction has loaded.
     */
    public long getLabelId() {
      return load.loadId();
    }

    /** Returns the id of this label in the rows of a table, or {@link ObjectIds#NONE}. */
    public long getRowLabelId(long tableId) {
      return labelIdsByTable.getOrDefault(tableId, marksRows ? getLabelId() : ObjectIds.NONE);
    }

    /** Returns whether only other users are known to have committed this label. */
    public boolean belongsToOtherUser(long userId) {
      return !checksums.isEmpty()
          && checksums.values().stream()
              .noneMatch(rows -> rows.userId() == userId || rows.userId() == ObjectIds.NONE);
    }

    LabelCommit withTables(Collection<Long> addedIds) {
      return new LabelCommit(
          version,
          load,
          Stream.concat(tableIds.stream(), addedIds.stream()).toList(),
          marksRows,
          checksums,
          labelIdsByTable);
    }

    /**
     * Returns this label for the restored tables, whose new ids are the values of {@code newIds}.
     */
    LabelCommit mapTables(Map<Long, Long> newIds) {
      Map<Long, RowChecksum> mappedChecksums = new HashMap<>(mapKeys(checksums, newIds));
      mappedChecksums.replaceAll((_, checksum) -> checksum.mapUserId(newIds));
      return new LabelCommit(
          0,
          load.withTableId(newIds.getOrDefault(load.tableId(), ObjectIds.NONE)),
          tableIds.stream().filter(newIds::containsKey).map(newIds::get).toList(),
          marksRows,
          mappedChecksums,
          mapKeys(labelIdsByTable, newIds));
    }

    private static <T> Map<Long, T> mapKeys(Map<Long, T> values, Map<Long, Long> newIds) {
      return values.keySet().stream()
          .filter(newIds::containsKey)
          .collect(Collectors.toMap(newIds::get, values::get));
    }

    LabelCommit addTablesOf(LabelCommit restored) {
      Map<Long, Long> labelIds = new HashMap<>(labelIdsByTable);
      for (long tableId : restored.tableIds) {
        if (restored.getRowLabelId(tableId) != getRowLabelId(tableId)) {
          labelIds.put(tableId, restored.getRowLabelId(tableId));
        }
      }
      Map<Long, RowChecksum> extended = new HashMap<>(checksums);
      extended.putAll(restored.checksums);
      return new LabelCommit(
          version,
          load,
          Stream.concat(tableIds.stream(), restored.tableIds.stream()).toList(),
          marksRows,
          extended,
          labelIds);
    }

    LabelCommit withChecksums(Map<Long, RowChecksum> added) {
      Map<Long, RowChecksum> extended = new HashMap<>(checksums);
      extended.putAll(added);
      return new LabelCommit(version, load, tableIds, marksRows, extended, labelIdsByTable);
    }
  }

  public CatalogState {
    // Snapshots of formats 1 and 2 have neither.
    history =
        Objects.requireNonNullElseGet(
            history, () -> CatalogHistory.EMPTY.withEntry(CatalogHistory.NO_ID, version));
    foreignNodeIds = Objects.requireNonNullElse(foreignNodeIds, List.of());
    // Snapshots of formats 1 to 5 have no database, and their views refer to names.
    if (database == null) {
      database = Database.INITIAL;
      Map<String, View> resolved = new HashMap<>();
      for (View view : views.values()) {
        resolved.put(view.name(), view.resolveDependencies(tables, views));
      }
      views = Map.copyOf(resolved);
    }
    // Snapshots of formats 1 to 4 have none.
    removals = Objects.requireNonNullElse(removals, RemovalState.NONE);
    // Snapshots of formats 1 to 5 have none.
    disksByNode = Objects.requireNonNullElse(disksByNode, Map.of());
    retention = Objects.requireNonNullElse(retention, Retention.NONE);
    tables = IndexedMap.copyOf(tables, Indexer.TABLES);
    views = IndexedMap.copyOf(views, Indexer.VIEWS);
    users = IndexedMap.copyOf(users, Indexer.USERS);
    labels = IndexedMap.copyOf(labels, Indexer.LABELS);
    if (lastRemoval != null) {
      removals = removals.withConfirmation(lastRemoval);
      lastRemoval = null;
    }
  }

  public static String describeForeignNodes(Collection<String> nodeIds) {
    return ("workers %s have files of a newer or different catalog: restore the matching data"
            + " directories, or delete those files with CALL trivet.release_foreign_files()")
        .formatted(nodeIds);
  }

  /**
   * Returns whether enough workers have foreign files to store an acknowledged load. Fewer suggest
   * a worker on the wrong directory, which must not stop the cluster.
   */
  public boolean isBehind() {
    return lacksSingleRecord
        || (placement != null && foreignNodeIds.size() >= placement.getReplicaCount());
  }

  /** Throws if an answer might lack acknowledged rows, and a commit might fork the history. */
  public void checkNotBehind() {
    if (isBehind()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, describeForeignNodes(foreignNodeIds));
    }
  }

  /**
   * Returns every load that has files, by id: those of {@link #getLiveLoads}, and retained ones.
   */
  public Map<Long, StoredLoad> getStoredLoads() {
    Map<Long, StoredLoad> loads = getLiveLoads();
    retention.streamStoredLoads().forEach(load -> loads.put(load.loadId(), load));
    return loads;
  }

  /** Returns the id of the table of each of {@link #getStoredLoads}, the live ones first. */
  public SequencedMap<StoredLoad, Long> getTableIdsByLoad() {
    SequencedMap<StoredLoad, Long> tableIds = new LinkedHashMap<>();
    new TreeMap<>(tables)
        .values()
        .forEach(
            table -> table.streamStoredLoads().forEach(load -> tableIds.put(load, table.id())));
    retention
        .histories()
        .forEach((id, past) -> past.streamStoredLoads().forEach(load -> tableIds.put(load, id)));
    return tableIds;
  }

  /** Returns the loads of all tables, by id. The tables of one query may share loads. */
  public Map<Long, StoredLoad> getLiveLoads() {
    return tables.values().stream()
        .flatMap(Table::streamStoredLoads)
        .collect(
            Collectors.toMap(StoredLoad::loadId, load -> load, (first, _) -> first, HashMap::new));
  }

  /** Returns the committed loads of a label and a table that {@code loadHistory} still has. */
  List<LoadRecord> findCommittedLoads(String label, long tableId) {
    return loadHistory.stream()
        .filter(
            load ->
                load.tableId() == tableId
                    && load.state() == LoadRecord.State.COMMITTED
                    && label.equals(load.label()))
        .toList();
  }

  /** Returns the table, also if it is dropped and not yet released. */
  public Optional<Table> findRetainedTable(long tableId) {
    return findRelation(tableId)
        .map(Table.class::cast)
        .or(
            () ->
                Optional.ofNullable(retention.getHistory(tableId).dropped())
                    .map(TableHistory.DroppedTable::table));
  }

  /** Returns the approximate heap of all that statements can add to the catalog. */
  public long estimateHeapBytes() {
    return HeapSize.estimateBytes(database)
        + IndexedMap.copyOf(tables, Indexer.TABLES).estimateHeapBytes()
        + IndexedMap.copyOf(views, Indexer.VIEWS).estimateHeapBytes()
        + IndexedMap.copyOf(users, Indexer.USERS).estimateHeapBytes()
        + estimateLabelBytes()
        + IndexedMap.copyOf(retention.histories(), Indexer.HISTORIES).estimateHeapBytes();
  }

  public long estimateLabelBytes() {
    return IndexedMap.copyOf(labels, Indexer.LABELS).estimateHeapBytes();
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

  /**
   * Returns this state with {@code newTables}, for a query of loads that also use {@code
   * addedMaps}.
   */
  public CatalogState replaceTables(List<Table> newTables, List<ReplicaMap> addedMaps) {
    Map<String, Table> allTables = new WorkingMap<>(tables, Indexer.TABLES);
    newTables.forEach(table -> allTables.put(table.getKey(), table));
    Map<String, View> otherViews = new WorkingMap<>(views, Indexer.VIEWS);
    newTables.forEach(table -> otherViews.remove(table.getKey()));
    Map<Long, ReplicaMap> allMaps = new HashMap<>(replicaMaps);
    addedMaps.forEach(map -> allMaps.put(map.id(), map));
    return new CatalogState(
        version,
        history,
        foreignNodeIds,
        placement,
        allTables,
        otherViews,
        users,
        database,
        allMaps,
        runningLoads,
        loadHistory,
        labels,
        null,
        lacksSingleRecord,
        removals,
        disksByNode,
        retention);
  }

  /** Returns this state without the other committed labels, of which there may be millions. */
  public CatalogState selectLabel(String label) {
    LabelCommit commit = labels.get(label);
    return new CatalogState(
        version,
        history,
        foreignNodeIds,
        placement,
        tables,
        views,
        users,
        database,
        replicaMaps,
        runningLoads,
        loadHistory,
        commit == null ? Map.of() : Map.of(label, commit),
        null,
        lacksSingleRecord,
        removals,
        disksByNode,
        retention);
  }

  /** Returns a transaction's view of its uncommitted {@code changes}. It can be canceled. */
  public CatalogState applyChanges(List<? extends Change> changes) {
    return applyChanges(changes, Long.MAX_VALUE);
  }

  /**
   * Throws {@code PROGRAM_LIMIT_EXCEEDED} if an entry of {@code changes}, or a later one that
   * undoes them, would stall the state machine. Conflicts are left to the log.
   */
  public void checkEntryCost(List<? extends Change> changes) {
    try {
      EntryCost.checkDefaultAclCount(
          database, applyChanges(changes, EntryCost.MAX_ELEMENT_COUNT).database);
    } catch (TrivetException error) {
      if (error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
          || error.getSqlState() == SqlState.QUERY_CANCELED) {
        throw error;
      }
    }
  }

  private CatalogState applyChanges(List<? extends Change> changes, long maxElementCount) {
    CatalogEditor editor =
        new CatalogEditor(
            this, CatalogHistory.NO_ID, RetentionEditor.NO_TIME, new EntryCost(maxElementCount));
    editor.applyChanges(changes, TimeSlice::checkpoint);
    return editor.buildState();
  }

  /** Applies an entry without a clock reading. */
  public CatalogState applyEntry(long idOffset, List<? extends Change> changes) {
    return applyEntry(idOffset, RetentionEditor.NO_TIME, changes);
  }

  /** Returns the next version. Throws, with the client's SQLSTATE, if a change conflicts. */
  public CatalogState applyEntry(long idOffset, long clockMicros, List<? extends Change> changes) {
    CatalogEditor editor =
        new CatalogEditor(this, idOffset, clockMicros, new EntryCost(Long.MAX_VALUE));
    // An interrupt must not become an outcome that other coordinators do not have.
    editor.applyChanges(changes, () -> {});
    return editor.buildState();
  }
}
