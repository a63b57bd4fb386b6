package dev.trivet.catalog;

import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.DiskRecord;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to a working copy of a state. Every coordinator runs this code on every entry, so
 * it must be deterministic: no clock, no randomness, no dependence on the order of a hash map.
 */
final class CatalogEditor {
  private static final int MAX_HISTORY_LENGTH = 1000;

  private final CatalogState initialState;
  private final List<Precondition> preconditions = new ArrayList<>();
  private final List<Change.VerifyLabel> verifiedLabels = new ArrayList<>();
  private final RefreshEditor refreshes;
  private final EntryCost cost;

  /** By table id. Until {@link #finishLoads}, {@link #tables} lacks their changes. */
  private final Map<Long, LoadsEditor> loadsEditors = new LinkedHashMap<>();

  /** By table id and load id, the moves that {@link #finishMoves} has yet to apply. */
  private final Map<Long, Map<Long, List<Change.MoveReplicas>>> moves = new LinkedHashMap<>();

  /** By label, the tables that {@link #finishLabels} has yet to add to it. */
  private final Map<String, Set<Long>> labelTableIds = new LinkedHashMap<>();

  /** By table id, the deletions of each load in {@link #initialState}. */
  private final Map<Long, Map<Long, Deletions>> initialDeletions = new HashMap<>();

  private final long version;
  private final long entryId;
  private final WorkingMap<String, Table> tables;
  private final ObjectEditor objects;
  private final RetentionEditor retention;
  private final Map<Long, ReplicaMap> replicaMaps;
  private final Map<Long, LoadRecord> runningLoads;
  private final List<LoadRecord> loadHistory;
  private final WorkingMap<String, LabelCommit> labels;
  private List<String> foreignNodeIds;
  private CatalogHistory history;
  private RemovalState removals;
  private Map<String, List<DiskRecord>> disksByNode;
  private @Nullable Placement placement;
  private @Nullable String skippedLabel;
  private boolean hasDeletedRows;
  private boolean lacksSingleRecord;

  CatalogEditor(CatalogState state, long idOffset, long clockMicros, EntryCost cost) {
    this.cost = cost;
    initialState = state;
    version = state.version() + 1;
    entryId = idOffset + version;
    history = state.history().withEntry(idOffset, version);
    foreignNodeIds = state.foreignNodeIds();
    placement = state.placement();
    objects = new ObjectEditor(state, cost);
    tables = objects.tables();
    retention = new RetentionEditor(state.retention(), objects, clockMicros);
    refreshes = new RefreshEditor(state, objects);
    replicaMaps = new HashMap<>(state.replicaMaps());
    runningLoads = new HashMap<>(state.runningLoads());
    loadHistory = new ArrayList<>(state.loadHistory());
    labels = new WorkingMap<>(state.labels(), Indexer.LABELS);
    removals = state.removals();
    disksByNode = state.disksByNode();
    lacksSingleRecord = state.lacksSingleRecord();
  }

  static Optional<Table> findTable(Map<String, Table> tables, long tableId) {
    return Indexer.TABLES.findValues(tables, IndexKey.Kind.OBJECT.createKey(tableId)).findFirst();
  }

  static Table getTable(Map<String, Table> tables, long tableId) {
    return findTable(tables, tableId)
        .orElseThrow(() -> createConflict("table %d was dropped by another transaction", tableId));
  }

  /** Runs {@code checkpoint} before each change, and before each edit of an object. */
  void applyChanges(List<? extends Change> changes, Runnable checkpoint) {
    for (Change change : changes) {
      checkpoint.run();
      switch (change) {
        case Change.Require _,
            Change.RequireEpoch _,
            Change.RequireRunning _,
            Change.VerifyLabel _,
            Change.SkipLoad _ -> {}
        case Change.CommitLoads _, Change.DeleteRows _ -> finishMoves();
        case Change.MoveReplicas _ -> finishLoads();
        default -> {
          finishLoads();
          finishMoves();
          objects.prepareChange(change);
        }
      }
      applyChange(change, checkpoint);
    }
    finishLoads();
    finishMoves();
    finishLabels();
    objects.finishEdits();
  }

