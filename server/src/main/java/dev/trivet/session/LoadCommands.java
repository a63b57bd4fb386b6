package dev.trivet.session;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.BatchReader;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordConverter;
import dev.trivet.expression.TextFormat;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundInsert;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.storage.LoadWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The statements that stream rows through this coordinator into a table. Each is one load. */
record LoadCommands(StatementContext context, QueryRecord record) {
  private static final int WRITE_BUFFER_BYTES = 16 << 20;

  /** Begins a load, unless the session's load label is already committed. */
  static Optional<Load> beginLoad(StatementContext context, Transaction transaction, Table table) {
    String label = context.getSession().settings().getLoadLabel();
    context.getSession().labelGuard().recordLabel(label);
    if (!label.isEmpty() && transaction.skipLoadIfCommitted(label, context.getSnapshot())) {
      context
          .getSession()
          .client()
          .sendNotice("load label \"" + label + "\" is already committed, skipping");
      return Optional.empty();
    }
    return Optional.of(transaction.beginLoad(table.id(), label.isEmpty() ? null : label));
  }

  Result insert(Statement.Insert insert) {
    Transaction transaction = context.beginWrite("INSERT");
    BoundInsert bound = context.createBinder().bindInsert(insert);
    return Result.ofTag("INSERT 0 " + loadQuery(transaction, bound.table(), bound.query()));
  }

  Result createTableAs(Statement.CreateTableAs create) {
    Transaction transaction = context.beginWrite("CREATE TABLE AS");
    if (new SchemaCommands(context).skipsExisting(create.table(), create.ifNotExists())) {
      return Result.ofTag("CREATE TABLE AS");
    }
    BoundQuery query = context.createBinder().bindQuery(create.query());
    TableDefinition definition = TableDefinitions.define(create, query);
    Table table = transaction.createTable(definition.name(), definition.layout());
    return Result.ofTag("SELECT " + loadQuery(transaction, table, query));
  }

  Result copyFrom(Statement.CopyFrom copy) {
    Transaction transaction = context.beginWrite("COPY FROM");
    Table table = context.createBinder().resolveTable(copy.table());
    CopyFormat format = CopyFormat.parse(copy.options());
    List<String> fieldNames =
        copy.columnNames().isEmpty() ? table.getColumnNames() : copy.columnNames();
    int[] fieldIndexes = findFieldIndexes(table, fieldNames);
    record.publish();
    Optional<Load> load = beginLoad(context, transaction, table);
    InputStream input =
        context.getSession().client().beginCopyIn(fieldNames.size(), format.binary());
    if (load.isEmpty() && !hasStaleLabel(context)) {
      discardInput(input);
      return Result.ofTag("COPY 0");
    }
    ZoneId zone = context.getSession().settings().getZone();
    RecordConverter rows =
        new RecordConverter(
            format.openReader(input),
            table.layout().columns(),
            fieldIndexes,
            fieldNames.size(),
            type -> format.createParser(new TextFormat(type, zone)));
    return Result.ofTag("COPY " + loadRows(load, table, rows));
  }

  /** Returns whether the load label remains from an earlier transaction that committed it. */
  static boolean hasStaleLabel(StatementContext context) {
    SessionState session = context.getSession();
    return session.labelGuard().isStale(session.settings().getLoadLabel());
  }

  private long loadQuery(Transaction transaction, Table table, BoundQuery query) {
    Optional<Load> load = beginLoad(context, transaction, table);
    if (load.isEmpty() && !hasStaleLabel(context)) {
      return 0;
    }
    try (BatchReader rows = new QueryCommands(context, record).runQuery(query)) {
      return loadRows(load, table, rows);
    }
  }

  /** Returns the count of rows written. Without a {@code load}, they must repeat an earlier one. */
  private long loadRows(Optional<Load> load, Table table, BatchReader rows) {
    if (load.isPresent()) {
      return writeRows(load.get(), table, rows);
    }
    context.getSession().labelGuard().requireRepetition(LoadChecksum.compute(table, rows, _ -> {}));
    return 0;
  }

  /** If this throws, the rollback of the transaction aborts the load. */
  private long writeRows(Load load, Table table, BatchReader rows) {
    SessionState session = context.getSession();
    LoadWriter writer =
        new LoadWriter(session.getServices().transport(), load.getTarget(), WRITE_BUFFER_BYTES);
    record.setRowCount(0);
    LoadChecksum checksum =
        LoadChecksum.compute(
            table,
            rows,
            batch -> {
              writer.accept(batch);
              record.setRowCount(record.getRowCount() + batch.rowCount());
            });
    writer.finish();
    load.finish(writer.getSummary());
    if (!session.settings().getLoadLabel().isEmpty()) {
      session.labelGuard().recordLoad(checksum);
    }
    return checksum.rowCount();
  }

  private static int[] findFieldIndexes(Table table, List<String> fieldNames) {
    List<Integer> columnIndexes = TableDefinitions.findColumnIndexes(table, fieldNames);
    int[] fieldIndexes = new int[table.getColumnNames().size()];
    Arrays.fill(fieldIndexes, RecordConverter.ABSENT);
    for (int field = 0; field < columnIndexes.size(); field++) {
      fieldIndexes[columnIndexes.get(field)] = field;
    }
    return fieldIndexes;
  }

  private static void discardInput(InputStream input) {
    try {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
