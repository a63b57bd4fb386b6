package dev.trivet.session.statement;

import dev.trivet.catalog.Materialization;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.definition.RelationChanges;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.ViewText;
import java.util.List;
import java.util.Optional;

/** CREATE MATERIALIZED VIEW: an empty table with a query, and then its first refresh. */
record CreateMaterializedViewHandler(Statement.CreateMaterializedView create, long stagedBytes)
    implements StatementHandler {
  private static final String TAG = "CREATE MATERIALIZED VIEW";

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    context.getSnapshot().checkNotBehind();
    Transaction transaction = context.beginWrite(TAG);
    context.getSession().transaction().addStagedBytes(stagedBytes);
    Table view = createView(context, transaction).orElse(null);
    return Result.ofTag(
        view == null || !create.withData()
            ? TAG
            : "SELECT " + new ViewRefresh(context, record, transaction, view).refreshRows());
  }

  /** Returns nothing if IF NOT EXISTS applies. */
  private Optional<Table> createView(StatementContext context, Transaction transaction) {
    Statement.CreateView definition = create.definition();
    QualifiedName name = definition.view();
    Binder binder = new Binder(context.getSnapshot(), context, Parameters.NONE).forDescription();
    BoundQuery bound = binder.bindQuery(definition.query());
    ViewText text = binder.createViewText(definition);
    if (text.readsTemporaryRelation(context.getSnapshot().getState())
        || context.getResolver().findCreationSchema(name).isEmpty()) {
      throw SqlException.unsupported(
          "a materialized view that is temporary or reads a temporary relation", name.position());
    }
    RelationChanges changes = new RelationChanges(context, transaction);
    Schema schema = changes.prepareCreation(name, create.ifNotExists()).orElse(null);
    if (schema == null) {
      return Optional.empty();
    }
    List<String> columnNames =
        TableDefinitions.applyColumnNames(name, definition.columnNames(), bound);
    // A later refresh may take a CASE branch that folding removes today.
    List<DataType> types = binder.deriveStoredTypes(definition.query(), bound, false);
    Table table =
        changes.createTable(
            schema,
            TableDefinitions.define(name, columnNames, types, create.placement()),
            Statement.CommitAction.UNSPECIFIED);
    View query =
        text.createView(
            table.id(), table.name(), table.properties(), columnNames, context.getTimeZone());
    transaction.getObjectChanges().setMaterializedQuery(query);
    return Optional.of(Materialization.setQuery(table, query));
  }
}
