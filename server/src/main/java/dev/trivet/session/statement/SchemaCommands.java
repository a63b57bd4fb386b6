package dev.trivet.session.statement;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Result;
import dev.trivet.session.state.SessionState;
import dev.trivet.session.state.TemporarySchema;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.storage.table.TableLayout;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The statements that define tables and views. */
record SchemaCommands(StatementContext context) {
  Result createTable(Statement.CreateTable create) {
    Transaction transaction = context.beginAuthorizedWrite("CREATE TABLE");
    RelationName name = resolveNewRelation(create.table());
    if (!skipsExisting(name, create.ifNotExists())) {
      TableDefinition definition =
          TableDefinitions.define(
              create, like -> context.createBinder().resolveTable(like, Privilege.SELECT));
      stageTable(transaction, name, definition.layout(), create.dropOnCommit());
    }
    return Result.ofTag("CREATE TABLE");
  }

  Result createView(Statement.CreateView create) {
    Transaction transaction = context.beginAuthorizedWrite("CREATE VIEW");
    Binder binder = context.withoutRelationChecks().createBinder();
    BoundQuery query = binder.bindQuery(create.query());
    boolean readsTemporary =
        query.relationNames().stream().anyMatch(context.getState().schemas()::isTemporary);
    RelationName name =
        resolveNewRelation(readsTemporary ? create.view().toTemporary() : create.view());
    View view =
        new View(
            name.getKey(),
            create.queryText(),
            TableDefinitions.applyColumnNames(create.view(), create.columnNames(), query),
            query.relationNames().stream().sorted().toList(),
            context.getTimeZone().getId(),
            Map.of(),
            binder.getResolvedSchemas(),
            Map.of());
    Optional<View> previous =
        context
            .getSnapshot()
            .findView(view.name())
            .filter(_ -> create.orReplace() && context.getState().hasRelation(name));
    if (previous.isPresent()) {
      new ViewReplacement(context, previous.get())
          .prepareReplacement(transaction, view, query.declaredTypes());
    }
    // With OR REPLACE, a view that another transaction creates meanwhile is a conflict.
    transaction.createView(
        view,
        previous.isPresent()
            || (create.orReplace() && !context.getState().hasRelation(view.name())));
    if (previous.isEmpty()) {
      addMember(name);
    }
    return Result.ofTag("CREATE VIEW");
  }

  Result dropTables(Statement.DropTable drop) {
    Transaction transaction = context.beginAuthorizedWrite("DROP TABLE");
    dropRelations(
        transaction, selectDropped(drop.tables(), drop.ifExists(), "table"), drop.cascade());
    return Result.ofTag("DROP TABLE");
  }

  Result dropViews(Statement.DropView drop) {
    Transaction transaction = context.beginAuthorizedWrite("DROP VIEW");
    dropRelations(
        transaction, selectDropped(drop.views(), drop.ifExists(), "view"), drop.cascade());
    return Result.ofTag("DROP VIEW");
  }