  private void applyChange(Change change, Runnable checkpoint) {
    switch (change) {
      case Change.Initialize initialize -> initializeCatalog(initialize);
      case Change.ReplaceNodes replace ->
          placement = getPlacement().withReplacedNodes(replace.nodeIds());
      case Change.SetPlacement set -> {
        requireEpoch(set.placement().epoch() - 1);
        placement = set.placement();
      }
      case Change.SetForeignNodes set -> {
        foreignNodeIds = set.nodeIds();
        lacksSingleRecord = set.lacksSingleRecord();
      }
      case Change.ConfirmRemoval confirm -> removals = removals.withConfirmation(confirm);
      case Change.RecordDisks record -> {
        Map<String, List<DiskRecord>> updated = new HashMap<>(disksByNode);
        updated.put(record.nodeId(), record.disks());
        disksByNode = Collections.unmodifiableMap(updated);
      }
      case Change.MarkSingleRecord _ -> history = history.withSingleRecord(version);
      case Change.MarkUncomparedRetirement _ -> history = history.withUncomparedRetirement(version);
      case Change.RequireEpoch require -> requireEpoch(require.epoch());
      case Change.RequireRunning require -> requireRunning(require.loadId());
      case Change.Require require -> require.preconditions().forEach(this::addPrecondition);
      case Change.CreateTable create ->
          retention.editHistory(objects.createTable(create)).recordCreation();
      case Change.UndropTable undrop ->
          objects.restoreTable(retention.undropTable(undrop).withRowsVersion(version), undrop);
      case Change.WithdrawLabel withdrawal -> retention.withdrawLabel(withdrawal);
      case Change.ReleaseHistory release -> retention.releaseHistory(release);
      case Change.MarkFutureCommits mark -> retention.markFutureCommits(mark);
      case Change.DropTable drop -> dropTable(getTable(tables, drop.tableId()), drop.cascade());
      case Change.TruncateTable truncate -> truncateTable(getTable(tables, truncate.tableId()));
      case Change.CreateView create -> objects.createView(create.view(), create.replace());
      case Change.DropView drop -> objects.dropView(drop.name(), drop.cascade());
      case Change.SetMaterializedQuery set -> objects.setMaterializedQuery(set.query());
      case Change.RefreshView refresh -> refreshes.refreshView(refresh);
      case Change.PutUser put -> objects.putUser(put.user(), put.replace());
      case Change.DropUser drop -> cost.runRemoval(() -> objects.dropUser(drop.name()));
      case Change.EditObjects edit -> objects.applyEdits(edit.edits(), checkpoint);
      case Change.BeginLoad begin -> runningLoads.put(entryId, begin.load().withId(entryId));
      case Change.AbortLoads abort -> abort.loadIds().forEach(this::abortLoad);
      case Change.SkipLoad skip -> skippedLabel = skip.label();
      case Change.RestoreLabels restore -> restoreLabels(restore);
      case Change.SetTableOrigin set ->
          putTable(getTable(tables, set.tableId()).withOrigin(set.origin()));
      case Change.VerifyLabel verify -> verifyLabel(verify);
      case Change.CommitLoads commit -> commitLoads(commit);
      case Change.MoveReplicas move -> moveReplicas(move);
      case Change.CompactLoads compact -> compactLoads(compact);
      case Change.DeleteRows delete -> deleteRows(delete);
      case Change.RenameTable(long tableId, long schemaId, String newName) ->
          renameTable(getTable(tables, tableId), schemaId, newName);
      case Change.AddColumn add -> addColumn(getTable(tables, add.tableId()), add.column());
      case Change.RedefineTable redefine ->
          putTable(
              ColumnEdits.redefineTable(getTable(tables, redefine.tableId()), redefine, retention));
      case Change.DropColumn(long tableId, int index) ->
          cost.runRemoval(() -> dropColumn(getTable(tables, tableId), index));
      case Change.RenameColumn(long tableId, int index, String newName) ->
          putTable(ColumnEdits.renameColumn(getTable(tables, tableId), index, newName));
    }
  }

  CatalogState buildState() {
    // The label's error comes first: it tells the client that a retry is not needed.
    checkSkippedLoad();
    preconditions.forEach(precondition -> precondition.checkState(initialState));
    storeChecksums();
    refreshes.finishEntry();
    ColumnEdits.removeDanglingKeys(tables, initialState.tables());
    Retention newRetention = retention.buildRetention();
    replicaMaps.keySet().removeIf(mapId -> !usesReplicaMap(mapId, newRetention));
    return new CatalogState(
        version,
        history,
        foreignNodeIds,
        placement,
        finishMap(tables),
        finishMap(objects.views()),
        finishMap(objects.users()),
        objects.database(),
        Map.copyOf(replicaMaps),
        Map.copyOf(runningLoads),
        trimLoadHistory(),
        finishMap(labels),
        null,
        lacksSingleRecord,
        buildRemovalState(),
        disksByNode,
        newRetention);
  }

