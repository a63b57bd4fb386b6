package dev.trivet.session;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** {@code CALL trivet.cancel_query(query_id)}, which cancels a query on any coordinator. */
record CancelProcedure(Statement.Call call, StatementContext context) {
  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.cancel_query")
        && call.arguments().size() == 1;
  }

  @Nullable Long bindQueryId() {
    return context
        .createBinder()
        .bindConstant(call.arguments().getFirst(), DataType.BIGINT)
        .longValue();
  }

  Result cancelQuery() {
    Long queryId = bindQueryId();
    ClusterQueries queries = context.getSession().manager().getClusterQueries();
    if (queryId == null || !queries.cancelQuery(context.getUser(), queryId)) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "system.queries has no row with query_id " + queryId);
    }
    return Result.ofTag("CALL");
  }
}
