package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory.DroppedTable;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code CALL trivet.withdraw_load(label)} deletes the rows of a label from each table that it
 * loaded. The label stays committed.
 */
record WithdrawLoadHandler(Statement.Call call) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    context.getSnapshot().checkNotBehind();
    RowChangeCommands changes = new RowChangeCommands(context, record);
    Transaction transaction = context.beginWrite("trivet.withdraw_load");
    String name = bindLabel(context);
    CatalogState.LabelCommit label = getLabel(name, context);
    // Each deletion renews the snapshot, in which a table can have moved to the other list.
    List<DroppedTable> droppedTables =
        context.getSnapshot().getState().retention().listDroppedTables();
    for (Table table : context.getSnapshot().getTables()) {
      // Up to catalog format 6, a refresh could record the state of its view under a label.
      if (label.tableIds().contains(table.id()) && !table.isInternal()) {
        deleteRows(changes, transaction, table, getRowLabelId(name, label, table));
      }
    }
    for (DroppedTable dropped : droppedTables) {
      Table table = dropped.table();
      if (label.tableIds().contains(table.id())) {
        // The grants on a dropped table can no longer be revoked, so they do not count.
        context.getAccess().checkPrivilege(table, Privilege.OWN);
        transaction.getObjectChanges().withdrawLabel(table, getRowLabelId(name, label, table));
        context
            .getSession()
            .client()
            .sendNotice("withdrew the load from dropped table \"%s\"".formatted(table.name()));
      }
    }
    return Result.ofTag("CALL");
  }

  static void deleteRows(
      RowChangeCommands changes, Transaction transaction, Table table, long labelId) {
    StatementContext context = changes.context();
    RowChange change = changes.beginChange(transaction, table);
    Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
    BoundQuery query = target.context().createBinder().bindWithdrawal(target.table(), labelId);
    long rowCount = changes.deleteRows(change, changes.createRun(target, query));
    context
        .getSession()
        .client()
        .sendNotice("withdrew %d rows from table \"%s\"".formatted(rowCount, table.name()));
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    bindLabel(context);
    return null;
  }

  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.withdraw_load")
        && call.arguments().size() == 1;
  }

  private String bindLabel(StatementContext context) {
    Bytes label =
        context
            .createBinder()
            .bindConstant(call.arguments().getFirst(), DataType.TEXT)
            .bytesValue();
    if (label == null) {
      throw new TrivetException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of trivet.withdraw_load is NULL");
    }
    return label.toString();
  }

  private CatalogState.LabelCommit getLabel(String label, StatementContext context) {
    CatalogState.LabelCommit commit = context.getSnapshot().getState().labels().get(label);
    if (commit == null) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "load label \"%s\" is not committed".formatted(label));
    }
    return commit;
  }

  private static long getRowLabelId(String label, CatalogState.LabelCommit commit, Table table) {
    long labelId = commit.getRowLabelId(table.id());
    if (labelId == ObjectIds.NONE) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "load label \"%s\" was committed by a release that did not mark its rows: use DELETE"
              .formatted(label));
    }
    return labelId;
  }
}
