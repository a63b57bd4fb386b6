package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Precondition.NoAddedRows;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Staged DDL and loads that commit as one catalog entry. It takes no locks: if it would destroy or
 * overwrite a commit that its {@link ReadSet} lacks, the next statement or the commit fails. One
 * thread uses it at a time.
 */
public final class Transaction implements AutoCloseable {
  private record GroupKey(long tableId, @Nullable String label) {}

  /**
   * {@code hasNewDeletions} is whether the preconditions of a {@link RowChange} have advanced.
   * {@code validatedRows} are those of the {@link ConstraintValidator}.
   */
  private record CommitCheck(
      Placement placement,
      Change preconditions,
      List<NoAddedRows> validatedRows,
      boolean hasNewDeletions,
      boolean hasNewLabels) {}

  private final Transactions transactions;
  private final Catalog catalog;
  private final boolean repeatableRead;
  private final ConstraintValidator validator;

  /** Suppliers, because a group grows, and its replicas can change, until the commit. */
  private final List<Supplier<Change>> stagedChanges = new ArrayList<>();

  /** The groups that later loads may join: those staged since the last DDL. */
  private final Map<GroupKey, LoadGroup> openGroups = new HashMap<>();

  private final List<Change> definitionChanges = new ArrayList<>();
  private final List<LoadGroup> groups = new ArrayList<>();
  private final ReadSet readSet = new ReadSet();
  private final LabeledLoads labeledLoads = new LabeledLoads();
  private final List<Load> loads = new ArrayList<>();
  private final List<RowChange> rowChanges = new ArrayList<>();
  private @Nullable CatalogSnapshot firstSnapshot;
  private List<Change.VerifyLabel> labelChanges = List.of();
  private boolean hasQueried;
  private boolean commitsInParts;
  private boolean ended;

  Transaction(
      Transactions transactions, boolean repeatableRead, @Nullable ConstraintQueries queries) {
    this.transactions = transactions;
    this.repeatableRead = repeatableRead;
    catalog = transactions.getCatalog();
    validator = new ConstraintValidator(queries, transactions.getClock());
  }

  /**
   * Begins a statement, and returns its snapshot, with this transaction's writes. It satisfies
   * every constraint that is not deferred, so this throws if another transaction has committed a
   * key of this one.
   */
  public CatalogSnapshot openSnapshot() {
    return openSnapshot(readSet::beginStatement, /* validatesRows= */ true);
  }

  /** Ends a statement that may have written. Throws if its rows violate a constraint. */
  public void validateConstraints() {
    if (!ended && validator.hasUnvalidatedChanges(readSet.getStatementState())) {
      openSnapshot(_ -> {}, /* validatesRows= */ true).close();
    }
  }

  /**
   * Records that ON CONFLICT has left the current statement's staged rows without a duplicate of
   * {@code keys} in its snapshot. One that appears later is a serialization failure.
   */
  public void recordArbiters(long tableId, List<Constraint> keys) {
    validator.recordArbiters(tableId, keys);
  }

  /** Returns whether new rows of the table must satisfy a key or a CHECK. */
  public boolean hasEnforcedConstraints(long tableId) {
    return validator.hasConstraints(tableId, readSet.getStatementState());
  }

  /** Returns a snapshot that also has the current statement's writes, and begins no statement. */
  public CatalogSnapshot openStagedSnapshot() {
    return openSnapshot(_ -> {});
  }

  private CatalogSnapshot openSnapshot(Consumer<CatalogState> onCommittedState) {
    return openSnapshot(onCommittedState, /* validatesRows= */ false);
  }

  private CatalogSnapshot openSnapshot(
      Consumer<CatalogState> onCommittedState, boolean validatesRows) {
    checkOpen();
    if (repeatableRead && firstSnapshot == null) {
      firstSnapshot = catalog.openSnapshot();
    }
    CatalogSnapshot base = transactions.openStatementSnapshot(firstSnapshot);
    try {
      awaitLoadWorkers();
      onCommittedState.accept(base.getState());
      readSet.checkDefinitions(base.getState());
      checkRowChanges(base);
      if (stagedChanges.isEmpty()) {
        return base;
      }
      CatalogState staged = base.getState().applyChanges(getChanges(readSet.createChange()));
      if (validatesRows) {
        var _ = validator.validateRows(base.getState(), staged, /* includesDeferred= */ false);
      }
      return base.withState(staged, base::close);
    } catch (RuntimeException e) {
      base.close();
      throw e;
    }
  }

