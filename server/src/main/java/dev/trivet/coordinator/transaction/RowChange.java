package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.AppendLog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One DELETE, UPDATE or MERGE: a deletion load that marks the old rows, and a load of any new ones.
 * The deletion load runs from before the statement's snapshot until the transaction ends, which
 * keeps compaction from changing the rows' addresses. If the transaction's snapshot is older and
 * compaction has changed them already, a second deletion load has the current addresses.
 */
public final class RowChange {
  /**
   * The ids of the tables that stand for loads in internal queries. Stored tables have positive
   * ones.
   */
  private static final long OWN_TABLE_ID = -1;

  private static final long OTHERS_TABLE_ID = -2;
  private static final long REPLACED_TABLE_ID = -3;

  private final Transaction transaction;
  private final Table table;
  private final DeletionQueries queries;
  private final List<LoadDefinition> definitions = new ArrayList<>();
  private Load deletionLoad;
  private @Nullable Load updateLoad;
  private @Nullable TableStatistics updateStatistics;
  private Map<Long, Long> rowCounts = Map.of();

  /** For each committed load with changed rows, the deletions that are known to mark other rows. */
  private final Map<Long, Deletions> checkedDeletions = new HashMap<>();

  private @Nullable Load translatedLoad;
  private @Nullable Translation translation;

  /** What replaces the fields of the same names at the commit. */
  private record Translation(
      Load deletionLoad, Map<Long, Long> rowCounts, Map<Long, Deletions> checkedDeletions) {}

  /** An internal table, and a state in which it can be queried. */
  public record InternalTable(Table table, CatalogState state) {}

  RowChange(Transaction transaction, Table table, DeletionQueries queries) {
    this.transaction = transaction;
    this.table = Table.createEmpty(table.id(), table.name(), table.layout());
    this.queries = queries;
    deletionLoad = startDeletionLoad(finished -> deletionLoad = finished);
  }

  public Load getDeletionLoad() {
    return deletionLoad;
  }

  /** Begins the load of an UPDATE's new rows, each with the hidden columns of its old row. */
  public Load beginUpdateLoad() {
    TableLayout layout = table.layout();
    List<Integer> tableColumns = IntStream.range(0, layout.columns().size()).boxed().toList();
    return startLoad(
        new LoadDefinition(
            createTarget(HiddenColumn.extendLayout(layout, HiddenColumn.COUNT)),
            null,
            false,
            StoredColumns.ofStoredLabels(layout),
            (finished, statistics) -> {
              updateLoad = finished;
              updateStatistics = statistics;
              transaction.stageLoad(
                  finished,
                  statistics.selectColumns(layout.getTypes(), tableColumns),
                  /* isCopy= */ false);
            }));
  }

  /**
   * Begins the load of a MERGE's actions, which is never committed. It has the columns of an update
   * load, and before the hidden ones whether the row is deleted.
   */
  public Load beginActionLoad() {
    List<TableLayout.ColumnLayout> columns = new ArrayList<>(table.layout().columns());
    columns.add(new TableLayout.ColumnLayout("is_deletion", DataType.BOOLEAN, true));
    return startLoad(
        new LoadDefinition(
            createTarget(
                HiddenColumn.extendLayout(table.layout().withColumns(columns), HiddenColumn.COUNT)),
            null,
            false,
            StoredColumns.IDENTITY,
            (finished, statistics) -> {
              updateLoad = finished;
              updateStatistics = statistics;
            }));
  }

  /** Aborts {@code load}, which is not staged, or the load that has restarted it. */
  public void discardLoad(Load load) {
    transaction.abortLoads(List.of(load.getDefinition()));
  }

  /**
   * Returns the finished update or action load as a table, once, so that its statistics are not
   * retained.
   */
  public InternalTable takeUpdatedRows(CatalogState state) {
    Load load = Objects.requireNonNull(updateLoad);
    Table rows =
        Table.createEmpty(OWN_TABLE_ID, table.name(), load.getTarget().layout())
            .withLoads(
                List.of(load.getStoredLoad().withColumns(StoredColumns.IDENTITY)),
                Objects.requireNonNull(updateStatistics));
    updateStatistics = null;
    return new InternalTable(
        rows, state.replaceTables(List.of(rows), List.of(load.getReplicaMap())));
  }

