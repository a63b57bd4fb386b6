package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.ResultLoad;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.session.OpenLoad;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.storage.table.Deletions;
import java.util.List;
import java.util.function.Function;

/** The steps that the handlers of statements which delete or update rows share. */
record RowChangeCommands(StatementContext context, QueryRecord record) {
  /** A table whose statistics cover its hidden columns, and a context whose snapshot has it. */
  record Target(StatementContext context, Table table) {
    static Target create(StatementContext context, Table stored) {
      Table table = stored.withHiddenStatistics();
      return new Target(
          context.withState(
              context.getSnapshot().getState().replaceTables(List.of(table), List.of())),
          table);
    }
  }

  /** Binds {@code statement}, to infer the types of its parameters. */
  static void describeChange(StatementContext context, Statement.RowModification statement) {
    Target target =
        Target.create(context, context.getResolver().getWritableTable(statement.table()));
    target.context().createBinder().forDescription().bindRowChange(target.table(), statement);
  }

  RowChange beginChange(Transaction transaction, Table table) {
    record.publish();
    LoadCommands.reserveStagedBytes(context, Deletions.LAYOUT);
    RowChange change =
        transaction.beginRowChange(table, new SqlDeletionQueries(context.getSession()));
    context.renewSnapshot();
    // The statement's columns are those of the earlier snapshot.
    Precondition.SameDefinition.of(table).checkState(context.getSnapshot().getState());
    transaction.releaseLaterLoads(change, context.getSnapshot());
    return change;
  }

  /** The query runs once, because a second run could choose other rows. */
  long updateRows(RowChange change, Target target, BoundQuery query) {
    LoadCommands.reserveStagedBytes(context, target.table.layout());
    if (!writeLoad(context, change.beginUpdateLoad(), createRun(target, query))) {
      change.discardLoads();
      return 0;
    }
    RowChange.InternalTable updated = change.takeUpdatedRows(context.getSnapshot().getState());
    StatementContext internal = context.withState(updated.state());
    BoundQuery words = internal.createBinder().bindReplacedRows(updated.table());
    return deleteRows(change, load -> QueryCommands.runInternalQuery(internal, words, load));
  }

  long deleteRows(RowChange change, Function<ResultLoad, QueryResult> run) {
    if (!writeLoad(context, change.getDeletionLoad(), run)) {
      change.discardLoads();
      return 0;
    }
    return change.stageDeletion(context.getSnapshot().getState());
  }

  Function<ResultLoad, QueryResult> createRun(Target target, BoundQuery query) {
    return load -> new QueryCommands(target.context, record).runQuery(query, load);
  }

  /** Returns false, and leaves {@code load} unfinished, if the query has no rows. */
  static boolean writeLoad(
      StatementContext context, Load load, Function<ResultLoad, QueryResult> run) {
    CatalogState state = context.getSnapshot().getState();
    // A deletion must succeed at the limit, since it leads to free space.
    boolean isLimited =
        !load.isDeletion()
            && state
                .findRelation(load.getTarget().tableId())
                .filter(state.database()::isTemporary)
                .isPresent();
    try (OpenLoad open = new OpenLoad(context.getSession(), "", load, isLimited);
        QueryResult result = run.apply(open)) {
      LoadedRows sent = open.getWorkerRows();
      long rowCount = sent == null ? 0 : sent.summary().getRowCount();
      for (Batch batch; sent == null && (batch = result.read()) != null; ) {
        TimeSlice.checkpoint();
        open.writeRows(batch);
        rowCount += batch.rowCount();
      }
      if (rowCount > 0) {
        open.finish();
      }
      return rowCount > 0;
    }
  }
}