  /** Records that the current statement queries {@code relationIds} of its {@code snapshot}. */
  public void recordReads(Collection<Long> relationIds, CatalogSnapshot snapshot) {
    hasQueried = true;
    getReadSet().recordReads(relationIds, snapshot.getState());
  }

  /** Records that the current statement's query selects rows to update, merge or delete. */
  public void recordRowChange() {
    getReadSet().recordRowChange();
  }

  /** Records that the current statement runs the stored query of an existing materialized view. */
  public void recordRefresh() {
    getReadSet().recordRefresh();
  }

  /** Records how the current statement has resolved a name. */
  public void recordLookup(NameLookup lookup) {
    getReadSet().recordLookup(lookup);
  }

  /** Returns whether this transaction has changed no rows that a query of these relations reads. */
  public boolean readsOnlyCommittedRows(Collection<Long> relationIds, CatalogSnapshot snapshot) {
    return getReadSet().readsOnlyCommittedRows(relationIds, snapshot.getState());
  }

  /** Returns the current statement's snapshot without this transaction's changes. */
  public CatalogState getCommittedState() {
    return getReadSet().getStatementState();
  }

  public void addPrecondition(Precondition precondition) {
    getReadSet().addPrecondition(precondition);
  }

  /** Fails the commit if the user loses a right that the current statement sees. */
  public void requireRights(String userName) {
    getReadSet().requireRights(userName);
  }

  /**
   * Lets a truncation or drop also delete the rows that were committed since its statement began.
   * That is correct for a statement in autocommit, which could as well have begun later.
   */
  public void includeConcurrentRows(boolean isIncluded) {
    readSet.includeConcurrentRows(isIncluded);
  }

  /** Fails the commit if {@code name} denoted another relation in an earlier query. */
  public void requireReadRelation(long schemaId, String name) {
    getReadSet().requireReadRelation(RelationKeys.createKey(schemaId, name));
  }

  List<Change> listDefinitionChanges() {
    return List.copyOf(definitionChanges);
  }

  public ObjectChanges getObjectChanges() {
    return new ObjectChanges(this, getReadSet());
  }

  public LabeledLoads getLabeledLoads() {
    return labeledLoads;
  }

  public Table createTable(String name, TableLayout layout, ObjectProperties properties) {
    checkOpen();
    requireReadRelation(properties.schemaId(), name);
    readSet.recordTableCreation();
    long tableId = transactions.reserveId(List.of());
    stageChange(new Change.CreateTable(tableId, name, layout, properties));
    return Table.createEmpty(tableId, name, layout).withProperties(properties);
  }

  /** Drops a table and, with {@code cascade}, the views that depend on it. */
  public void dropTable(long tableId, boolean cascade) {
    stageChange(prepareTableDrop(tableId, cascade));
  }

  Change prepareTableDrop(long tableId, boolean cascade) {
    getReadSet().requireRows(tableId);
    readSet.findCommittedKey(tableId).ifPresent(readSet::requireRelationAndDependents);

    if (!cascade) {
      readSet.requireReferences(tableId);
    }
    return new Change.DropTable(tableId, cascade);
  }

  public void truncateTable(long tableId) {
    getReadSet().requireRows(tableId);
    stageChange(new Change.TruncateTable(tableId));
  }

  /** Stages changes of the table's definition. The caller adapts the views that read the table. */
  public void alterTable(long tableId, List<Change> changes) {
    getReadSet().requireDefinition(tableId);
    readSet.findCommittedKey(tableId).ifPresent(readSet::requireRelationAndDependents);
    for (Change change : changes) {
      if (change instanceof Change.DropColumn || change instanceof Change.RenameColumn) {
        // This transaction may have copied the column, but not its values in rows committed since.
        readSet.requireRows(tableId);
      }
      if (change instanceof Change.DropColumn || change instanceof Change.RedefineTable) {
        readSet.requireReferences(tableId);
      }
      if (change instanceof Change.RedefineTable redefine) {
        readSet.requireReferencedTables(tableId, redefine.constraints());
      }
    }
    if (loads.stream()
        .anyMatch(load -> !load.isStaged() && load.getRecord().tableId() == tableId)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot alter a table before trivet.finish_load ends its load");
    }
    stageChanges(changes);
  }