  /**
   * Stages the finished deletion load, and returns the count of the rows that it marks.
   *
   * @param state that of the statement's open snapshot
   */
  public long stageDeletion(CatalogState state) {
    rowCounts = countRows(state, deletionLoad);
    transaction
        .findCommittedTable(table.id())
        .ifPresent(committed -> checkedDeletions.putAll(committed.getDeletions()));
    checkedDeletions.keySet().retainAll(rowCounts.keySet());
    transaction.stageRowChange(this);
    return sumCounts(rowCounts);
  }

  /**
   * Finds the marked rows whose loads of {@code fixed} are not in {@code latest}, and throws if
   * another transaction has changed one. No merge of those rows commits meanwhile, because this
   * statement runs.
   */
  void translateAddresses(CatalogState fixed, CatalogSnapshot latest) {
    Set<Long> replacedIds = new HashSet<>(checkedDeletions.keySet());
    replacedIds.removeAll(latest.getState().getLiveLoads().keySet());
    if (replacedIds.isEmpty()) {
      return;
    }
    Table seen = transaction.findCommittedTable(table.id()).orElseThrow();
    Table current = latest.getTable(table.id());
    Precondition.SameDefinition.of(seen).checkState(latest.getState());
    Set<Long> seenIds = seen.getDeletions().keySet();
    Table newRows =
        selectLoads(
            current,
            OTHERS_TABLE_ID,
            " (merged loads)",
            load -> load.columns().hasOrigins() && !seenIds.contains(load.loadId()));
    if (newRows.loads().isEmpty()) {
      throw createConflict();
    }
    Table oldRows =
        selectLoads(
            seen,
            REPLACED_TABLE_ID,
            " (replaced loads)",
            load -> replacedIds.contains(load.loadId()));
    Table own = getOwnDeletions();
    CatalogState state =
        latest
            .getState()
            .replaceTables(List.of(oldRows, newRows), List.copyOf(fixed.replicaMaps().values()))
            .replaceTables(List.of(own), List.of(deletionLoad.getReplicaMap()));
    queries.translateAddresses(
        state, own, oldRows, newRows, startDeletionLoad(finished -> translatedLoad = finished));
    if (translatedLoad == null) {
      throw createConflict();
    }
    Map<Long, Long> translatedCounts = countRows(state, translatedLoad);
    if (sumCounts(translatedCounts) != sumCounts(rowCounts)) {
      throw createConflict();
    }
    // The loads that were not replaced are checked only as of the fixed snapshot.
    Map<Long, Deletions> deletions = new HashMap<>(current.getDeletions());
    deletions.putAll(checkedDeletions);
    deletions.keySet().retainAll(translatedCounts.keySet());
    translation = new Translation(translatedLoad, translatedCounts, deletions);
  }

  /** Switches to the current addresses, after which the fixed snapshot cannot be read. */
  void applyTranslation() {
    if (translation != null) {
      transaction.abortLoad(deletionLoad);
      deletionLoad = translation.deletionLoad;
      rowCounts = translation.rowCounts;
      checkedDeletions.clear();
      checkedDeletions.putAll(translation.checkedDeletions);
    }
  }

  /** Ends a statement that matched no row. */
  public void discardLoads() {
    transaction.abortLoads(definitions);
  }

  /**
   * Lets compaction merge the loads that this change has not marked. With {@code hasFixedSnapshot},
   * later statements may mark any load of the snapshot, so only newer ones are released.
   */
  void releaseOtherLoads(Transactions transactions, boolean hasFixedSnapshot) {
    Set<Long> loadIds = new HashSet<>(rowCounts.keySet());
    if (hasFixedSnapshot) {
      transaction
          .findCommittedTable(table.id())
          .ifPresent(committed -> loadIds.addAll(committed.getDeletions().keySet()));
    }
    transactions.setAddressedLoadIds(deletionLoad.getRecord().loadId(), loadIds);
    if (translation != null) {
      transactions.setAddressedLoadIds(
          translation.deletionLoad.getRecord().loadId(), translation.rowCounts.keySet());
    }
  }

  long getTableId() {
    return table.id();
  }

