package dev.trivet.session.definition;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.TableConstraints.ColumnDefault;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.ConstraintDefinition;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.ColumnSource;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.TypeNames;
import dev.trivet.sql.binder.ViewAnalyzer;
import dev.trivet.sql.parser.TableReferences;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stages the catalog changes of one ALTER TABLE. A view that reads the table keeps its meaning, or
 * the statement fails. The caller then does the {@link RowWork}.
 */
public final class TableAlteration {
  /**
   * What remains to be done with the rows from before the statement.
   *
   * @param sources one for each column of {@code layout}
   * @param needsRewrite whether a staged change has removed the rows, which must be loaded again
   * @param checkedIndexes the columns that have become NOT NULL
   */
  public record RowWork(
      TableLayout layout,
      List<ColumnSource> sources,
      boolean needsRewrite,
      List<Integer> checkedIndexes) {}

  private final Transaction transaction;
  private final long tableId;
  private final List<ColumnSource> sources = new ArrayList<>();
  private final Set<String> checkedNames = new HashSet<>();
  private final Set<String> retypedNames = new HashSet<>();
  private boolean needsRewrite;

  /** Each RedefineTable has the whole definition, so consecutive ones are staged as one. */
  private boolean hasUnstagedDefinition;

  /** Staged together, because each staging applies all of the transaction's changes again. */
  private final List<Change> pendingChanges = new ArrayList<>();

  /** Its snapshot has the statement's changes so far. */
  private DefinitionContext context;

  public TableAlteration(DefinitionContext context, Transaction transaction, long tableId) {
    this.context = context;
    this.transaction = transaction;
    this.tableId = tableId;
    IntStream.range(0, getTable().layout().columns().size())
        .mapToObj(ColumnSource.Stored::new)
        .forEach(sources::add);
  }

  public RowWork applyAlterations(List<Alteration> alterations) {
    alterations.forEach(this::applyAlteration);
    stageDefinition();
    flushChanges();
    Table table = getTable();
    if (!retypedNames.isEmpty()) {
      checkRetypedColumns(table);
    }
    List<ColumnLayout> columns = table.layout().columns();
    return new RowWork(
        table.layout(),
        List.copyOf(sources),
        needsRewrite,
        IntStream.range(0, columns.size())
            .filter(
                index ->
                    columns.get(index).notNull()
                        && checkedNames.contains(columns.get(index).name()))
            .boxed()
            .toList());
  }

  private void applyAlteration(Alteration alteration) {
    Table table = getTable();
    if (!(alteration instanceof Alteration.RenameColumn)) {
      Table _ = NameResolver.requireKind(table, ObjectKind.TABLE);
    }
    ConstraintEditor editor = new ConstraintEditor(context, table);
    switch (alteration) {
      case Alteration.AddColumn add -> addColumn(table, add);
      case Alteration.DropColumn drop -> dropColumn(table, drop);
      case Alteration.RenameColumn rename -> renameColumn(table, rename);
      case Alteration.SetDefault set -> {
        ColumnLayout column = table.layout().columns().get(findColumn(table, set.columnName()));
        setDefault(column.name(), defineDefault(set.sql(), column));
      }
      case Alteration.SetNotNull set -> setNotNull(set.columnName(), set.notNull());
      case Alteration.SetType set -> setType(table, set);
      case Alteration.SetDistribution set ->
          setLayout(TableDefinitions.redistribute(table, set.placement()));
      case Alteration.AddConstraint add -> addConstraint(add.constraint());
      case Alteration.DropConstraint drop ->
          relaxConstraints(editor.dropConstraint(drop), drop.cascade());
      case Alteration.SetEnforced set ->
          relaxConstraints(editor.setEnforced(set), /* cascade= */ false);
      case Alteration.RenameConstraint rename -> setConstraints(editor.renameConstraint(rename));
    }
  }