  /** Conflicts as a drop does, because a copy of the table may take its name. */
  public void renameTable(long tableId, long schemaId, String newName) {
    getReadSet().requireRows(tableId);
    readSet.requireGrants(tableId);
    requireReadRelation(schemaId, newName);
    alterTable(tableId, List.of(new Change.RenameTable(tableId, schemaId, newName)));
  }

  /**
   * Returns whether another transaction has committed {@code label}, and if so records that a load
   * was skipped. The loads of one transaction may share a label. Throws if that transaction did not
   * load {@code table}.
   *
   * @param snapshot from {@link #openSnapshot}, so it also has this transaction's labels
   */
  public boolean skipLoadIfCommitted(String label, Table table, CatalogSnapshot snapshot) {
    if (!snapshot.isLabelCommitted(label)
        || loads.stream().anyMatch(load -> label.equals(load.getRecord().label()))) {
      return false;
    }
    new Precondition.LabelOfTable(label, table.id(), table.name()).checkState(snapshot.getState());
    Change skip = new Change.SkipLoad(label);
    if (!definitionChanges.contains(skip)) {
      stageChange(skip);
    }
    labeledLoads.addTable(label, table);
    return true;
  }

  /**
   * Starts a load. If {@code label} is already committed when this transaction commits, the load is
   * left out; {@link #skipLoadIfCommitted} saves writing it. A transaction that both leaves out a
   * load and deletes rows fails.
   */
  public Load beginLoad(long tableId, @Nullable String label) {
    transactions.applyBackpressure(tableId);
    getReadSet().requireLoadTarget(tableId);
    Optional<Precondition> boundDefinition = readSet.requireDefinition(tableId);
    try (CatalogSnapshot snapshot =
        openSnapshot(state -> boundDefinition.ifPresent(bound -> bound.checkState(state)))) {
      if (label != null) {
        labeledLoads.addTable(label, snapshot.getTable(tableId));
      }
      StoredColumns columns = label == null ? StoredColumns.IDENTITY : StoredColumns.LABELED;
      return startLoad(
          new LoadDefinition(
              snapshot.getTable(tableId),
              label,
              false,
              columns,
              (load, statistics) -> stageLoad(load, statistics, /* isCopy= */ false)),
          snapshot);
    }
  }

  public long reserveTableId() {
    return transactions.reserveId(List.of());
  }

  /** Starts a load whose rows also have their {@link HiddenColumn#LABEL_ID}, as in a restore. */
  public Load beginLoadWithLabels(long tableId, String tableName, TableLayout layout) {
    Table target = Table.createEmpty(tableId, tableName, HiddenColumn.extendLayout(layout, 1));
    List<Integer> tableColumns = IntStream.range(0, layout.columns().size()).boxed().toList();
    LoadDefinition definition =
        new LoadDefinition(
            target,
            null,
            false,
            StoredColumns.ofStoredLabels(layout),
            (load, statistics) ->
                stageLoad(
                    load,
                    statistics.selectColumns(layout.getTypes(), tableColumns),
                    /* isCopy= */ true));
    // A snapshot with the staged changes would apply those of all earlier tables again.
    try (CatalogSnapshot snapshot = transactions.openStatementSnapshot(firstSnapshot)) {
      return startLoad(definition, snapshot);
    }
  }

  /** Exempts the staged rows of restored tables from validation: their backup had passed it. */
  void acceptRestoredTables(List<Long> tableIds) {
    try (CatalogSnapshot staged = openStagedSnapshot()) {
      tableIds.stream().map(staged::getTable).forEach(validator::recordRestoredTable);
    }
  }

  /** Lets the changes exceed the size of one catalog entry. */
  void allowMultipartCommit() {
    commitsInParts = true;
  }

