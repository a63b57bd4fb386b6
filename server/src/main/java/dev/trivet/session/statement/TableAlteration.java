package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Schemas;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Result;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.ViewAnalyzer;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.stream.Stream;

/**
 * One ALTER TABLE or ALTER VIEW. A view that reads the relation keeps its meaning, or the statement
 * fails.
 */
final class TableAlteration {
  private final Transaction transaction;
  private final String key;

  /** Its snapshot has the statement's changes so far. */
  private StatementContext context;

  private TableAlteration(StatementContext context, Transaction transaction, String key) {
    this.context = context;
    this.transaction = transaction;
    this.key = key;
  }

  static Result alterTable(Statement.AlterTable alter, StatementContext context) {
    String command = alter.viewOnly() ? "ALTER VIEW" : "ALTER TABLE";
    Transaction transaction = context.beginAuthorizedWrite(command);
    new SchemaCommands(context)
        .findExisting(alter.table(), alter.ifExists(), "relation")
        .ifPresent(
            key -> {
              context.requireOwner(CatalogObject.ofRelation(key));
              if (alter.viewOnly() && context.getSnapshot().findView(key).isEmpty()) {
                throw new TrivetException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + key + "\" is not a view");
              }
              alter
                  .alterations()
                  .forEach(new TableAlteration(context, transaction, key)::applyAlteration);
            });
    return Result.ofTag(command);
  }

  private void applyAlteration(Alteration alteration) {
    RelationName name = context.getState().schemas().getName(key);
    switch (alteration) {
      case Alteration.AddColumn add -> addColumn(getTable(), add);
      case Alteration.DropColumn drop -> dropColumn(getTable(), drop);
      case Alteration.RenameColumn rename -> renameColumn(getTable(), rename);
      case Alteration.RenameTable(String newName) ->
          renameRelation(new RelationName(name.schema(), newName));
      case Alteration.SetSchema(String schema) -> moveRelation(name, schema);
      case Alteration.SetOwner(RoleName owner) ->
          new OwnerCommands(context).setOwner(CatalogObject.ofRelation(key), owner);
    }
  }

  private Table getTable() {
    return context
        .getSnapshot()
        .findTable(key)
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + key + "\" is not a stored table"));
  }

  private void addColumn(Table table, Alteration.AddColumn add) {
    ColumnLayout column = TableDefinitions.defineColumn(add.column());
    if (add.ifNotExists() && table.getColumnNames().contains(column.name())) {
      sendNotice(table, column.name(), "already exists");
      return;
    }
    int columnCount = table.layout().columns().size();
    SqlLimits.checkColumnCount(columnCount + 1);
    stageChange(new Change.AddColumn(table.id(), column));
    findReaders().forEach(view -> replaceView(view.pinColumns(table.name(), columnCount)));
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
        findReaders().stream()
            .filter(view -> !createAnalyzer(view).isUnaffected(index, null))
            .toList();
    for (View view : affected) {
      if (!drop.cascade()) {
        throw createViewError("drop column \"%s\" of".formatted(drop.name()), view);
      }
      if (context.getSnapshot().findView(view.name()).isPresent()) {
        transaction.dropView(view.name(), true);
        applyChange(new Change.DropView(view.name(), true));
      }
    }
    stageChange(new Change.DropColumn(table.id(), index));
    findReaders().forEach(view -> replaceView(view.withoutColumn(table.name(), index)));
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
    List<ViewAnalyzer> readers = findReaders().stream().map(view -> createAnalyzer(view)).toList();
    stageChange(new Change.RenameColumn(table.id(), index, rename.newName()));
    for (ViewAnalyzer reader : readers) {
      if (!reader.isUnaffected(index, rename.newName())) {
        throw createViewError("rename column \"%s\" of".formatted(rename.name()), reader.view());
      }
    }
  }

  private void moveRelation(RelationName name, String schema) {
    Stream.of(name.schema(), schema).forEach(context.getNames()::resolveSchema);
    if (!schema.equals(name.schema())) {
      renameRelation(new RelationName(schema, name.name()));
    }
  }

  private void renameRelation(RelationName newName) {
    context.requirePrivilege(CatalogObject.ofSchema(newName.schema()), Privilege.CREATE);
    // A later GRANT in this transaction knows only the new name, and would overwrite a concurrent
    // one.
    context.getAccessChanges().requireAcl(CatalogObject.ofRelation(key));
    String newKey = newName.getKey();

    Schemas.Member member = context.getState().schemas().getMember(key);
    if (context.getSnapshot().findView(key).isPresent()) {
      transaction.renameView(key, newKey);

    } else {
      transaction.renameTable(getTable().id(), newKey);
    }
    if (!member.schema().equals(newName.schema())) {
      context.getAccessChanges().addMember(newName, member.acl());
    }
  }

  private void stageChange(Change change) {
    transaction.alterTable(getTable().id(), change);
    applyChange(change);
  }

  private void replaceView(View view) {
    transaction.createView(view, true);
    applyChange(new Change.CreateView(view, true));
  }

  private void applyChange(Change change) {
    context = context.withState(context.getSnapshot().getState().applyChanges(List.of(change)));
  }

  private List<View> findReaders() {
    return context.getSnapshot().findReaders(key);
  }

  private ViewAnalyzer createAnalyzer(View view) {
    return new ViewAnalyzer(context.getSnapshot(), context.withoutRelationChecks(), view, key);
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

  private TrivetException createViewError(String action, View view) {
    return new TrivetException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot %s table \"%s\" because view \"%s\" depends on it: drop the view first"
            .formatted(action, key, view.name()));
  }
}
