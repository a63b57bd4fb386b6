package dev.trivet.session.statement;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.ClusterSessions.Signal;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A SELECT's calls of {@code pg_cancel_backend} and {@code pg_terminate_backend}. A plan may
 * evaluate an expression twice or before a filter, so a call must be a whole item of the outermost
 * select list. The query computes its argument, and the signals follow the complete result.
 */
final class SignalCalls {
  /** A negative {@code columnIndex} counts from the end, for an item after a star. */
  private record Call(Signal signal, int columnIndex) {}

  private final StatementContext context;
  private final Map<Integer, Call> callsByPosition = new HashMap<>();

  /** Permits the calls of {@code query} in {@code context}. */
  SignalCalls(StatementContext context, Query query) {
    this.context = context;
    if (query.body() instanceof QueryBody.SelectBlock block && !block.distinct()) {
      List<QueryBody.SelectItem> items = block.items();
      for (int index = 0; index < items.size(); index++) {
        if (items.get(index).expression() instanceof SqlExpression.FunctionCall call) {
          addCall(call, items, index);
        }
      }
    }
    context.allowSignalCalls(callsByPosition.keySet());
  }

  /** Returns {@code columns} with a boolean in place of each call's argument. */
  List<ResultColumn> convertColumns(List<ResultColumn> columns) {
    List<ResultColumn> converted = new ArrayList<>(columns);
    for (int index : getSignalsByColumn(columns.size()).keySet()) {
      converted.set(index, ResultColumn.of(columns.get(index).name(), DataType.BOOLEAN));
    }
    return converted;
  }

  /** Sends the signals, and returns {@code rows} with their outcomes. */
  RowCursor sendSignals(RowCursor rows) {
    if (callsByPosition.isEmpty()) {
      return rows;
    }
    List<ResultColumn> columns = convertColumns(rows.getColumns());
    Map<Integer, Signal> signals = getSignalsByColumn(columns.size());
    BatchBuilder result = new BatchBuilder(columns.stream().map(ResultColumn::type).toList());
    try (rows) {
      rows.transferRows(Long.MAX_VALUE, batch -> appendOutcomes(batch, signals, result));
    }
    return RowCursor.ofBatch(columns, result.build());
  }

  private void addCall(
      SqlExpression.FunctionCall call, List<QueryBody.SelectItem> items, int index) {
    Signal signal = Signal.findByFunction(call.name()).orElse(null);
    if (signal != null && !hasStar(items.subList(0, index))) {
      callsByPosition.put(call.position(), new Call(signal, index));
    } else if (signal != null && !hasStar(items.subList(index, items.size()))) {
      callsByPosition.put(call.position(), new Call(signal, index - items.size()));
    }
  }

  private static boolean hasStar(List<QueryBody.SelectItem> items) {
    return items.stream().anyMatch(item -> item.expression() instanceof SqlExpression.Star);
  }

  private Map<Integer, Signal> getSignalsByColumn(int columnCount) {
    return callsByPosition.values().stream()
        .collect(
            Collectors.toMap(call -> Math.floorMod(call.columnIndex, columnCount), Call::signal));
  }

  private void appendOutcomes(Batch batch, Map<Integer, Signal> signals, BatchBuilder result) {
    long oldBytes = result.getRetainedBytes();
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int column = 0; column < batch.columns().length; column++) {
        Signal signal = signals.get(column);
        if (signal == null) {
          result.getColumn(column).appendRange(batch.getColumn(column), row, row + 1);
        } else {
          Constants.append(
              sendSignal(signal, (LongVector) batch.getColumn(column), row),
              result.getColumn(column));
        }
      }
      result.endRow();
    }
    context.reserveWorkingBytes(result.getRetainedBytes() - oldBytes);
  }

  private Constant sendSignal(Signal signal, LongVector processIds, int row) {
    if (processIds.isNull(row)) {
      return Constant.ofNull(DataType.BOOLEAN);
    }
    int processId = (int) processIds.values()[row];
    if (context
        .getSession()
        .manager()
        .getClusterSessions()
        .signalSession(context.getAccess(), processId, signal)) {
      return Constant.TRUE;
    }
    context.sendWarning(
        SqlState.WARNING, "PID %d is not the process id of a session".formatted(processId));
    return Constant.FALSE;
  }
}