  /** Starts a DELETE or an UPDATE, which must take its snapshot after this returns. */
  public RowChange beginRowChange(Table table, DeletionQueries queries) {
    getReadSet().findCommittedKey(table.id()).ifPresent(readSet::requireRelation);
    boolean hasFixedSnapshot = repeatableRead && (hasQueried || !stagedChanges.isEmpty());
    CompactionBarrier barrier = transactions.getBarrier(table);
    Optional<LoadRecord> firstChange =
        rowChanges.stream()
            .filter(change -> change.getTableId() == table.id())
            .map(change -> change.getDeletionLoad().getRecord())
            .findFirst();
    // Otherwise a compaction either waits for this transaction, or would outdate its snapshot.
    if (!hasFixedSnapshot && firstChange.isEmpty()) {
      transactions.applyBackpressure(table.id());
      barrier.awaitCompactions();
    } else if (firstChange.filter(barrier::isLongRunning).isPresent()) {
      // Compactions now avoid this transaction's loads, and wait only for its running statement.
      barrier.awaitCompactions();
    }
    RowChange change = new RowChange(this, table, queries);
    if (!hasFixedSnapshot && firstSnapshot != null) {
      // No result has come from it yet, so the transaction may as well begin now.
      firstSnapshot.close();
      firstSnapshot = null;
    } else if (firstSnapshot != null) {
      firstSnapshot = FixedSnapshots.followMerges(firstSnapshot, catalog, table.id());
    }
    return change;
  }

  /**
   * Lets compaction merge the loads that are committed after {@code snapshot} of {@code change}.
   */
  public void releaseLaterLoads(RowChange change, CatalogSnapshot snapshot) {
    // Under REPEATABLE READ, merges may have moved rows of the snapshot to other loads. The local
    // state has those merges, because the deletion load was registered before a linearizable read.
    Set<Long> loadIds =
        Stream.of(snapshot.getState(), catalog.getLocalState())
            .flatMap(state -> state.findRetainedTable(change.getTableId()).stream())
            .flatMap(table -> table.loads().stream())
            .map(StoredLoad::loadId)
            .collect(Collectors.toSet());
    transactions.setCandidateLoadIds(change.getDeletionLoad().getRecord().loadId(), loadIds);
  }

  /**
   * Begins a load like {@code load}, which is not finished, and then aborts that. It checks no row
   * changes: that may run a query, which would wait for the admission slot that the caller holds.
   */
  public Load restartLoad(Load load) {
    checkOpen();
    try (CatalogSnapshot snapshot = transactions.openStatementSnapshot(firstSnapshot)) {
      Load next = startLoad(load.getDefinition(), snapshot);
      transactions.copyCandidateLoadIds(load.getRecord().loadId(), next.getRecord().loadId());
      abortLoad(load);
      return next;
    }
  }

  Load startLoad(LoadDefinition definition) {
    try (CatalogSnapshot snapshot = openSnapshot(_ -> {})) {
      return startLoad(definition, snapshot);
    }
  }

  private Load startLoad(LoadDefinition definition, CatalogSnapshot snapshot) {
    snapshot.checkNotBehind();
    transactions.getMembership().awaitStableView();
    loads.add(new Load(transactions, definition, snapshot.getPlacement()));
    return loads.getLast();
  }

  void abortLoads(List<LoadDefinition> definitions) {
    List.copyOf(loads).stream()
        .filter(load -> definitions.contains(load.getDefinition()))
        .forEach(this::abortLoad);
  }

  /** Discards a load that is not finished. */
  public void abortLoad(Load load) {
    loads.remove(load);
    transactions.abortLoads(List.of(load.getRecord().loadId()));
  }

  /** Ends a running seal. The leader's collector repeats this for a worker that misses it. */
  private void discardUnsealedRows(Load load) {
    var _ =
        transactions
            .getTransport()
            .callAll(
                load.getTarget().replicaMap().nodeIds().stream()
                    .filter(transactions.getMembership()::isUp)
                    .toList(),
                new DiscardStagedRows(List.of(load.getRecord().loadId())));
  }

  /** Returns the table as the current statement sees it, but without this transaction's changes. */
  Optional<Table> findCommittedTable(long tableId) {
    return getReadSet().findTable(tableId);
  }

  /** Throws if another transaction has already committed a change of the same rows. */
  void stageRowChange(RowChange change) {
    if (repeatableRead) {
      try (CatalogSnapshot latest = transactions.openStatementSnapshot(null)) {
        change.translateAddresses(readSet.getStatementState(), latest);
      }
    }
    rowChanges.add(change);
    change.releaseOtherLoads(transactions, repeatableRead);
    stagedChanges.add(change::createPrecondition);
    stagedChanges.add(change::createChange);
    openSnapshot(_ -> {}).close();
  }

