package dev.trivet.session.statement;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.monitoring.ClusterSessions;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.session.settings.SettingDefinitions;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.QueryBody.SelectItem;
import dev.trivet.sql.ast.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A SELECT's calls of {@code pg_cancel_backend} and {@code pg_terminate_backend}. A plan may
 * evaluate an expression twice or before a filter, so a call must be a whole item of the outermost
 * select list. The query computes its argument, and the sessions of the result's rows are signaled
 * afterwards.
 */
final class SessionSignals {
  private static final String TERMINATE = "pg_terminate_backend";

  private final StatementContext context;

  /** The function's name by the index of its column. */
  private final Map<Integer, String> calls = new HashMap<>();

  SessionSignals(StatementContext context, Query query) {
    this.context = context;
    List<SelectItem> items =
        query.body() instanceof QueryBody.SelectBlock block ? block.items() : List.of();
    for (int i = 0;
        i < items.size() && !(items.get(i).expression() instanceof SqlExpression.Star);
        i++) {
      if (items.get(i).expression() instanceof SqlExpression.FunctionCall call
          && (call.name().equals(TERMINATE) || call.name().equals("pg_cancel_backend"))) {
        calls.put(i, call.name());
        context.allowSignal(call.position());
      }
    }
  }

  List<ResultColumn> convertColumns(List<ResultColumn> columns) {
    List<ResultColumn> converted = new ArrayList<>(columns);
    calls
        .keySet()
        .forEach(i -> converted.set(i, ResultColumn.of(columns.get(i).name(), DataType.BOOLEAN)));
    return converted;
  }

  /** Returns {@code rows} with the outcome of each call in place of its argument. */
  RowCursor signalSessions(RowCursor rows) {
    if (calls.isEmpty()) {
      return rows;
    }
    List<ResultColumn> columns = convertColumns(rows.getColumns());
    BatchBuilder arguments =
        new BatchBuilder(rows.getColumns().stream().map(ResultColumn::type).toList());
    int maxRowCount =
        SettingDefinitions.MAX_SESSION_COUNT
            * context.getSession().getServices().coordinators().size();
    try (rows) {
      if (rows.transferRows(
              maxRowCount + 1L, batch -> arguments.appendRange(batch, 0, batch.rowCount()))
          > maxRowCount) {
        throw new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a statement can signal at most " + maxRowCount + " sessions");
      }
    }
    Batch batch = arguments.build();
    calls.forEach(
        (column, name) ->
            replaceByOutcomes(
                (LongVector) batch.getColumn(column), batch.rowCount(), name.equals(TERMINATE)));
    return RowCursor.ofBatch(columns, batch);
  }

  private void replaceByOutcomes(LongVector processIds, int rowCount, boolean terminates) {
    ClusterSessions sessions = context.getSession().environment().getClusterSessions();
    long[] values = processIds.values();
    for (int row = 0; row < rowCount; row++) {
      if (!processIds.isNull(row)) {
        values[row] =
            sessions.signalSession(context.getUser(), (int) values[row], terminates) ? 1 : 0;
      }
    }
  }
}