  /**
   * Throws if {@code committed} has deleted one of these rows. Returns whether it has deleted other
   * rows of their loads since the last check.
   */
  boolean checkConcurrentChanges(CatalogSnapshot committed) {
    if (checkedDeletions.isEmpty()) {
      return false;
    }
    Table current = committed.getTable(table.id());
    Map<Long, Deletions> deletions = new HashMap<>(current.getDeletions());
    deletions.keySet().retainAll(checkedDeletions.keySet());
    if (deletions.size() < checkedDeletions.size()) {
      throw createConflict();
    }
    Set<Long> newLoadIds = new HashSet<>();
    deletions.forEach(
        (loadId, now) -> {
          Deletions checked = Objects.requireNonNull(checkedDeletions.get(loadId));
          if (now.rowCount() != checked.rowCount()) {
            now.loadIds().stream()
                .filter(id -> !checked.loadIds().contains(id))
                .forEach(newLoadIds::add);
          }
        });
    if (newLoadIds.isEmpty()) {
      return false;
    }
    Table own = getOwnDeletions();
    Table others =
        createDeletionTable(
            OTHERS_TABLE_ID,
            table.name() + " (concurrent changes)",
            current.deletionLoads().stream()
                .filter(load -> newLoadIds.contains(load.loadId()))
                .toList());
    if (queries.hasCommonRow(
        committed
            .getState()
            .replaceTables(List.of(own, others), List.of(deletionLoad.getReplicaMap())),
        own,
        others)) {
      throw createConflict();
    }
    checkedDeletions.putAll(deletions);
    return true;
  }

  Change createPrecondition() {
    return new Change.Require(
        checkedDeletions.isEmpty()
            ? List.of()
            : List.of(Precondition.SameDeletions.of(table.id(), checkedDeletions)));
  }

  Change createChange() {
    return new Change.DeleteRows(
        table.id(), deletionLoad.getStoredLoad(), deletionLoad.getReplicaMap(), rowCounts);
  }

  private Load startDeletionLoad(Consumer<Load> onFinish) {
    return startLoad(
        new LoadDefinition(
            createTarget(Deletions.LAYOUT),
            null,
            true,
            StoredColumns.IDENTITY,
            (finished, _) -> onFinish.accept(finished)));
  }

  private Map<Long, Long> countRows(CatalogState state, Load load) {
    Table words = createDeletionTable(OWN_TABLE_ID, table.name(), List.of(load.getStoredLoad()));
    return queries.countRows(
        state.replaceTables(List.of(words), List.of(load.getReplicaMap())), words);
  }

  private static long sumCounts(Map<Long, Long> countsByLoad) {
    return countsByLoad.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns an internal table whose statistics cover the hidden columns. */
  private static Table selectLoads(
      Table source, long tableId, String nameSuffix, Predicate<StoredLoad> isSelected) {
    List<StoredLoad> loads = source.loads().stream().filter(isSelected).toList();
    return new Table(
        tableId,
        source.name() + nameSuffix,
        source.layout(),
        loads,
        source.deletionLoads(),
        source.statistics().withHiddenColumns(loads.size()),
        source.rowsVersion(),
        source.alterationCount(),
        source.properties(),
        null,
        AppendLog.EMPTY);
  }

  private Load startLoad(LoadDefinition definition) {
    definitions.add(definition);
    return transaction.startLoad(definition);
  }

  private Table createTarget(TableLayout layout) {
    return Table.createEmpty(table.id(), table.name(), layout);
  }

  private Table getOwnDeletions() {
    return createDeletionTable(OWN_TABLE_ID, table.name(), List.of(deletionLoad.getStoredLoad()));
  }

  private static Table createDeletionTable(long tableId, String name, List<StoredLoad> loads) {
    long wordCount = loads.stream().mapToLong(StoredLoad::rowCount).sum();
    return Table.createEmpty(tableId, name, Deletions.LAYOUT)
        .withLoads(loads, TableStatistics.createUnbounded(Deletions.LAYOUT.getTypes(), wordCount));
  }

  private TrivetException createConflict() {
    return new TrivetException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent update of table \"%s\""
            .formatted(table.name()));
  }
}
