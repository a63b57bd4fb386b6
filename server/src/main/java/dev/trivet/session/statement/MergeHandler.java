package dev.trivet.session.statement;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.MergeClause;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.storage.table.StoredLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MERGE. Its query runs once and stores the actions on the workers. The new rows and the deletion
 * load are both derived from those, so they agree even if the source is volatile.
 */
record MergeHandler(Statement.Merge merge) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    RowChangeCommands changes = new RowChangeCommands(context, record);
    Transaction transaction = context.beginRowWrite("MERGE", merge.table());
    // The binder checks the privileges of the other clauses.
    Table table = context.resolveTable(merge.table(), merge.clauses().getFirst().getPrivilege());
    checkLoadLabel(context, table);
    RowChange change = changes.beginChange(transaction, table);
    transaction.recordRowChange();
    Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
    BoundQuery query = target.context().createBinder().bindRowChange(target.table(), merge);
    LoadCommands.reserveStagedBytes(context, table.layout());
    Load actionLoad = change.beginActionLoad();
    long rowCount = 0;
    if (RowChangeCommands.writeLoad(
        context.getSession(), actionLoad, changes.createRun(target, query))) {
      RowChange.InternalTable actions = change.takeUpdatedRows(context.getSnapshot().getState());
      applyActions(context, change, actions);
      change.discardLoad(actionLoad);
      rowCount = actions.table().loads().stream().mapToLong(StoredLoad::rowCount).sum();
    } else {
      change.discardLoads();
    }
    record.setRowCount(rowCount);
    return Result.ofTag("MERGE " + rowCount);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    Target target = Target.create(context, context.getResolver().getWritableTable(merge.table()));
    target.context().createBinder().forDescription().bindRowChange(target.table(), merge);
    return null;
  }

  /** A label promises that a repeated load adds no rows, which a MERGE cannot verify. */
  private void checkLoadLabel(StatementContext context, Table table) {
    if (!context.getLoadLabel(table).isEmpty()
        && merge.clauses().stream()
            .anyMatch(clause -> clause.action() instanceof MergeClause.Insert)) {
      throw SqlException.unsupported(
          "MERGE with an INSERT action while trivet.load_label is set", merge.table().position());
    }
  }

  private static void applyActions(
      StatementContext context, RowChange change, RowChange.InternalTable actions) {
    StatementContext internal = context.withState(actions.state());
    checkDistinctRows(internal, actions.table());
    writeOrDiscardLoad(
        internal,
        change,
        change.beginUpdateLoad(),
        internal.createBinder().bindMergeNewRows(actions.table()));
    BoundQuery words = internal.createBinder().bindMergeOldRows(actions.table());
    if (writeOrDiscardLoad(internal, change, change.getDeletionLoad(), words)) {
      change.stageDeletion(context.getSnapshot().getState());
    }
  }

  private static void checkDistinctRows(StatementContext internal, Table actions) {
    BoundQuery query = internal.createBinder().bindMergeDuplicate(actions);
    try (QueryResult duplicate = QueryCommands.runInternalQuery(internal, query, null)) {
      if (duplicate.getRowCount() > 0) {
        throw new TrivetException(
            SqlState.CARDINALITY_VIOLATION,
            "MERGE command cannot affect row a second time: several source rows match one row of table \"%s\""
                .formatted(actions.name()));
      }
    }
  }

  /** Returns false, and discards {@code load}, if {@code query} has no rows. */
  private static boolean writeOrDiscardLoad(
      StatementContext internal, RowChange change, Load load, BoundQuery query) {
    boolean hasRows =
        RowChangeCommands.writeLoad(
            internal.getSession(),
            load,
            open -> QueryCommands.runInternalQuery(internal, query, open));
    if (!hasRows) {
      change.discardLoad(load);
    }
    return hasRows;
  }
}
