package dev.trivet.session.statement;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.MergeClause;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MERGE. */
record MergeHandler(Statement.Merge merge) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Transaction transaction = context.beginRowWrite("MERGE", merge.table());
    // The binder checks the privileges of the other clauses.
    Table table = context.resolveTable(merge.table(), merge.clauses().getFirst().getPrivilege());
    if (merge.clauses().stream()
        .anyMatch(clause -> clause.action() instanceof MergeClause.Insert)) {
      LoadCommands.refuseLoadLabel(context, table, "MERGE with an INSERT action");
    }
    long rowCount =
        new MergeCommands(context, record, merge)
            .mergeRows(transaction, table, MergeHandler::createRepetitionError);
    return Result.ofTag("MERGE " + rowCount);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    RowChangeCommands.describeChange(context, merge);
    return null;
  }

  private static TrivetException createRepetitionError(Table table) {
    return new TrivetException(
        SqlState.CARDINALITY_VIOLATION,
        "MERGE command cannot affect row a second time: several source rows match one row of table \"%s\""
            .formatted(table.name()));
  }
}
