package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.ConflictKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT with ON CONFLICT DO UPDATE. */
record UpsertHandler(Statement.Upsert upsert) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Transaction transaction = context.beginRowWrite("INSERT", upsert.table());
    Table table = context.resolveTable(upsert.table(), Privilege.INSERT);
    LoadCommands.refuseLoadLabel(context, table, "ON CONFLICT");
    long rowCount =
        new MergeCommands(context, record, upsert)
            .mergeRows(transaction, table, ConflictKeys::createRepetitionError);
    transaction.recordArbiters(
        table.id(),
        ConflictKeys.resolveKeys(table, upsert.target()).stream()
            .filter(key -> !ConflictKeys.isAssigned(key, upsert))
            .toList());
    return Result.ofTag("INSERT 0 " + rowCount);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    RowChangeCommands.describeChange(context, upsert);
    return null;
  }
}
