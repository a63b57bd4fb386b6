package dev.trivet.session.statement;

import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CALL of a procedure of the session's {@link DirectLoads}. */
record DirectLoadHandler(Statement.Call call, DirectLoads loads) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    return loads.callProcedure(call, context, record);
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    return DirectLoads.describeCall(call, context);
  }
}
