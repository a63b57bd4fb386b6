package dev.trivet.session.definition;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.ViewAnalyzer;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;

/** One ALTER TABLE. A view that reads the table keeps its meaning, or the statement fails. */
final class TableAlteration {

  private final Transaction transaction;
  private final long tableId;

  /** Its snapshot has the statement's changes so far. */
  private DefinitionContext context;

  TableAlteration(DefinitionContext context, Transaction transaction, long tableId) {
    this.context = context;
    this.transaction = transaction;
    this.tableId = tableId;
  }

  void applyAlteration(Alteration alteration) {
    Table table = context.getSnapshot().getTable(tableId);
    if (!(alteration instanceof Alteration.RenameColumn)) {
      Table _ = NameResolver.requireKind(table, ObjectKind.TABLE);
    }
    switch (alteration) {
      case Alteration.AddColumn add -> addColumn(table, add);
      case Alteration.DropColumn drop -> dropColumn(table, drop);
      case Alteration.RenameColumn rename -> renameColumn(table, rename);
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
    stageChange(new Change.AddColumn(tableId, column));
    findReaders(table).forEach(view -> replaceView(view.pinColumns(tableId, columnCount)));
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
    List<View> affected =
        findReaders(table).stream()
            .filter(view -> !createAnalyzer(view).isUnaffected(table, index, null))
            .toList();
    for (View view : affected) {
      if (!drop.cascade()) {
        throw createViewError("drop column \"%s\" of".formatted(drop.name()), table, view);
      }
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
    stageChange(new Change.DropColumn(tableId, index));
    findReaders(table).forEach(view -> replaceView(view.withoutColumn(tableId, index)));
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
    }
  }

  private void stageChange(Change change) {
    transaction.alterTable(tableId, change);
    applyChange(change);
  }

  private void replaceView(View view) {
    applyChange(transaction.getObjectChanges().setQuery(getReader(view), view));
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