  /** The writer of an internal table needs its last commit, however many loads have followed. */
  private List<LoadRecord> trimLoadHistory() {
    loadHistory
        .subList(0, Math.max(0, loadHistory.size() - MAX_HISTORY_LENGTH))
        .removeIf(load -> !isInternal(load.tableId()));
    return List.copyOf(loadHistory);
  }

  /** Each statement of a transaction applies its changes again, and needs no sizes. */
  private <K extends Comparable<K>, V> Map<K, V> finishMap(WorkingMap<K, V> map) {
    return entryId - version == CatalogHistory.NO_ID
        ? map.getContents()
        : map.getContents().limitStatistics();
  }

  private boolean usesReplicaMap(long mapId, Retention newRetention) {
    IndexKey key = IndexKey.Kind.REPLICA_MAP.createKey(mapId);
    return tables.getContents().containsIndexKey(key)
        || IndexedMap.copyOf(newRetention.histories(), Indexer.HISTORIES).containsIndexKey(key);
  }

  /** A start counts too, because the history does not say which workers have stored it. */
  private RemovalState buildRemovalState() {
    if (CatalogHistory.isConfirmationOffset(entryId - version)) {
      return tables.values().stream().anyMatch(table -> !table.loads().isEmpty())
          ? removals.withStart(version)
          : removals;
    }
    return collectChangedLoadIds(tables).containsAll(collectChangedLoadIds(initialState.tables()))
            && !retention.hasReleasedLoads()
        ? removals
        : removals.withRemoval(version);
  }

  /** Returns the loads that {@code source} has under the keys that this entry has changed. */
  private Set<Long> collectChangedLoadIds(Map<String, Table> source) {
    return tables.getContents().getChangedKeys().stream()
        .flatMap(key -> Stream.ofNullable(source.get(key)))
        .flatMap(Table::streamStoredLoads)
        .map(StoredLoad::loadId)
        .collect(Collectors.toSet());
  }

  private void addPrecondition(Precondition precondition) {
    if (precondition instanceof Precondition.SameDeletions same) {
      Table table = getTable(initialState.tables(), same.tableId());
      same.checkDeletions(
          table, initialDeletions.computeIfAbsent(table.id(), _ -> table.getDeletions()));
    } else if (precondition.precedesChanges()) {
      precondition.checkState(initialState);
    } else {
      preconditions.add(precondition);
    }
  }