  private void addColumn(Table table, Alteration.AddColumn add) {
    ColumnLayout column = TableDefinitions.defineColumn(add.column());
    if (add.ifNotExists() && table.getColumnNames().contains(column.name())) {
      sendNotice(table, column.name(), "already exists");
      return;
    }
    int columnCount = table.layout().columns().size();
    SqlLimits.checkColumnCount(columnCount + 1);
    ColumnDefault value = defineDefault(add.column().defaultSql(), column);
    if (value != null) {
      removeRows();
    }
    stageChange(new Change.AddColumn(tableId, column));
    sources.add(new ColumnSource.Added(value));
    editReaders(new ObjectEdit.PinColumns(tableId, columnCount));
    setDefault(column.name(), value);
    if (value != null) {
      recordFillValue(createBinder().bindDefault(value, column), columnCount);
    }
    add.column().constraints().forEach(this::addConstraint);
  }

  /** Keeps the checksums of earlier labels valid for rows that receive {@code value}. */
  private void recordFillValue(Expression value, int previousColumnCount) {
    long fillHash = MultisetHash.VOLATILE_FILL_HASH;
    if (ConstantFolder.fold(value) instanceof Expression.Constant constant) {
      if (constant.isNull()) {
        return;
      }
      fillHash = MultisetHash.hashFillValue(constant.type(), Constants.toVector(constant));
    }
    TableConstraints constraints = getTable().getConstraints();
    setConstraints(
        constraints.withColumnIds(
            constraints.columnIds().addFilledColumn(previousColumnCount, fillHash)));
  }

  private @Nullable ColumnDefault defineDefault(@Nullable String sql, ColumnLayout column) {
    return sql == null ? null : createBinder().defineDefault(sql, column).orElse(null);
  }

  void setDefault(String columnName, @Nullable ColumnDefault value) {
    setConstraints(getTable().getConstraints().withDefault(columnName, value));
  }

  private void addConstraint(ConstraintDefinition constraint) {
    setConstraints(new ConstraintEditor(context, getTable()).addConstraint(constraint));
    if (constraint.kind() == Constraint.Kind.PRIMARY_KEY) {
      constraint.columnNames().forEach(name -> setNotNull(name, true));
    }
  }

  /** A view that groups by the primary key may read other columns, and then depends on the key. */
  private void relaxConstraints(TableConstraints constraints, boolean cascade) {
    Table table = getTable();
    DefinitionContext before = context;
    setConstraints(constraints);
    if (table.findGroupingKey().isPresent() && getTable().findGroupingKey().isEmpty()) {
      List<View> dependents =
          findReaders(table).stream()
              .filter(
                  view ->
                      context.findViewTypes(view).isEmpty()
                          && before.findViewTypes(view).isPresent())
              .toList();
      dropReaders(dependents, cascade, "drop or stop enforcing the primary key of", table);
    }
  }

  /** Throws unless {@code cascade}, with {@code action} in the message. */
  private void dropReaders(List<View> views, boolean cascade, String action, Table table) {
    for (View view : views) {
      if (!cascade) {
        throw createViewError(action, table, view);
      }
      flushChanges();
      context
          .getSnapshot()
          .getState()
          .findRelation(view.id())
          .ifPresent(
              reader ->
                  transaction
                      .getObjectChanges()
                      .dropRelations(List.of(reader), true)
                      .forEach(this::applyChange));
    }
  }