  /**
   * Returns once every staged change is durable and visible on all coordinators. After {@code
   * TRANSACTION_RESOLUTION_UNKNOWN} they may all take effect or none; after any other error none
   * has. The transaction ends either way, and a load that was not finished is aborted.
   */
  public void commit() {
    checkOpen();
    try {
      if (!stagedChanges.isEmpty()) {
        rowChanges.forEach(RowChange::applyTranslation);
        boolean removesLoads = removesLoads();
        if (removesLoads) {
          RetentionLimit.checkRemoval(
              catalog.getLocalState(),
              this::getStagedState,
              transactions.getMembership().getWorkers());
        }
        long version;
        try (CommitQueue queue = new CommitQueue(transactions, validator.getTableIds())) {
          version = commitEntry(queue);
          queue.recordCommit();
        }
        transactions.recordCommit(
            version,
            loads.stream().filter(Load::isStaged).flatMap(Load::streamHolderIds),
            removesLoads);
        loads.stream()
            .filter(Load::isStaged)
            .forEach(load -> transactions.releaseLoad(load.getRecord().loadId()));
        loads.removeIf(Load::isStaged);
      }
    } finally {
      rollback();
    }
  }

  /** Returns the labels whose loads {@link #commit} has left out. */
  public List<String> getSkippedLabels() {
    return labelChanges.stream()
        .filter(Change.VerifyLabel::isSkipped)
        .map(change -> change.rows().label())
        .toList();
  }

  /** Discards what is staged. Does nothing once the transaction has ended, and never throws. */
  public void rollback() {
    ended = true;
    stagedChanges.clear();
    loads.stream().filter(load -> !load.isStaged()).forEach(this::discardUnsealedRows);
    transactions.abortLoads(loads.stream().map(load -> load.getRecord().loadId()).toList());
    loads.clear();
    if (firstSnapshot != null) {
      firstSnapshot.close();
    }
  }

  @Override
  public void close() {
    rollback();
  }

