package dev.trivet.session;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.List;

/** The statements that define tables and views. */
record SchemaCommands(StatementContext context) {
  Result createTable(Statement.CreateTable create) {
    Transaction transaction = context.beginWrite("CREATE TABLE");
    if (!skipsExisting(create.table(), create.ifNotExists())) {
      TableDefinition definition =
          TableDefinitions.define(create, context.createBinder()::resolveTable);
      transaction.createTable(definition.name(), definition.layout());
    }
    return Result.ofTag("CREATE TABLE");
  }

  Result createView(Statement.CreateView create) {
    Transaction transaction = context.beginWrite("CREATE VIEW");
    BoundQuery query =
        new Binder(context.getSnapshot(), context, Parameters.NONE).bindQuery(create.query());
    View view =
        TableDefinitions.define(create, query, context.getSnapshot())
            .withTimeZone(context.getTimeZone());
    if (create.orReplace()) {
      context
          .getSnapshot()
          .findView(view.name())
          .ifPresent(
              previous ->
                  new ViewReplacement(context, previous)
                      .prepareReplacement(transaction, view.columnNames(), query.declaredTypes()));
    }
    transaction.createView(view, create.orReplace());
    return Result.ofTag("CREATE VIEW");
  }

  Result dropTables(Statement.DropTable drop) {
    Transaction transaction = context.beginWrite("DROP TABLE");
    selectExisting(drop.tables(), drop.ifExists(), "table")
        .forEach(name -> transaction.dropTable(getTableId(name), drop.cascade()));
    return Result.ofTag("DROP TABLE");
  }

  Result dropViews(Statement.DropView drop) {
    Transaction transaction = context.beginWrite("DROP VIEW");
    selectExisting(drop.views(), drop.ifExists(), "view")
        .forEach(name -> transaction.dropView(name, drop.cascade()));
    return Result.ofTag("DROP VIEW");
  }

  Result truncateTables(Statement.Truncate truncate) {
    Transaction transaction = context.beginWrite("TRUNCATE");
    Binder binder = context.createBinder();
    truncate.tables().forEach(name -> transaction.truncateTable(binder.resolveTable(name).id()));
    return Result.ofTag("TRUNCATE TABLE");
  }

  /** Only checks the names: each load leaves statistics, and compaction removes deleted rows. */
  Result analyzeTables(Statement.Analyze analyze) {
    analyze.tables().forEach(context.createBinder()::resolveTable);
    if (analyze.command().equals("CREATE INDEX")) {
      sendNotice("no index was created: scans skip pages by the table's SORTED BY column");
    }
    return Result.ofTag(analyze.command());
  }

  /** Returns whether IF NOT EXISTS applies, and if so tells the client. */
  boolean skipsExisting(QualifiedName relation, boolean ifNotExists) {
    String name = getName(relation);
    boolean skips = ifNotExists && hasRelation(name);
    if (skips) {
      sendNotice("relation \"" + name + "\" already exists, skipping");
    }
    return skips;
  }

  List<String> selectExisting(List<QualifiedName> relations, boolean ifExists, String kind) {
    List<String> names = relations.stream().map(this::getName).distinct().toList();
    for (String name : names) {
      if (!hasRelation(name)) {
        String message = "%s \"%s\" does not exist".formatted(kind, name);
        if (!ifExists) {
          throw new TrivetException(SqlState.UNDEFINED_TABLE, message);
        }
        context.getSession().transaction().getTransaction().requireReadRelation(name);
        sendNotice(message + ", skipping");
      }
    }
    return names.stream().filter(this::hasRelation).toList();
  }

  private String getName(QualifiedName relation) {
    return TableDefinitions.getName(relation, context.getSnapshot());
  }

  private long getTableId(String name) {
    return context
        .getSnapshot()
        .findTable(name)
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table: use DROP VIEW"))
        .id();
  }

  private boolean hasRelation(String name) {
    CatalogSnapshot snapshot = context.getSnapshot();
    return snapshot.findTable(name).isPresent() || snapshot.findView(name).isPresent();
  }

  private void sendNotice(String message) {
    context.getSession().client().sendNotice(message);
  }
}
