package dev.trivet.session.statement;

import dev.trivet.catalog.LabeledRows;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.coordinator.transaction.LabeledLoads;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.session.OpenLoad;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.storage.table.TableLayout;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The steps that the handlers of statements which add rows to a table share. */
record LoadCommands(StatementContext context, QueryRecord record) {
  /** A finished load keeps each column's statistics, domain and section sizes until the commit. */
  private static final long STAGED_BYTES_PER_COLUMN = 4 << 10;

  /** Begins a load, unless the session's load label is already committed. */
  static Optional<Load> beginLoad(StatementContext context, Transaction transaction, Table table) {
    String label = context.getLoadLabel(table);
    if (!label.isEmpty()) {
      context.getSession().labelGuard().beginLoad(label, table.getKey());
    }
    if (!label.isEmpty() && transaction.skipLoadIfCommitted(label, table, context.getSnapshot())) {
      context.getSession().labelGuard().reportSkippedLoad(label);
      return Optional.empty();
    }
    reserveStagedBytes(context, table.layout());
    return Optional.of(transaction.beginLoad(table.id(), label.isEmpty() ? null : label));
  }

  /** A label promises that a repeated load adds no rows, which {@code feature} cannot verify. */
  static void refuseLoadLabel(StatementContext context, Table table, String feature) {
    if (!context.getLoadLabel(table).isEmpty()) {
      throw SqlException.unsupported(feature + " while trivet.load_label is set", 0);
    }
  }

  static void reserveStagedBytes(StatementContext context, TableLayout layout) {
    context
        .getSession()
        .transaction()
        .addStagedBytes(STAGED_BYTES_PER_COLUMN * layout.columns().size());
  }

  /** Returns nothing if a load of {@code table} has no label. */
  static Optional<MultisetHash.Scheme> findHashScheme(StatementContext context, Table table) {
    return Optional.of(context.getLoadLabel(table))
        .filter(label -> !label.isEmpty())
        .map(label -> RowChecksum.selectScheme(context.getSnapshot().getState(), label, table));
  }

  /** Adds written or skipped rows to the checksum that the commit stores or verifies. */
  static void recordRows(SessionState session, String label, Table table, RowChecksum checksum) {
    if (!label.isEmpty()) {
      LabeledLoads loads = session.transaction().getTransaction().getLabeledLoads();
      LabeledRows total =
          loads.addRows(label, table, checksum.withUserId(session.login().userId()));
      session.labelGuard().checkRepetition(total, false);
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
                        .map(
                            load ->
                                new OpenLoad(
                                    session,
                                    label,
                                    load,
                                    context.getAccess().isSessionObject(table))));
    open.ifPresent(session.transaction()::setOpenLoad);
    return open;
  }

  long loadQuery(
      Transaction transaction,
      Table table,
      BoundQuery query,
      UnaryOperator<RowChecksum> addSource) {
    return loadQuery(transaction, table, query, Set.of(), addSource);
  }

  /** {@code query} returns the defaults of the columns {@code absentIndexes}. */
  long loadQuery(
      Transaction transaction,
      Table table,
      BoundQuery query,
      Set<Integer> absentIndexes,
      UnaryOperator<RowChecksum> addSource) {
    Optional<OpenLoad> load = openLoad(transaction, table);
    Optional<MultisetHash.Scheme> scheme =
        findHashScheme(context, table).map(found -> adaptToQuery(found, absentIndexes));
    load.ifPresent(open -> open.setHashScheme(scheme.orElse(null)));
    try (BatchReader rows = new QueryCommands(context, record).runQuery(query, load.orElse(null))) {
      return loadRows(load, table, rows, scheme, UnaryOperator.identity(), addSource);
    }
  }

  /**
   * Returns the count of rows written. Without a {@code load}, they must repeat an earlier one. If
   * this throws, the rollback of the transaction aborts the load.
   */
  long loadRows(
      Optional<OpenLoad> load,
      Table table,
      BatchReader rows,
      Optional<MultisetHash.Scheme> scheme,
      UnaryOperator<Consumer<Batch>> fillDefaults,
      UnaryOperator<RowChecksum> addSource) {
    record.setRowCount(0);
    LoadedRows sent = load.map(OpenLoad::getWorkerRows).orElse(null);
    Optional<MultisetHash> hash =
        scheme.map(present -> new MultisetHash(table.layout().getTypes(), present));
    long rowCount =
        sent == null ? readRows(rows, fillDefaults, hash, load) : sent.summary().getRowCount();
    if (hash.isPresent()) {
      RowChecksum checksum =
          RowChecksum.create(
              rowCount,
              sent == null ? hash.get().getSums() : sent.sums(),
              scheme.orElseThrow().isLegacy());
      recordRows(
          context.getSession(), context.getLoadLabel(table), table, addSource.apply(checksum));
    }
    record.setRowCount(load.isPresent() ? rowCount : 0);
    return record.getRowCount();
  }

  /** The legacy hash of a query covers the defaults of the columns that its label had. */
  private static MultisetHash.Scheme adaptToQuery(
      MultisetHash.Scheme scheme, Set<Integer> absentIndexes) {
    return scheme.withAbsentIndexes(
        absentIndexes.stream()
            .filter(index -> !scheme.isLegacy() || scheme.hasFillValue(index))
            .toList());
  }

  private long readRows(
      BatchReader rows,
      UnaryOperator<Consumer<Batch>> fillDefaults,
      Optional<MultisetHash> hash,
      Optional<OpenLoad> load) {
    Consumer<Batch> sink =
        fillDefaults.apply(
            batch -> {
              hash.ifPresent(present -> present.addRows(batch));
              load.ifPresent(open -> open.writeRows(batch));
            });
    long rowCount = 0;
    for (Batch batch; (batch = rows.read()) != null; ) {
      TimeSlice.checkpoint();
      sink.accept(batch);
      rowCount += batch.rowCount();
      record.setRowCount(load.isPresent() ? rowCount : 0);
    }
    return rowCount;
  }

  /** Finishes the open load, so that the statement itself reports a failure to store its rows. */
  Result finishLoad(String tag) {
    context.getSession().transaction().finishOpenLoad();
    return Result.ofTag(tag);
  }
}
