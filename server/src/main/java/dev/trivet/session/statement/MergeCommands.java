package dev.trivet.session.statement;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import java.util.function.Function;

/**
 * The steps of MERGE and of ON CONFLICT DO UPDATE. The query runs once and stores the actions on
 * the workers. The new rows and the deletion load are both derived from those, so they agree even
 * if the source is volatile.
 */
record MergeCommands(
    StatementContext context, QueryRecord record, Statement.RowModification statement) {
  /** Returns the count of actions. Throws {@code createRepetitionError} if two change one row. */
  long mergeRows(
      Transaction transaction,
      Table table,
      Function<Table, TrivetException> createRepetitionError) {
    RowChangeCommands changes = new RowChangeCommands(context, record);
    RowChange change = changes.beginChange(transaction, table);
    transaction.recordRowChange();
    Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
    BoundQuery query = target.context().createBinder().bindRowChange(target.table(), statement);
    LoadCommands.reserveStagedBytes(context, table.layout());
    Load actionLoad = change.beginActionLoad();
    long rowCount = 0;
    if (RowChangeCommands.writeLoad(context, actionLoad, changes.createRun(target, query))) {
      RowChange.InternalTable actions = change.takeUpdatedRows(context.getSnapshot().getState());
      StatementContext internal = context.withState(actions.state());
      rowCount = actions.table().getRowCount();
      if (rowCount > 1 && hasRepeatedRow(internal, actions.table())) {
        throw createRepetitionError.apply(table);
      }
      applyActions(internal, change, actions.table());
      change.discardLoad(actionLoad);
    } else {
      change.discardLoads();
    }
    record.setRowCount(rowCount);
    return rowCount;
  }

  private void applyActions(StatementContext internal, RowChange change, Table actions) {
    writeOrDiscardLoad(
        internal,
        change,
        change.beginUpdateLoad(),
        internal.createBinder().bindMergeNewRows(actions));
    BoundQuery words = internal.createBinder().bindMergeOldRows(actions);
    if (writeOrDiscardLoad(internal, change, change.getDeletionLoad(), words)) {
      change.stageDeletion(context.getSnapshot().getState());
    }
  }

  private static boolean hasRepeatedRow(StatementContext internal, Table actions) {
    BoundQuery query = internal.createBinder().bindMergeDuplicate(actions);
    try (QueryResult duplicate = QueryCommands.runInternalQuery(internal, query, null)) {
      return duplicate.getRowCount() > 0;
    }
  }

  /** Returns false, and discards {@code load}, if {@code query} has no rows. */
  private static boolean writeOrDiscardLoad(
      StatementContext internal, RowChange change, Load load, BoundQuery query) {
    boolean hasRows =
        RowChangeCommands.writeLoad(
            internal, load, open -> QueryCommands.runInternalQuery(internal, query, open));
    if (!hasRows) {
      change.discardLoad(load);
    }
    return hasRows;
  }
}