  private void setNotNull(String columnName, boolean notNull) {
    Table table = getTable();
    int index = findColumn(table, columnName);
    ColumnLayout column = table.layout().columns().get(index);
    if (!notNull
        && table
            .getConstraints()
            .findPrimaryKey()
            .filter(key -> key.columnNames().contains(column.name()))
            .isPresent()) {
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"%s\" is in a primary key".formatted(column.name()));
    }
    if (notNull && !column.notNull()) {
      transaction.getObjectChanges().requireExaminedRows(tableId);
      checkedNames.add(column.name());
    }
    setLayout(
        table.layout().withColumn(index, new ColumnLayout(column.name(), column.type(), notNull)));
  }

  private void setType(Table table, Alteration.SetType set) {
    int index = findColumn(table, set.columnName());
    ColumnLayout column = table.layout().columns().get(index);
    DataType type = TypeNames.resolveStored(set.type());
    if (!(sources.get(index) instanceof ColumnSource.Stored) || !retypedNames.add(column.name())) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"%s\" twice".formatted(column.name()));
    }
    for (View view : findReaders(table)) {
      if (createAnalyzer(view).findTextWithoutColumn(table, index).isEmpty()) {
        throw new TrivetException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot alter type of column \"%s\" because %s \"%s\" uses it: drop the view first"
                .formatted(column.name(), getReader(view).getKind().getKeyword(), view.name()));
      }
    }
    if (set.using() != null) {
      removeRows();
      sources.set(index, new ColumnSource.Computed(set.using()));
    }
    setLayout(
        table.layout().withColumn(index, new ColumnLayout(column.name(), type, column.notNull())));
  }

  /** Runs after all actions, because a later one may replace a default or drop a key. */
  private void checkRetypedColumns(Table table) {
    List<String> names = table.getColumnNames();
    var _ = createBinder().bindDefaults(table, index -> retypedNames.contains(names.get(index)));
    ConstraintEditor editor = new ConstraintEditor(context, table);
    editor.checkForeignKeyTypes();
    editor.checkConditionTypes();
  }

  private void setConstraints(TableConstraints constraints) {
    if (!constraints.equals(getTable().getConstraints())) {
      deferDefinition(getTable().layout(), constraints);
    }
  }

  private void setLayout(TableLayout layout) {
    Table table = getTable();
    if (!layout.storesRowsLike(table.layout())) {
      removeRows();
    }
    // Even with the same layout, a rewrite must fail the writes that began before it.
    if (needsRewrite || !layout.equals(table.layout())) {
      deferDefinition(layout, table.getConstraints());
      if (!layout.storesRowsLike(table.layout())) {
        stageDefinition();
      }
    }
  }

  /** Begins the statement's one rewrite, which fails after any concurrent change of the rows. */
  private void removeRows() {
    if (!needsRewrite) {
      needsRewrite = true;
      transaction.getObjectChanges().requireExaminedRows(tableId);
      stageChange(new Change.TruncateTable(tableId));
    }
  }

  private void dropColumn(Table table, Alteration.DropColumn drop) {
    List<String> names = table.getColumnNames();
    if (drop.ifExists() && !names.contains(Identifiers.resolveName(drop.name(), names::contains))) {
      sendNotice(table, drop.name(), "does not exist");
      return;
    }
    int index = findColumn(table, drop.name());
    if (names.size() == 1) {
      throw SqlException.unsupported("a table without columns", 0);
    }
    if (!drop.cascade()) {
      new ConstraintEditor(context, table).checkColumnUnreferenced(names.get(index));
    }
    List<View> affected = new ArrayList<>();
    List<ObjectEdit> textEdits = new ArrayList<>();
    for (View view : findReaders(table)) {
      Optional<String> sql = createAnalyzer(view).findTextWithoutColumn(table, index);
      if (sql.isEmpty()) {
        affected.add(view);
        continue;
      }
      if (view.dependencyIds().size() > 1 && TableReferences.hasColumnAliases(view.sql())) {
        // A concurrent drop in another of the view's tables could shift the same aliases.
        view.dependencyIds().forEach(transaction.getObjectChanges()::requireRelation);
      }
      if (!sql.get().equals(view.sql())) {
        // A concurrent replacement of the view may no longer be a dependent of the table.
        transaction.getObjectChanges().requireName(getReader(view).id());
        textEdits.add(new ObjectEdit.SetQueryText(getReader(view).id(), sql.get()));
      }
    }
    dropReaders(affected, drop.cascade(), "drop column \"%s\" of".formatted(drop.name()), table);
    stageChange(new Change.DropColumn(tableId, index));
    TableConstraints constraints = getTable().getConstraints();
    setConstraints(
        constraints.withColumnIds(constraints.columnIds().dropColumn(index, names.size())));
    sources.remove(index);
    editReaders(new ObjectEdit.RemovePinnedColumn(tableId, index));
    textEdits.forEach(this::editReaders);
    if (table.layout().keyIndexes().contains(index)) {
      context.sendNotice(
          "column \"%s\" was in the distribution key: table \"%s\" is now distributed randomly"
              .formatted(drop.name(), table.name()));
    }
  }

  private void renameColumn(Table table, Alteration.RenameColumn rename) {
    int index = findColumn(table, rename.name());
    List<ViewAnalyzer> readers = findReaders(table).stream().map(this::createAnalyzer).toList();
    stageChange(new Change.RenameColumn(tableId, index, rename.newName()));
    for (ViewAnalyzer reader : readers) {
      if (!reader.isUnaffected(table, index, rename.newName())) {
        throw createViewError(
            "rename column \"%s\" of".formatted(rename.name()), table, reader.view());
      }
      // Another of the view's tables could get a column of the same name.
      reader.view().dependencyIds().forEach(transaction.getObjectChanges()::requireRelation);
    }
  }

  private void deferDefinition(TableLayout layout, TableConstraints constraints) {
    applyChange(new Change.RedefineTable(tableId, layout, constraints));
    hasUnstagedDefinition = true;
  }

  private void stageDefinition() {
    if (hasUnstagedDefinition) {
      hasUnstagedDefinition = false;
      Table table = getTable();
      pendingChanges.add(new Change.RedefineTable(tableId, table.layout(), table.getConstraints()));
    }
  }

  private void stageChange(Change change) {
    // A new column neither reads nor changes the constraints.
    if (!(change instanceof Change.AddColumn)) {
      stageDefinition();
    }
    pendingChanges.add(change);
    applyChange(change);
  }

  private void flushChanges() {
    if (!pendingChanges.isEmpty()) {
      transaction.alterTable(tableId, List.copyOf(pendingChanges));
      pendingChanges.clear();
    }
  }

  private Table getTable() {
    return context.getSnapshot().getTable(tableId);
  }

  private Binder createBinder() {
    return new Binder(context.getSnapshot(), context, Parameters.NONE);
  }

  private void editReaders(ObjectEdit edit) {
    if (!findReaders(getTable()).isEmpty()) {
      Change change = new Change.EditObjects(List.of(edit));
      pendingChanges.add(change);
      applyChange(change);
    }
  }

  private StoredRelation getReader(View query) {
    return context.getSnapshot().getState().getDefinedRelation(query);
  }

  private void applyChange(Change change) {
    context = context.withState(context.getSnapshot().getState().applyChanges(List.of(change)));
  }

  private List<View> findReaders(Table table) {
    return context.getSnapshot().getState().findDependents(table.id());
  }

  private ViewAnalyzer createAnalyzer(View view) {
    return new ViewAnalyzer(context.getSnapshot(), context, view);
  }

  private void sendNotice(Table table, String columnName, String reason) {
    context.sendNotice(
        "column \"%s\" of relation \"%s\" %s, skipping"
            .formatted(columnName, table.name(), reason));
  }

  private static int findColumn(Table table, String name) {
    return TableDefinitions.findColumnIndexes(table, List.of(name)).getFirst();
  }

  private TrivetException createViewError(String action, Table table, View view) {
    return new TrivetException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot %s table \"%s\" because %s \"%s\" depends on it: drop the view first"
            .formatted(action, table.name(), getReader(view).getKind().getKeyword(), view.name()));
  }
}
