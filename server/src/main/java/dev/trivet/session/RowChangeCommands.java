package dev.trivet.session;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.ResultLoad;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.RowChange;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.TimeSlice;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.storage.Deletions;
import java.util.List;
import java.util.function.Function;

/** DELETE, UPDATE, and {@code CALL trivet.withdraw_load(label)}. */
record RowChangeCommands(StatementContext context, QueryRecord record) {
  /** A table whose statistics cover its hidden columns, and a context whose snapshot has it. */
  record Target(StatementContext context, Table table) {
    static Target create(StatementContext context, Table stored) {
      Table table =
          stored.withLoads(
              stored.loads(), stored.statistics().withHiddenColumns(stored.loads().size()));
      return new Target(
          context.withState(
              context.getSnapshot().getState().replaceTables(List.of(table), List.of())),
          table);
    }
  }

  static boolean isWithdrawal(Statement.Call call) {
    return call.procedure().toString().equals("trivet.withdraw_load")
        && call.arguments().size() == 1;
  }

  static String bindLabel(Statement.Call call, StatementContext context) {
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

  /** Infers the types of the statement's parameters. */
  static void describeChange(Statement.ChangeRows statement, StatementContext context) {
    Target target = Target.create(context, context.createBinder().resolveTable(statement.table()));
    target.context.createBinder().bindRowChange(target.table, statement);
  }

  Result changeRows(Statement.ChangeRows statement) {
    String command = statement.isUpdate() ? "UPDATE" : "DELETE";
    Transaction transaction = context.beginWrite(command);
    Table table = context.createBinder().resolveTable(statement.table());
    RowChange change = beginChange(transaction, table);
    Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
    BoundQuery query = target.context.createBinder().bindRowChange(target.table, statement);
    long rowCount =
        statement.isUpdate()
            ? updateRows(change, target, query)
            : deleteRows(change, createRun(target, query));
    record.setRowCount(rowCount);
    return Result.ofTag(command + " " + rowCount);
  }

  /** Deletes the rows of a label from each table that it loaded. The label stays committed. */
  Result withdrawLoad(Statement.Call call) {
    Transaction transaction = context.beginWrite("trivet.withdraw_load");
    CatalogState.LabelCommit label = getLabel(bindLabel(call, context));
    for (Table table : context.getSnapshot().getTables()) {
      if (label.tableIds().contains(table.id())) {
        RowChange change = beginChange(transaction, table);
        Target target = Target.create(context, context.getSnapshot().getTable(table.id()));
        BoundQuery query =
            target.context.createBinder().bindWithdrawal(target.table, label.getLabelId());
        long rowCount = deleteRows(change, createRun(target, query));
        context
            .getSession()
            .client()
            .sendNotice("withdrew %d rows from table \"%s\"".formatted(rowCount, table.name()));
      }
    }
    return Result.ofTag("CALL");
  }

  private CatalogState.LabelCommit getLabel(String label) {
    CatalogState.LabelCommit commit = context.getSnapshot().getState().labels().get(label);
    if (commit == null) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "load label \"%s\" is not committed".formatted(label));
    }
    if (!commit.marksRows()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "load label \"%s\" was committed by a release that did not mark its rows: use DELETE"
              .formatted(label));
    }
    return commit;
  }

  private RowChange beginChange(Transaction transaction, Table table) {
    record.publish();
    LoadCommands.reserveStagedBytes(context, Deletions.LAYOUT);
    RowChange change =
        transaction.beginRowChange(table, new SqlDeletionQueries(context.getSession()));
    context.renewSnapshot();
    // The statement's columns are those of the earlier snapshot.
    Precondition.SameDefinition.of(table).checkState(context.getSnapshot().getState());
    return change;
  }

  /** The query runs once, because a second run could choose other rows. */
  private long updateRows(RowChange change, Target target, BoundQuery query) {
    LoadCommands.reserveStagedBytes(context, target.table.layout());
    if (!writeLoad(context.getSession(), change.beginUpdateLoad(), createRun(target, query))) {
      change.discardLoads();
      return 0;
    }
    RowChange.InternalTable updated = change.takeUpdatedRows(context.getSnapshot().getState());
    StatementContext internal = context.withState(updated.state());
    BoundQuery words = internal.createBinder().bindReplacedRows(updated.table());
    return deleteRows(change, load -> QueryCommands.runInternalQuery(internal, words, load));
  }

  private long deleteRows(RowChange change, Function<ResultLoad, QueryResult> run) {
    if (!writeLoad(context.getSession(), change.getDeletionLoad(), run)) {
      change.discardLoads();
      return 0;
    }
    return change.stageDeletion(context.getSnapshot().getState());
  }

  private Function<ResultLoad, QueryResult> createRun(Target target, BoundQuery query) {
    return load -> new QueryCommands(target.context, record).runQuery(query, load);
  }

  /** Returns false, and leaves {@code load} unfinished, if the query has no rows. */
  static boolean writeLoad(SessionState session, Load load, Function<ResultLoad, QueryResult> run) {
    try (OpenLoad open = new OpenLoad(session, "", load);
        QueryResult result = run.apply(open)) {
      LoadedRows sent = open.getWorkerRows();
      long rowCount = sent == null ? 0 : sent.summary().getRowCount();
      for (Batch batch; sent == null && (batch = result.read()) != null; ) {
        TimeSlice.checkpoint();
        open.writeRows(batch);
        rowCount += batch.rowCount();
      }
      if (rowCount > 0) {
        open.finish();
      }
      return rowCount > 0;
    }
  }
}
