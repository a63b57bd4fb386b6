package dev.trivet.session.statement;

import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.definition.RelationChanges;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE AS. */
record CreateTableAsHandler(Statement.CreateTableAs create) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    context.getSnapshot().checkNotBehind();
    Transaction transaction = context.beginDefinition("CREATE TABLE AS", List.of(create.table()));
    RelationChanges changes = new RelationChanges(context, transaction);
    Optional<Schema> schema = changes.prepareCreation(create.table(), create.ifNotExists());
    if (schema.isEmpty()) {
      return Result.ofTag("CREATE TABLE AS");
    }
    BoundQuery query = context.createBinder().bindStoredQuery(create);
    TableDefinition definition = TableDefinitions.define(create, query);
    Table table = changes.createTable(schema.get(), definition, create.commitAction());
    LoadCommands loads = new LoadCommands(context, record);
    return loads.finishLoad(
        "SELECT " + loads.loadQuery(transaction, table, query, UnaryOperator.identity()));
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    QueryCommands.describeQuery(create.query(), context);
    return null;
  }
}