  /**
   * Repeats if the placement or a grant changes, other rows are deleted, or rows are added to a
   * validated table, between the checks and the entry.
   */
  private long commitEntry(CommitQueue queue) {
    CommitCheck check = checkLatestState();
    if (queue.hasPredecessor()) {
      queue.awaitPredecessors(validator.getLongestMillis());
      check = checkLatestState();
    }
    while (true) {
      List<NoAddedRows> validatedRows = check.validatedRows;
      Placement placement = check.placement;
      Change preconditions = check.preconditions;
      List<Change> entry = new ArrayList<>(labelChanges);
      for (Load load : loads) {
        if (load.isStaged()) {
          load.restoreCopies(placement);
          entry.add(new Change.RequireRunning(load.getRecord().loadId()));
        }
      }
      entry.add(new Change.RequireEpoch(placement.epoch()));
      if (!validatedRows.isEmpty()) {
        entry.add(new Change.Require(List.copyOf(validatedRows)));
      }
      entry.addAll(queue.createReleaseChanges());
      entry.addAll(getChanges(preconditions));
      // A restore cannot be split, and deletions with one group of loads take linear time.
      if (!commitsInParts && (!definitionChanges.isEmpty() || groups.size() > 1)) {
        catalog.getLocalState().checkEntryCost(entry);
      }
      transactions.checkClock();
      try {
        return commitsInParts
            ? MultipartCommit.commitChanges(transactions, entry)
            : catalog.commitChanges(entry);
      } catch (TrivetException e) {

        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          throw e;
        }
        boolean hasChangedRows = hasChangedRows(validatedRows);
        if (hasChangedRows) {
          queue.awaitPredecessors(validator.getLongestMillis());
        }
        check = checkLatestState();
        if (!hasChangedRows
            && check.placement.epoch() == placement.epoch()
            && check.preconditions.equals(preconditions)
            && !check.hasNewDeletions
            && !check.hasNewLabels) {
          throw e;
        }
      }
    }
  }

  private CatalogState getStagedState() {
    return catalog.getLocalState().applyChanges(getChanges(new Change.Require(List.of())));
  }

  private boolean hasChangedRows(List<NoAddedRows> validatedRows) {
    try (CatalogSnapshot latest = catalog.openSnapshot()) {
      return validatedRows.stream().anyMatch(rows -> rows.hasChangedRows(latest.getState()));
    }
  }

  private boolean removesLoads() {
    List<Change> changes =
        Stream.concat(definitionChanges.stream(), rowChanges.stream().map(RowChange::createChange))
            .toList();
    return catalog.getLocalState().tables().values().stream()
        .anyMatch(table -> CommitRecorder.removesLoads(changes, table));
  }

  /** Needs a quorum, so a commit without one is refused and not left with an unknown outcome. */
  private CommitCheck checkLatestState() {
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      awaitLoadWorkers();
      snapshot.checkNotBehind();
      List<Change.VerifyLabel> previousChanges = labelChanges;
      labelChanges = labeledLoads.createChanges(snapshot.getState());
      Change preconditions = getReadSet().createStoredChange(snapshot.getState());
      boolean hasNewDeletions = checkRowChanges(snapshot);
      checkRepeatedDefinitions(snapshot.getState(), preconditions);
      return new CommitCheck(
          snapshot.getPlacement(),
          preconditions,
          validateFinalRows(snapshot.getState(), preconditions),
          hasNewDeletions,
          !labelChanges.equals(previousChanges));
    }
  }

  private List<NoAddedRows> validateFinalRows(CatalogState committed, Change preconditions) {
    return validator.hasConstraints(committed)
        ? validator.validateRows(
            committed, previewCommit(committed, preconditions), /* includesDeferred= */ true)
        : List.of();
  }

  /** Returns the state that the entry would produce, which lacks the loads of committed labels. */
  private CatalogState previewCommit(CatalogState committed, Change preconditions) {
    List<Change> changes = new ArrayList<>(labelChanges);
    changes.addAll(getChanges(preconditions));
    return committed.applyChanges(changes);
  }

  /** A label that is committed after this check rejects the entry, and the check is repeated. */
  private void checkRepeatedDefinitions(CatalogState committed, Change preconditions) {
    List<String> labels = getSkippedLabels();
    if (!labels.isEmpty() && definitionChanges.stream().anyMatch(SkippedLoadGuard::needsCheck)) {
      SkippedLoadGuard guard =
          new SkippedLoadGuard(
              labels.getFirst(), committed, previewCommit(committed, preconditions));
      guard.checkChanges(definitionChanges);
    }
  }

  /** A transaction without loads changes only the catalog. */
  private void awaitLoadWorkers() {
    if (!loads.isEmpty()) {
      transactions.getMembership().awaitStableView();
    }
  }

  private boolean checkRowChanges(CatalogSnapshot committed) {
    boolean hasNewDeletions = false;
    for (RowChange change : rowChanges) {
      hasNewDeletions |= change.checkConcurrentChanges(committed);
    }
    return hasNewDeletions;
  }

  void stageChange(Change change) {
    stageChanges(List.of(change));
  }

  void stageChanges(List<Change> changes) {
    if (changes.isEmpty()) {
      return;
    }
    try (CatalogSnapshot snapshot = openSnapshot(_ -> {})) {
      CatalogState _ = snapshot.getState().applyChanges(changes);
    }
    changes.forEach(change -> stagedChanges.add(() -> change));
    definitionChanges.addAll(changes);
    changes.forEach(validator::recordDefinition);
    openGroups.clear();
  }

  /**
   * Every row that the transaction adds passes here. See {@link ConstraintValidator#recordLoad}.
   */
  void stageLoad(Load load, TableStatistics statistics, boolean isCopy) {
    GroupKey key = new GroupKey(load.getRecord().tableId(), load.getRecord().label());
    checkOpen();
    getReadSet().requireLabel(load.getRecord());
    validator.recordLoad(load.getRecord(), isCopy);
    LoadGroup group = openGroups.get(key);
    if (group == null) {
      group = new LoadGroup(load, statistics);
      openGroups.put(key, group);
      groups.add(group);
      stagedChanges.add(group::createChange);
    } else {
      group.addLoad(load, statistics);
    }
    LoadGroup.limitSamples(groups);
  }

  private List<Change> getChanges(Change preconditions) {
    return Stream.concat(Stream.of(preconditions), stagedChanges.stream().map(Supplier::get))
        .toList();
  }

  /** A change that no statement precedes begins one. */
  private ReadSet getReadSet() {
    if (!readSet.hasStatement()) {
      openSnapshot().close();
    }
    return readSet;
  }

  private void checkOpen() {
    if (ended) {
      throw new IllegalStateException("the transaction has ended");
    }
  }
}
