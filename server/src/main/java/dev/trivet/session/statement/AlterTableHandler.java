package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.definition.RelationChanges;
import dev.trivet.session.definition.TableAlteration;
import dev.trivet.session.definition.TableAlteration.RowWork;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.ColumnSource;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;

/** ALTER TABLE. It rewrites the rows at most once, as a load that commits with the definition. */
record AlterTableHandler(Statement.AlterTable alter, long stagedBytes) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    context.getSnapshot().checkNotBehind();
    String tag = "ALTER " + alter.kind().formatTag();
    Transaction transaction = context.beginDefinition(tag, List.of(alter.table()));
    context.getSession().transaction().addStagedBytes(stagedBytes);
    if (new RelationChanges(context, transaction)
        .findExisting(alter.table(), alter.ifExists(), "relation")
        .isPresent()) {
      Table table = context.resolveTable(alter.table(), Privilege.OWN);
      CatalogObject _ = context.getResolver().getObject(alter.kind(), alter.table());
      RowWork work =
          new TableAlteration(context, transaction, table.id())
              .applyAlterations(alter.alterations());
      if (work.needsRewrite()) {
        rewriteRows(Target.create(context, table), work, transaction, record);
      } else {
        work.checkedIndexes()
            .forEach(index -> checkNotNull(Target.create(context, table), work, index, record));
      }
    }
    return Result.ofTag(tag);
  }

  @Override
  public boolean needsWorkers() {
    return false;
  }

  /** The load's writers check NOT NULL. */
  private static void rewriteRows(
      Target old, RowWork work, Transaction transaction, QueryRecord record) {
    StatementContext context = old.context();
    BoundQuery query =
        context.createBinder().bindRewrite(old.table(), work.sources(), work.layout());
    if (old.table().getRowCount() > 0) {
      LoadCommands.reserveStagedBytes(context, work.layout());
      boolean _ =
          RowChangeCommands.writeLoad(
              context,
              transaction.beginLoadWithLabels(old.table().id(), old.table().name(), work.layout()),
              new RowChangeCommands(context, record).createRun(old, query));
    }
  }

  private static void checkNotNull(Target old, RowWork work, int columnIndex, QueryRecord record) {
    Table table = old.table();
    ColumnSource source = work.sources().get(columnIndex);
    if (table.getRowCount() == 0
        || (source instanceof ColumnSource.Stored(int oldIndex)
            && !table.statistics().columns().get(oldIndex).domain().nullable())) {
      return;
    }
    old.context().getSession().getServices().membership().awaitStableView();
    ColumnLayout column = work.layout().columns().get(columnIndex);
    BoundQuery query = old.context().createBinder().bindFirstNull(table, source, column);
    try (QueryResult nulls = new QueryCommands(old.context(), record).runQuery(query, null)) {
      if (nulls.getRowCount() > 0) {
        throw new TrivetException(
            SqlState.NOT_NULL_VIOLATION,
            "column \"%s\" of relation \"%s\" contains null values"
                .formatted(column.name(), table.name()));
      }
    }
  }
}