  Result truncateTables(Statement.Truncate truncate) {
    Transaction transaction = context.beginAuthorizedWrite("TRUNCATE");
    Binder binder = context.createBinder();
    truncate
        .tables()
        .forEach(
            name -> transaction.truncateTable(binder.resolveTable(name, Privilege.TRUNCATE).id()));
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

  /** Returns the name of a new relation, if the user may create it. */
  RelationName resolveNewRelation(QualifiedName identifier) {
    NameResolver names = context.getNames();
    RelationName name = names.resolveNewRelation(identifier);
    if (name.schema().equals(context.getTemporarySchema())) {
      prepareTemporarySchema(name.schema());
    } else {
      context.requirePrivilege(names.resolveSchema(name.schema()), Privilege.CREATE);
    }
    return name;
  }

  private void prepareTemporarySchema(String name) {
    context.requirePrivilege(CatalogObject.DATABASE, Privilege.TEMPORARY);
    SessionState session = context.getSession();
    session.temporarySchema().recordUse();
    if (!context.getNames().hasSchema(name)) {
      Acl acl = Acl.createDefault(context.getUserName(), CatalogObject.Kind.SCHEMA);
      context
          .getAccessChanges()
          .createSchema(name, new Schema(acl, session.getServices().transport().getNodeId()));
    }
  }

  /** Reads the catalog only if the session has ever created a temporary relation. */
  void dropTemporaryRelations() {
    TemporarySchema schema = context.getSession().temporarySchema();
    if (schema.mayExist()) {
      schema.acknowledgeLoss(context.getState());
      List<String> keys = context.getState().listRelations(context.getTemporarySchema());
      if (!keys.isEmpty()) {
        dropRelations(context.getSession().transaction().beginUncheckedWrite(), keys, true);
      }
    }
  }

  Table stageTable(
      Transaction transaction, RelationName name, TableLayout layout, boolean dropOnCommit) {
    if (dropOnCommit && !Schema.isTemporary(name.schema())) {
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    Table table = transaction.createTable(name.getKey(), layout);
    addMember(name);
    if (dropOnCommit) {
      transaction.dropTableOnCommit(table.id());
    }
    return table;
  }

  /** Returns whether IF NOT EXISTS applies, and if so tells the client. */
  boolean skipsExisting(RelationName name, boolean ifNotExists) {
    boolean skips = ifNotExists && context.getState().hasRelation(name);
    if (skips) {
      sendNotice("relation \"" + name.name() + "\" already exists, skipping");
    }
    return skips;
  }

  /** Returns the key of a stored relation. If {@code ifExists}, a missing one is only a notice. */
  Optional<String> findExisting(QualifiedName identifier, boolean ifExists, String kind) {
    NameResolver names = context.getNames();
    Optional<RelationName> name = names.findRelation(identifier);
    if (name.isPresent()) {
      if (!context.getState().hasRelation(name.get())) {
        throw new TrivetException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: \"" + identifier + "\" is a system table");
      }
      return name.map(RelationName::getKey);
    }
    String message = "%s \"%s\" does not exist".formatted(kind, identifier.name());
    if (!ifExists) {
      Optional.ofNullable(identifier.schema()).ifPresent(names::resolveSchema);
      throw new TrivetException(SqlState.UNDEFINED_TABLE, message);
    }
    sendNotice(message + ", skipping");
    return Optional.empty();
  }

  /**
   * Drops each view before what it reads, so that only a view outside {@code keys} needs {@code
   * cascade}.
   */
  void dropRelations(Transaction transaction, List<String> keys, boolean cascade) {
    Set<String> ordered = new LinkedHashSet<>();
    keys.forEach(key -> addAfterReaders(key, ordered));
    ordered.retainAll(Set.copyOf(keys));
    for (String key : ordered) {
      context
          .getSnapshot()
          .findTable(key)
          .ifPresentOrElse(
              table -> transaction.dropTable(table.id(), cascade),
              () -> transaction.dropView(key, cascade));
    }
  }

  private void addAfterReaders(String key, Set<String> ordered) {
    if (!ordered.contains(key)) {
      context
          .getSnapshot()
          .findReaders(key)
          .forEach(reader -> addAfterReaders(reader.name(), ordered));
      ordered.add(key);
    }
  }

  /** The owner of a schema may drop every relation in it. */
  private List<String> selectDropped(
      List<QualifiedName> identifiers, boolean ifExists, String kind) {
    List<String> keys =
        identifiers.stream()
            .flatMap(identifier -> findExisting(identifier, ifExists, kind).stream())
            .toList();
    for (String key : keys) {
      String actualKind = context.getSnapshot().findView(key).isPresent() ? "VIEW" : "TABLE";
      if (!actualKind.equalsIgnoreCase(kind)) {
        throw new TrivetException(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is not a %s: use DROP %s".formatted(key, kind, actualKind));
      }
      CatalogObject relation = CatalogObject.ofRelation(key);
      CatalogObject schema = CatalogObject.ofSchema(relation.getSchemaName(context.getState()));
      context.requireOwner(context.isOwner(schema) ? schema : relation);
    }
    return keys;
  }

  private void addMember(RelationName name) {
    context
        .getAccessChanges()
        .addMember(name, Acl.createDefault(context.getUserName(), CatalogObject.Kind.RELATION));
  }

  private void sendNotice(String message) {
    context.getSession().client().sendNotice(message);
  }
}
