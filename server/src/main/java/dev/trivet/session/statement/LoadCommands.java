package dev.trivet.session.statement;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.coordinator.transaction.LabeledLoads;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.session.OpenLoad;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.storage.table.TableLayout;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The steps that the handlers of statements which add rows to a table share. */
record LoadCommands(StatementContext context, QueryRecord record) {
  /** A finished load keeps each column's statistics, domain and section sizes until the commit. */
  private static final long STAGED_BYTES_PER_COLUMN = 4 << 10;

  /** Begins a load, unless the session's load label is already committed. */
  static Optional<Load> beginLoad(StatementContext context, Transaction transaction, Table table) {
    String label = context.getLoadLabel(table);
    context.getSession().labelGuard().checkTable(label, table.name());
    if (!label.isEmpty() && transaction.skipLoadIfCommitted(label, table, context.getSnapshot())) {
      context.getSession().labelGuard().reportSkippedLoad(label);
      return Optional.empty();
    }
    reserveStagedBytes(context, table.layout());
    return Optional.of(transaction.beginLoad(table.id(), label.isEmpty() ? null : label));
  }

  static void reserveStagedBytes(StatementContext context, TableLayout layout) {
    context
        .getSession()
        .transaction()
        .addStagedBytes(STAGED_BYTES_PER_COLUMN * layout.columns().size());
  }

  /** Adds written or skipped rows to the checksum that the commit stores or verifies. */
  static void recordRows(SessionState session, String label, Table table, RowChecksum checksum) {
    if (!label.isEmpty()) {
      LabeledLoads loads = session.transaction().getTransaction().getLabeledLoads();
      session.labelGuard().checkRepetition(loads.addRows(label, table, checksum), false);
    }
  }

  /** Returns nothing if the session's load label is already committed. */
  Optional<OpenLoad> openLoad(Transaction transaction, Table table) {
    SessionState session = context.getSession();
    String label = context.getLoadLabel(table);
    Optional<OpenLoad> open =
        session
            .transaction()
            .continueLoad(table.id(), label)
            .or(
                () ->
                    beginLoad(context, transaction, table)
                        .map(load -> new OpenLoad(session, label, load)));
    open.ifPresent(session.transaction()::setOpenLoad);
    return open;
  }

  long loadQuery(
      Transaction transaction,
      Table table,
      BoundQuery query,
      UnaryOperator<RowChecksum> addSource) {
    Optional<OpenLoad> load = openLoad(transaction, table);
    try (BatchReader rows = new QueryCommands(context, record).runQuery(query, load.orElse(null))) {
      return loadRows(load, table, rows, UnaryOperator.identity(), addSource);
    }
  }

  /**
   * Returns the count of rows written. Without a {@code load}, they must repeat an earlier one. The
   * checksum omits what {@code fillDefaults} adds, because a retry may get other values.
   */
  long loadRows(
      Optional<OpenLoad> load,
      Table table,
      BatchReader rows,
      UnaryOperator<Consumer<Batch>> fillDefaults,
      UnaryOperator<RowChecksum> addSource) {
    RowChecksum checksum =
        load.map(open -> writeRows(open, table, rows, fillDefaults))
            .orElseGet(() -> RowChecksum.computeChecksum(table, rows, _ -> {}));
    SessionState session = context.getSession();
    recordRows(session, context.getLoadLabel(table), table, addSource.apply(checksum));
    record.setRowCount(load.isPresent() ? checksum.rowCount() : 0);
    return record.getRowCount();
  }

  /** If this throws, the rollback of the transaction aborts the load. */
  private RowChecksum writeRows(
      OpenLoad load, Table table, BatchReader rows, UnaryOperator<Consumer<Batch>> fillDefaults) {
    record.setRowCount(0);
    LoadedRows sent = load.getWorkerRows();
    Consumer<Batch> sink = fillDefaults.apply(load::writeRows);
    return sent != null
        ? new RowChecksum(sent.summary().getRowCount(), sent.hashSum())
        : RowChecksum.computeChecksum(
            table,
            rows,
            batch -> {
              sink.accept(batch);
              record.setRowCount(record.getRowCount() + batch.rowCount());
            });
  }

  /** Finishes the open load, so that the statement itself reports a failure to store its rows. */
  Result finishLoad(String tag) {
    context.getSession().transaction().finishOpenLoad();
    return Result.ofTag(tag);
  }
}
