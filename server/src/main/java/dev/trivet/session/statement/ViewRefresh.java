package dev.trivet.session.statement;

import dev.trivet.catalog.Materialization;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.sql.binder.BoundQuery;
import java.util.function.UnaryOperator;

/** Replaces the rows of a materialized view. */
record ViewRefresh(
    StatementContext context, QueryRecord record, Transaction transaction, Table view) {
  /** Returns the new row count. */
  long replaceRows() {
    StatementContext ownerContext = context.withOwnerOf(view);
    BoundQuery query = ownerContext.createBinder().bindRefresh(view);
    stageRefresh(true);
    long rowCount =
        new LoadCommands(ownerContext, record)
            .loadQuery(transaction, view, query, UnaryOperator.identity());
    context.getSession().transaction().finishOpenLoad();
    return rowCount;
  }

  void removeRows() {
    stageRefresh(false);
  }

  private void stageRefresh(boolean withData) {
    long snapshotVersion = transaction.getCommittedState().version();
    transaction
        .getObjectChanges()
        .refreshView(
            view,
            new Materialization.Refresh(
                ObjectIds.createId(),
                withData,
                snapshotVersion,
                context.getSnapshot().getState().version() > snapshotVersion));
  }
}
