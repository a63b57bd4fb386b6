package dev.trivet.session.statement;

import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.sql.ast.Query;
import java.util.List;

/** SELECT, VALUES and TABLE. */
record SelectHandler(Query query) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    context.getAssignments().allowInSelectList(query);
    SignalCalls signals = new SignalCalls(context, query);
    RowCursor rows = signals.sendSignals(new QueryCommands(context, record).openCursor(query));
    try {
      if (record.getRowCount() > 0) {
        context.getAssignments().applyAssignments(context.getSession(), record.getRowCount());
      }
    } catch (RuntimeException error) {
      rows.close();
      throw error;
    }
    return new Result(Result.SELECT, rows);
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    context.getAssignments().allowInSelectList(query);
    SignalCalls signals = new SignalCalls(context, query);
    return signals.convertColumns(QueryCommands.describeQuery(query, context));
  }
}
