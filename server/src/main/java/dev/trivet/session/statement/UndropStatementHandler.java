package dev.trivet.session.statement;

import dev.trivet.catalog.TableHistory.DroppedTable;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.definition.UndropTableHandler;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;

/** UNDROP TABLE. It also deletes the rows of the labels that were withdrawn after the drop. */
record UndropStatementHandler(UndropTableHandler definition, long stagedBytes)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Result result =
        new DefinitionStatementHandler(definition, stagedBytes).execute(context, record);
    // The statement's snapshot does not have the staged change yet.
    DroppedTable dropped = definition.getTarget(context).dropped();
    Transaction transaction = context.getSession().transaction().getTransaction();
    for (long labelId : dropped.withdrawnLabelIds()) {
      context.requireWorkers();
      context.renewSnapshot();
      WithdrawLoadHandler.deleteRows(
          new RowChangeCommands(context, record),
          transaction,
          context.getSnapshot().getTable(dropped.table().id()),
          labelId);
    }
    return result;
  }

  @Override
  public boolean needsWorkers() {
    return false;
  }
}
