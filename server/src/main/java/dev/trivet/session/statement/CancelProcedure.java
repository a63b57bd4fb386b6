package dev.trivet.session.statement;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.ClusterQueries;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code CALL trivet.cancel_query(query_id)}, which cancels a query on any coordinator. */
record CancelProcedure(Statement.Call call) implements StatementHandler {
  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.cancel_query")
        && call.arguments().size() == 1;
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    bindQueryId(context);
    return null;
  }

  private @Nullable Long bindQueryId(StatementContext context) {
    return context
        .createBinder()
        .bindConstant(call.arguments().getFirst(), DataType.BIGINT)
        .longValue();
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Long queryId = bindQueryId(context);
    ClusterQueries queries = context.getSession().manager().getClusterQueries();
    if (queryId == null || !queries.cancelQuery(context.getRequester(), queryId)) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "system.queries has no row with query_id " + queryId);
    }
    return Result.ofTag("CALL");
  }
}
