package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.Statement;

/** REFRESH MATERIALIZED VIEW. No refresh blocks a reader, so CONCURRENTLY needs no unique index. */
record RefreshViewHandler(Statement.RefreshView refresh) implements StatementHandler {
  private static final String TAG = "REFRESH MATERIALIZED VIEW";

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Transaction transaction = context.beginWrite(TAG);
    context.getResolver().checkSchemaExists(refresh.view());
    Table view = context.resolveTable(refresh.view(), Privilege.OWN);
    checkOptions(view);
    transaction.recordRefresh();
    ViewRefresh steps = new ViewRefresh(context, record, transaction, view);
    if (refresh.withData()) {
      steps.refreshRows();
    } else {
      steps.removeRows();
    }
    return Result.ofTag(TAG);
  }

  private void checkOptions(Table view) {
    if (view.materialization() == null) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "\"%s\" is not a materialized view".formatted(view.name()));
    }
    if (refresh.concurrently() && !view.isPopulated()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "CONCURRENTLY cannot be used when the materialized view is not populated");
    }
    if (refresh.concurrently() && !refresh.withData()) {
      throw new TrivetException(
          SqlState.SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
    }
  }
}
