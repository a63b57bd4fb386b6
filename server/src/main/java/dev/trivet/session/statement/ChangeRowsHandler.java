package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DELETE and UPDATE. */
record ChangeRowsHandler(Statement.ChangeRows statement) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    RowChangeCommands changes = new RowChangeCommands(context, record);
    String command = statement.isUpdate() ? "UPDATE" : "DELETE";
    Transaction transaction = context.beginRowWrite(command, statement.table());
    Table table =
        context.resolveTable(
            statement.table(), statement.isUpdate() ? Privilege.UPDATE : Privilege.DELETE);
    RowChange change = changes.beginChange(transaction, table);
    transaction.recordRowChange();
    Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
    BoundQuery query = target.context().createBinder().bindRowChange(target.table(), statement);
    long rowCount =
        statement.isUpdate()
            ? changes.updateRows(change, target, query)
            : changes.deleteRows(change, changes.createRun(target, query));
    record.setRowCount(rowCount);
    return Result.ofTag(command + " " + rowCount);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    RowChangeCommands.describeChange(context, statement);
    return null;
  }
}
