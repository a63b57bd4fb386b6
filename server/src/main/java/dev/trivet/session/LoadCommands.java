package dev.trivet.session;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.BatchReader;
import dev.trivet.coordinator.transaction.LabeledLoads;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordConverter;
import dev.trivet.expression.TextFormat;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundInsert;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.storage.TableLayout;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The statements that add rows to a table. Each is one load, except that consecutive INSERTs of
 * literals in a transaction share an {@link OpenLoad}.
 */
record LoadCommands(StatementContext context, QueryRecord record) {
  /** A finished load keeps each column's statistics, domain and section sizes until the commit. */
  private static final long STAGED_BYTES_PER_COLUMN = 4 << 10;

  /** Begins a load, unless the session's load label is already committed. */
  static Optional<Load> beginLoad(StatementContext context, Transaction transaction, Table table) {
    String label = context.getSession().settings().getLoadLabel();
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

  Result insert(Statement.Insert insert, String sql) {
    Transaction transaction = context.beginWrite("INSERT");
    BoundInsert bound = context.createBinder().bindInsert(insert);
    // Uncommitted rows have no version that would distinguish those of two transactions.
    boolean hasSource =
        !context.getSession().settings().getLoadLabel().isEmpty()
            && !context.hasUnversionedRead()
            && transaction.readsOnlyCommittedRows(
                bound.query().relationNames(), context.getSnapshot());
    UnaryOperator<RowChecksum> addSource =
        checksum ->
            hasSource
                ? checksum.withSourceHash(SourceHash.computeHash(sql, bound.query(), context))
                : checksum;
    String tag = "INSERT 0 " + loadQuery(transaction, bound.table(), bound.query(), addSource);
    return hasOnlyLiterals(insert) ? Result.ofTag(tag) : finishLoad(tag);
  }

  Result createTableAs(Statement.CreateTableAs create) {
    Transaction transaction = context.beginWrite("CREATE TABLE AS");
    if (new SchemaCommands(context).skipsExisting(create.table(), create.ifNotExists())) {
      return Result.ofTag("CREATE TABLE AS");
    }
    BoundQuery query = context.createBinder().bindStoredQuery(create);
    TableDefinition definition = TableDefinitions.define(create, query);
    Table table = transaction.createTable(definition.name(), definition.layout());
    return finishLoad("SELECT " + loadQuery(transaction, table, query, UnaryOperator.identity()));
  }

  Result copyFrom(Statement.CopyFrom copy) {
    Transaction transaction = context.beginWrite("COPY FROM");
    Table table = context.createBinder().resolveTable(copy.table());
    CopyFormat format = CopyFormat.parse(copy.options());
    List<String> fieldNames =
        copy.columnNames().isEmpty() ? table.getColumnNames() : copy.columnNames();
    int[] fieldIndexes = findFieldIndexes(table, fieldNames);
    record.publish();
    Optional<OpenLoad> load = openLoad(transaction, table);
    InputStream input =
        context.getSession().client().beginCopyIn(fieldNames.size(), format.binary());
    ZoneId zone = context.getSession().settings().getZone();
    RecordConverter rows =
        new RecordConverter(
            format.openReader(input),
            table.layout().columns(),
            fieldIndexes,
            fieldNames.size(),
            type -> format.createParser(new TextFormat(type, zone)));
    return finishLoad("COPY " + loadRows(load, table, rows, UnaryOperator.identity()));
  }

  /** Adds written or skipped rows to the checksum that the commit stores or verifies. */
  static void recordRows(SessionState session, String label, Table table, RowChecksum checksum) {
    if (!label.isEmpty()) {
      LabeledLoads loads = session.transaction().getTransaction().getLabeledLoads();
      session.labelGuard().checkRepetition(loads.addRows(label, table, checksum), false);
    }
  }

  /** Returns whether the rows of {@code insert} cannot depend on any table. */
  static boolean hasOnlyLiterals(Statement.Insert insert) {
    return insert.query().body() instanceof QueryBody.ValueRows values
        && insert.query().equals(Query.of(values))
        && values.rows().stream().flatMap(List::stream).allMatch(LoadCommands::isLiteral);
  }

  private static boolean isLiteral(SqlExpression expression) {
    return switch (expression) {
      case SqlExpression.Literal _, SqlExpression.Parameter _, SqlExpression.DefaultValue _ -> true;
      case SqlExpression.TypeCast cast -> isLiteral(cast.operand());
      case SqlExpression.Operation operation ->
          operation.operands().stream().allMatch(LoadCommands::isLiteral);
      default -> false;
    };
  }

  /** Returns nothing if the session's load label is already committed. */
  private Optional<OpenLoad> openLoad(Transaction transaction, Table table) {
    SessionState session = context.getSession();
    String label = session.settings().getLoadLabel();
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

  private long loadQuery(
      Transaction transaction,
      Table table,
      BoundQuery query,
      UnaryOperator<RowChecksum> addSource) {
    Optional<OpenLoad> load = openLoad(transaction, table);
    try (BatchReader rows = new QueryCommands(context, record).runQuery(query, load.orElse(null))) {
      return loadRows(load, table, rows, addSource);
    }
  }

  /** Returns the count of rows written. Without a {@code load}, they must repeat an earlier one. */
  private long loadRows(
      Optional<OpenLoad> load,
      Table table,
      BatchReader rows,
      UnaryOperator<RowChecksum> addSource) {
    RowChecksum checksum =
        load.map(open -> writeRows(open, table, rows))
            .orElseGet(() -> RowChecksum.computeChecksum(table, rows, _ -> {}));
    SessionState session = context.getSession();
    recordRows(session, session.settings().getLoadLabel(), table, addSource.apply(checksum));
    record.setRowCount(load.isPresent() ? checksum.rowCount() : 0);
    return record.getRowCount();
  }

  /** If this throws, the rollback of the transaction aborts the load. */
  private RowChecksum writeRows(OpenLoad load, Table table, BatchReader rows) {
    record.setRowCount(0);
    LoadedRows sent = load.getWorkerRows();
    return sent != null
        ? new RowChecksum(sent.summary().getRowCount(), sent.hashSum())
        : RowChecksum.computeChecksum(
            table,
            rows,
            batch -> {
              load.writeRows(batch);
              record.setRowCount(record.getRowCount() + batch.rowCount());
            });
  }

  /** Finishes the open load, so that the statement itself reports a failure to store its rows. */
  private Result finishLoad(String tag) {
    context.getSession().transaction().finishOpenLoad();
    return Result.ofTag(tag);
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
}
