package dev.trivet.session;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.ViewAnalyzer;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.util.List;

/** One ALTER TABLE. A view that reads the table keeps its meaning, or the statement fails. */
final class TableAlteration {
  private static final String COMMAND = "ALTER TABLE";

  private final Transaction transaction;
  private final long tableId;

  /** Its snapshot has the statement's changes so far. */
  private StatementContext context;

  private TableAlteration(StatementContext context, Transaction transaction, long tableId) {
    this.context = context;
    this.transaction = transaction;
    this.tableId = tableId;
  }

  static Result alterTable(Statement.AlterTable alter, StatementContext context) {
    Transaction transaction = context.beginWrite(COMMAND);
    if (!new SchemaCommands(context)
        .selectExisting(List.of(alter.table()), alter.ifExists(), "relation")
        .isEmpty()) {
      long tableId = context.createBinder().resolveTable(alter.table()).id();
      alter
          .alterations()
          .forEach(new TableAlteration(context, transaction, tableId)::applyAlteration);
    }
    return Result.ofTag(COMMAND);
  }

  private void applyAlteration(Alteration alteration) {
    Table table = context.getSnapshot().getTable(tableId);
    switch (alteration) {
      case Alteration.AddColumn add -> addColumn(table, add);
      case Alteration.DropColumn drop -> dropColumn(table, drop);
      case Alteration.RenameColumn rename -> renameColumn(table, rename);
      case Alteration.RenameTable rename -> renameTable(table, rename.newName());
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
    findReaders(table).forEach(view -> replaceView(view.pinColumns(table.name(), columnCount)));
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
            .filter(view -> !createAnalyzer(view, table).isUnaffected(index, null))
            .toList();
    for (View view : affected) {
      if (!drop.cascade()) {
        throw createViewError("drop column \"%s\" of".formatted(drop.name()), table, view);
      }
      if (context.getSnapshot().findView(view.name()).isPresent()) {
        transaction.dropView(view.name(), true);
        applyChange(new Change.DropView(view.name(), true));
      }
    }
    stageChange(new Change.DropColumn(tableId, index));
    findReaders(table).forEach(view -> replaceView(view.withoutColumn(table.name(), index)));
    if (table.layout().keyIndexes().contains(index)) {
      context
          .getSession()
          .client()
          .sendNotice(
              "column \"%s\" was in the distribution key: table \"%s\" is now distributed randomly"
                  .formatted(drop.name(), table.name()));
    }
  }

  private void renameColumn(Table table, Alteration.RenameColumn rename) {
    int index = findColumn(table, rename.name());
    List<ViewAnalyzer> readers =
        findReaders(table).stream().map(view -> createAnalyzer(view, table)).toList();
    stageChange(new Change.RenameColumn(tableId, index, rename.newName()));
    for (ViewAnalyzer reader : readers) {
      if (!reader.isUnaffected(index, rename.newName())) {
        throw createViewError(
            "rename column \"%s\" of".formatted(rename.name()), table, reader.view());
      }
    }
  }

  private void renameTable(Table table, String newName) {
    List<View> views =
        findReaders(table).stream()
            .map(
                view ->
                    view.renameDependency(
                        table.name(), newName, createAnalyzer(view, table).renameTable(newName)))
            .toList();
    transaction.renameTable(tableId, newName);
    applyChange(new Change.RenameTable(tableId, newName));
    views.forEach(this::replaceView);
    for (View view : views) {
      try {
        context.createBinder().getViewTypes(view);
      } catch (SqlException _) {
        // A column name that has both the schema and the table does not match an alias.
        throw createViewError("rename", table, view);
      }
    }
  }

  private void stageChange(Change change) {
    transaction.alterTable(tableId, change);
    applyChange(change);
  }

  private void replaceView(View view) {
    transaction.createView(view, true);
    applyChange(new Change.CreateView(view, true));
  }

  private void applyChange(Change change) {
    context = context.withState(context.getSnapshot().getState().applyChanges(List.of(change)));
  }

  private List<View> findReaders(Table table) {
    return context.getSnapshot().getViews().stream()
        .filter(view -> view.dependencies().contains(table.name()))
        .toList();
  }

  private ViewAnalyzer createAnalyzer(View view, Table table) {
    return new ViewAnalyzer(context.getSnapshot(), context, view, table);
  }

  private void sendNotice(Table table, String columnName, String reason) {
    context
        .getSession()
        .client()
        .sendNotice(
            "column \"%s\" of relation \"%s\" %s, skipping"
                .formatted(columnName, table.name(), reason));
  }

  private static int findColumn(Table table, String name) {
    return TableDefinitions.findColumnIndexes(table, List.of(name)).getFirst();
  }

  private static TrivetException createViewError(String action, Table table, View view) {
    return new TrivetException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot %s table \"%s\" because view \"%s\" depends on it: drop the view first"
            .formatted(action, table.name(), view.name()));
  }
}