  /** A repeated "TRUNCATE, then load" would delete the first attempt's rows and add none. */
  private void checkSkippedLoad() {
    if (skippedLabel != null && hasDeletedRows) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "load label \"%s\" is already committed, so this transaction may not truncate or drop a table that has rows, drop its columns, or delete or update rows"
              .formatted(skippedLabel));
    }
  }

  private void verifyLabel(Change.VerifyLabel verify) {
    String label = verify.rows().label();
    verify.rows().checkRepetition(initialState, true);
    if (verify.isSkipped() != initialState.labels().containsKey(label)) {
      throw createConflict("another transaction has committed load label \"%s\"", label);
    }
    verifiedLabels.add(verify);
  }

  /** A label from before format 5 takes the checksum of its first repetition that has rows. */
  private void storeChecksums() {
    Map<String, Map<Long, RowChecksum>> checksums = new LinkedHashMap<>();
    for (Change.VerifyLabel verify : verifiedLabels) {
      LabeledRows rows = verify.rows();
      LabelCommit owner = labels.get(rows.label());
      if (owner != null
          && rows.checksum() != null
          && !owner.checksums().containsKey(rows.tableId())
          && (!verify.isSkipped() || rows.checksum().rowCount() > 0)) {
        checksums
            .computeIfAbsent(rows.label(), _ -> new HashMap<>())
            .putIfAbsent(rows.tableId(), rows.checksum());
      }
    }
    checksums.forEach(
        (label, added) -> labels.computeIfPresent(label, (_, owner) -> owner.withChecksums(added)));
  }

  private void restoreLabels(Change.RestoreLabels restore) {
    finishLabels();
    restore
        .labels()
        .forEach((label, commit) -> labels.merge(label, commit, LabelCommit::addTablesOf));
  }

  private void addColumn(Table table, TableLayout.ColumnLayout column) {
    cost.countColumnEdit(table, retention.editHistory(table).getLoadCount());
    putTable(ColumnEdits.addColumn(table, column, retention));
  }

  private void dropColumn(Table table, int columnIndex) {
    // An entry from before format 5 verifies no label, and must replay with its original outcome.
    hasDeletedRows |= !verifiedLabels.isEmpty() && hasPermanentRows(table);
    putTable(ColumnEdits.dropColumn(table, columnIndex, retention));
  }

  private void initializeCatalog(Change.Initialize initialize) {
    if (placement == null) {
      placement = initialize.placement();
      objects.addAdministrator(initialize.admin());
    }
  }

  private Placement getPlacement() {
    if (placement == null) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "the catalog has no placement yet");
    }
    return placement;
  }

  private void requireEpoch(long epoch) {
    if (getPlacement().epoch() != epoch) {
      throw createConflict("the placement epoch is %d, not %d", getPlacement().epoch(), epoch);
    }
  }

  private void requireRunning(long loadId) {
    if (!runningLoads.containsKey(loadId)) {
      throw createConflict("load %d was aborted while its coordinator was unreachable", loadId);
    }
  }

  private void dropTable(Table table, boolean cascade) {
    objects.dropRelation(table, cascade);
    if (table.isInternal()) {
      loadHistory.removeIf(load -> load.tableId() == table.id());
      runningLoads.values().removeIf(load -> load.tableId() == table.id());
    }
    objects
        .database()
        .findSchema(table.getSchemaId())
        .ifPresent(schema -> retention.dropTable(table, schema.name()));
    hasDeletedRows |= hasPermanentRows(table);
  }

  /** A load into a temporary table has no label, so it is never skipped. */
  private boolean hasPermanentRows(Table table) {
    return !table.loads().isEmpty() && !objects.database().isTemporary(table);
  }

  private void truncateTable(Table table) {
    hasDeletedRows |= hasPermanentRows(table);
    boolean hasRows = !table.loads().isEmpty();
    putTable(LoadEdits.removeRows(table).withRowsVersion(hasRows ? version : table.rowsVersion()));
    HistoryEditor tableHistory = retention.editHistory(table);
    tableHistory.recordRemovedLoads(table, getTable(tables, table.id()));
    if (hasRows) {
      tableHistory.recordRemovedStatistics(table.statistics());
    }
  }

  private void abortLoad(long loadId) {
    LoadRecord record = runningLoads.remove(loadId);
    if (record != null) {
      addToHistory(record.withOutcome(LoadRecord.State.ABORTED, 0));
    }
  }

  private void addToHistory(LoadRecord record) {
    if (isInternal(record.tableId())) {
      // A writer needs only its last commit, in case that had an unknown outcome.
      if (record.state() == LoadRecord.State.COMMITTED) {
        loadHistory.removeIf(
            old ->
                old.tableId() == record.tableId()
                    && old.coordinatorId().equals(record.coordinatorId()));
        loadHistory.add(record);
      }
    } else if (!isTemporary(record.tableId())) {
      loadHistory.add(record);
    }
  }

  private boolean isInternal(long tableId) {
    return objects.findRelation(tableId).filter(CatalogObject::isInternal).isPresent();
  }

  private boolean isTemporary(long tableId) {
    return objects.findRelation(tableId).filter(objects.database()::isTemporary).isPresent();
  }

  private void commitLoads(Change.CommitLoads commit) {
    long tableId = commit.records().getFirst().tableId();
    if (refreshes.isSuperseded(tableId)) {
      commit.loads().forEach(load -> abortLoad(load.loadId()));
      return;
    }
    Table table = getTable(tables, tableId);
    List<StoredLoad> loads = new ArrayList<>();
    for (int i = 0; i < commit.loads().size(); i++) {
      StoredLoad load = commit.loads().get(i);
      LoadRecord record =
          commit.records().get(i).withOutcome(LoadRecord.State.COMMITTED, load.rowCount());
      boolean marksRows = load.columns().equals(StoredColumns.LABELED);
      if (!claimLabel(record, marksRows)) {
        skippedLabel = record.label();
        commit.loads().forEach(duplicate -> abortLoad(duplicate.loadId()));
        return;
      }
      runningLoads.remove(load.loadId());
      addToHistory(record);
      if (load.rowCount() > 0) {
        loads.add(marksRows ? assignLabelId(load, record) : load);
      }
    }
    commit.replicaMaps().forEach(map -> replicaMaps.putIfAbsent(map.id(), map));
    editLoads(table).addLoads(commit, loads);
  }

  private LoadsEditor editLoads(Table table) {
    return loadsEditors.computeIfAbsent(
        table.id(), _ -> new LoadsEditor(table, retention.editHistory(table), cost, version));
  }

  private void finishLoads() {
    loadsEditors.values().forEach(editor -> putTable(editor.buildTable()));
    loadsEditors.clear();
  }

  private StoredLoad assignLabelId(StoredLoad load, LoadRecord record) {
    LabelCommit owner = Objects.requireNonNull(labels.get(Objects.requireNonNull(record.label())));
    return load.withColumns(load.columns().withLabelId(owner.getLabelId()));
  }

  /** Returns false if an earlier entry owns the label. The loads of one entry may share one. */
  private boolean claimLabel(LoadRecord record, boolean marksRows) {
    String label = record.label();
    if (label == null) {
      return true;
    }
    LabelCommit owner =
        labels.getOrDefault(
            label, new LabelCommit(version, record, List.of(), marksRows, Map.of()));
    if (owner.version() != version) {
      return false;
    }
    if (!owner.tableIds().contains(record.tableId())) {
      labels.putIfAbsent(label, owner);
      labelTableIds.computeIfAbsent(label, _ -> new LinkedHashSet<>()).add(record.tableId());
    }
    return true;
  }

  private void finishLabels() {
    labelTableIds.forEach(
        (label, tableIds) ->
            labels.computeIfPresent(label, (_, owner) -> owner.withTables(tableIds)));
    labelTableIds.clear();
  }

  private void deleteRows(Change.DeleteRows delete) {
    hasDeletedRows |= !isTemporary(delete.tableId());
    checkSkippedLoad();
    runningLoads.remove(delete.load().loadId());
    editLoads(getTable(tables, delete.tableId())).deleteRows(delete);
    replicaMaps.putIfAbsent(delete.replicas().id(), delete.replicas());
  }

  /** To a transaction that has read {@code newName}, these are other rows. */
  private void renameTable(Table table, long schemaId, String newName) {
    objects.requireUnusedName(schemaId, newName);
    tables.remove(table.getKey());
    putTable(
        table
            .withDefinition(newName, table.layout())
            .withProperties(table.properties().withSchema(schemaId))
            .withRowsVersion(version));
  }

  private void moveReplicas(Change.MoveReplicas move) {
    replicaMaps.putIfAbsent(move.replicas().id(), move.replicas());
    moves
        .computeIfAbsent(move.tableId(), _ -> new HashMap<>())
        .computeIfAbsent(move.loadId(), _ -> new ArrayList<>())
        .add(move);
  }

  private void finishMoves() {
    moves.forEach(
        (tableId, movesByLoad) -> {
          UnaryOperator<StoredLoad> mover =
              load ->
                  LoadEdits.moveReplicas(load, movesByLoad.getOrDefault(load.loadId(), List.of()));
          if (!retention.mapStoredLoads(tableId, mover)) {
            putTable(getTable(tables, tableId).mapStoredLoads(mover));
          }
        });
    moves.clear();
  }

  private void compactLoads(Change.CompactLoads compact) {
    boolean hasRowChange =
        runningLoads.values().stream()
            .filter(load -> !compact.unaffectedLoadIds().contains(load.loadId()))
            .anyMatch(load -> load.deletion() && load.tableId() == compact.tableId());
    runningLoads.remove(compact.load().loadId());
    Table table = getTable(tables, compact.tableId());
    Table compacted = LoadEdits.compactLoads(table, compact, hasRowChange);
    retention.editHistory(table).recordMerge(table, compacted, compact);
    replicaMaps.putIfAbsent(compact.replicas().id(), compact.replicas());
    putTable(compacted);
  }

  private void putTable(Table table) {
    objects.putObject(table);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  static TrivetException createConflict(String format, Object... arguments) {
    return new TrivetException(SqlState.SERIALIZATION_FAILURE, format.formatted(arguments));
  }
}
