package dev.trivet.session.statement;

import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** FETCH and MOVE. */
record FetchHandler(Statement.Fetch fetch, StatementExecutor executor) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Result result = executor.beginPortalRun(fetch.name()).getResult();
    if (result == null || result.rows() == null) {
      throw StatementExecutor.createNotCursor(fetch.name());
    }
    RowCursor rows = result.rows().limitRows(fetch.rowCount());
    return fetch.move()
        ? Result.ofTag("MOVE " + rows.transferRows(Long.MAX_VALUE, _ -> {}))
        : new Result(Result.FETCH, rows);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    return executor.describeFetch(fetch);
  }
}
