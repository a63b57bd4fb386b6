package dev.trivet.catalog;

import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or a materialized view at one catalog version.
 *
 * @param id never reused, so a table that is dropped and created again is another table
 * @param deletionLoads the loads that the {@link Deletions} of {@code loads} name
 * @param statistics merged over {@code loads}; its domains bound their rows
 * @param rowsVersion the version that last added or deleted rows, which compaction and repair do
 *     not; 0 in a snapshot of format 1 or 2
 * @param alterationCount how often the name, the layout or the constraints have changed
 * @param materialization null unless this is a materialized view
 * @param origin the table in the backup from which this one was restored, until its rows or its
 *     definition change
 */
public record Table(
    long id,
    String name,
    TableLayout layout,
    List<StoredLoad> loads,
    List<StoredLoad> deletionLoads,
    TableStatistics statistics,
    long rowsVersion,
    long alterationCount,
    ObjectProperties properties,
    @Nullable Materialization materialization,
    AppendLog appendLog,
    @Nullable TableWatermark origin)
    implements StoredRelation {
  public Table {
    // Snapshots of formats 1 to 3 have none.
    deletionLoads = Objects.requireNonNullElse(deletionLoads, List.of());
    // Snapshots of formats 1 to 5 have none.
    properties = Objects.requireNonNullElse(properties, ObjectProperties.LEGACY);
    appendLog = Objects.requireNonNullElse(appendLog, AppendLog.EMPTY);
  }

  public Table(
      long id,
      String name,
      TableLayout layout,
      List<StoredLoad> loads,
      List<StoredLoad> deletionLoads,
      TableStatistics statistics,
      long rowsVersion,
      long alterationCount,
      ObjectProperties properties,
      @Nullable Materialization materialization,
      AppendLog appendLog) {
    this(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount,
        properties,
        materialization,
        appendLog,
        null);
  }

  public static Table createEmpty(long id, String name, TableLayout layout) {
    return new Table(
        id,
        name,
        layout,
        List.of(),
        List.of(),
        TableStatistics.createEmpty(layout.getTypes()),
        0,
        0,
        ObjectProperties.LEGACY,
        null,
        AppendLog.EMPTY,
        null);
  }

  @Override
  public ObjectKind getKind() {
    return materialization == null ? ObjectKind.TABLE : ObjectKind.MATERIALIZED_VIEW;
  }

  @Override
  public Optional<View> findQuery() {
    return Optional.ofNullable(materialization).map(stored -> stored.query().withIdentityOf(this));
  }

  public Materialization.Refresh getLastRefresh() {
    return Objects.requireNonNull(materialization).refresh();
  }

  /** Returns false for a materialized view that was created or last refreshed WITH NO DATA. */
  public boolean isPopulated() {
    return materialization == null
        || materialization.refresh().method() != Materialization.Method.NO_DATA;
  }

  @Override
  public Table withProperties(ObjectProperties newProperties) {
    return new Table(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount,
        newProperties,
        materialization,
        appendLog,
        origin);
  }

  @Override
  public List<String> getColumnNames() {
    return layout.columns().stream().map(TableLayout.ColumnLayout::name).toList();
  }

  public TableConstraints getConstraints() {
    return Objects.requireNonNullElse(properties.constraints(), TableConstraints.NONE);
  }

  /**
   * Returns the keys that hold in the snapshot of every statement, also with its transaction's own
   * rows. A table with a negative id has none: it stands for past or unvalidated rows.
   */
  public List<Constraint> listGuaranteedKeys() {
    return getConstraints().entries().stream()
        .filter(
            key ->
                id > 0
                    && key.isUniqueKey()
                    && key.isEnforced()
                    && key.timing() != Constraint.Timing.INITIALLY_DEFERRED)
        .toList();
  }

  /** Returns the primary key if a query that groups by it may read the other columns. */
  public Optional<Constraint> findGroupingKey() {
    return listGuaranteedKeys().stream()
        .filter(
            key ->
                key.kind() == Constraint.Kind.PRIMARY_KEY
                    && key.timing() == Constraint.Timing.NOT_DEFERRABLE)
        .findAny();
  }

  public List<Integer> findColumnIndexes(Constraint constraint) {
    return constraint.columnNames().stream().map(getColumnNames()::indexOf).toList();
  }

  /** Returns what identifies these rows and this definition, also after a restore. */
  public TableWatermark getOriginalWatermark() {
    return origin == null
        ? new TableWatermark(id, rowsVersion, alterationCount, getRowCount())
        : origin;
  }

  Table withOrigin(TableWatermark newOrigin) {
    return new Table(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount,
        properties,
        materialization,
        appendLog,
        newOrigin);
  }

  Table withConstraints(TableConstraints constraints) {
    return withProperties(properties.withConstraints(constraints));
  }

  /** Returns this table with statistics that cover its hidden columns, for planning only. */
  public Table withHiddenStatistics() {
    return statistics.columns().size() > layout.columns().size()
        ? this
        : withLoads(loads, statistics.withHiddenColumns(loads.size()));
  }

  public long getRowCount() {
    return loads.stream().mapToLong(StoredLoad::getLiveRowCount).sum();
  }

  public long getStoredBytes() {
    return streamStoredLoads().mapToLong(StoredLoad::storedBytes).sum();
  }

  /** Returns every load that has files: those of rows, and those of deletions. */
  public Stream<StoredLoad> streamStoredLoads() {
    return Stream.concat(loads.stream(), deletionLoads.stream());
  }

  /** Returns the deleted rows of each load, by its id. */
  public Map<Long, Deletions> getDeletions() {
    return loads.stream().collect(Collectors.toMap(StoredLoad::loadId, StoredLoad::deletions));
  }

  public Table withLoads(List<StoredLoad> newLoads, TableStatistics newStatistics) {
    return new Table(
        id,
        name,
        layout,
        List.copyOf(newLoads),
        deletionLoads,
        newStatistics,
        rowsVersion,
        alterationCount,
        properties,
        materialization,
        appendLog,
        origin);
  }

  /** Returns this table with {@code mapper}, which keeps ids and rows, applied to every load. */
  public Table mapStoredLoads(UnaryOperator<StoredLoad> mapper) {
    return withLoads(loads.stream().map(mapper).toList(), statistics)
        .withDeletionLoads(deletionLoads.stream().map(mapper).toList());
  }

  /**
   * Returns the loads that were committed since {@code watermark}. It is empty if the table has
   * changed in another way too, or if the log has dropped some of them.
   */
  public Optional<List<AppendLog.Append>> findAppendsSince(TableWatermark watermark) {
    return appendLog.findSince(watermark, this);
  }

  /**
   * Returns a table of some loads, for an internal query. The negative {@code internalId} is also
   * its schema, so that it replaces no stored table of the same name.
   */
  public Table selectLoads(
      long internalId,
      String nameSuffix,
      Predicate<StoredLoad> isSelected,
      TableStatistics newStatistics) {
    return createEmpty(internalId, name + nameSuffix, layout)
        .withProperties(properties.withSchema(internalId))
        .withLoads(loads.stream().filter(isSelected).toList(), newStatistics)
        .withDeletionLoads(deletionLoads);
  }

  Table withAppendLog(AppendLog newLog) {
    return new Table(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount,
        properties,
        materialization,
        newLog,
        origin);
  }

  Table withMaterialization(Materialization newMaterialization) {
    return new Table(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount,
        properties,
        newMaterialization,
        appendLog,
        origin);
  }

  Table withRowsVersion(long version) {
    return new Table(
        id,
        name,
        layout,
        loads,
        deletionLoads,
        statistics,
        version,
        alterationCount,
        properties,
        materialization,
        appendLog,
        null);
  }

  /** Returns this table with those of {@code candidates} that its loads refer to. */
  Table withDeletionLoads(List<StoredLoad> candidates) {
    Set<Long> usedIds =
        loads.stream()
            .flatMap(load -> load.deletions().loadIds().stream())
            .collect(Collectors.toSet());
    List<StoredLoad> used =
        candidates.stream().filter(load -> usedIds.contains(load.loadId())).toList();
    return new Table(
        id,
        name,
        layout,
        loads,
        used,
        statistics,
        rowsVersion,
        alterationCount,
        properties,
        materialization,
        appendLog,
        origin);
  }

  Table withDefinition(String newName, TableLayout newLayout) {
    return new Table(
        id,
        newName,
        newLayout,
        loads,
        deletionLoads,
        statistics,
        rowsVersion,
        alterationCount + 1,
        properties,
        materialization,
        appendLog,
        null);
  }
}
