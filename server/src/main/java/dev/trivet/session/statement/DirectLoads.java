package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.copy.DefaultFiller;
import dev.trivet.io.Sizing;
import dev.trivet.io.message.Serialization;
import dev.trivet.plan.Expression;
import dev.trivet.session.LoadDescription;
import dev.trivet.session.LoadTicket;
import dev.trivet.session.Services;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The procedures with which {@code trivet load} writes straight to the workers, inside a
 * transaction block. {@code trivet.begin_load(table)} returns a {@link LoadTicket}, or no row if
 * the load label is already committed. {@code trivet.finish_load(summary)} takes the writers'
 * {@link WriteSummary}. {@code trivet.record_checksum(checksum)} takes the {@link RowChecksum} of a
 * labeled load, also of a skipped one, for which {@code trivet.describe_table(table)} returns a
 * {@link LoadDescription}. {@code trivet.check_load(table)} fails if the load was canceled, and
 * {@code trivet.describe_release(table)} returns the advice for a worker that is full. All records
 * travel as Base64. Before the block, {@code trivet.check_clock(table)} fails if this coordinator
 * would refuse the commit for its clock.
 */
final class DirectLoads {
  private static final String BEGIN_LOAD = "trivet.begin_load";
  private static final String FINISH_LOAD = "trivet.finish_load";
  private static final String RECORD_CHECKSUM = "trivet.record_checksum";
  private static final String CHECK_LOAD = "trivet.check_load";
  private static final String CHECK_CLOCK = "trivet.check_clock";
  private static final String DESCRIBE_TABLE = "trivet.describe_table";
  private static final String DESCRIBE_RELEASE = "trivet.describe_release";
  private static final List<ResultColumn> ADVICE_COLUMNS =
      List.of(ResultColumn.of("advice", DataType.TEXT));
  private static final List<ResultColumn> LAYOUT_COLUMNS =
      List.of(ResultColumn.of("layout", DataType.TEXT));
  private static final List<ResultColumn> TICKET_COLUMNS =
      List.of(ResultColumn.of("ticket", DataType.TEXT));

  /** {@code load} is null if it is skipped or finished. */
  private record DirectLoad(
      Transaction transaction, String label, Table table, @Nullable Load load) {}

  private @Nullable DirectLoad open;

  /** The unfinished load. Either a cancel request or {@link #finishLoad} takes it, never both. */
  private final AtomicReference<@Nullable Load> cancelableLoad = new AtomicReference<>();

  /** The session is idle while its client writes, so it has no statement to cancel. */
  void cancelLoad() {
    Load load = cancelableLoad.getAndSet(null);
    if (load != null) {
      Thread.startVirtualThread(load::abortRows);
    }
  }

  static @Nullable List<ResultColumn> describeCall(Statement.Call call, StatementContext context) {
    bindArgument(call, context);
    return switch (call.procedure().toString()) {
      case BEGIN_LOAD -> TICKET_COLUMNS;
      case DESCRIBE_TABLE -> LAYOUT_COLUMNS;
      case DESCRIBE_RELEASE -> ADVICE_COLUMNS;
      default -> null;
    };
  }

  Result callProcedure(Statement.Call call, StatementContext context, QueryRecord record) {
    Bytes argument = bindArgument(call, context);
    String name = call.procedure().toString();
    if (argument == null) {
      throw new TrivetException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of " + name + " is NULL");
    }
    if (name.equals(CHECK_CLOCK)) {
      context.getSession().getServices().catalog().getClock().checkLocalClock();
      return Result.ofTag("CALL");
    }
    context.getSession().transaction().requireBlock(name);
    Transaction transaction = context.beginWrite(name);
    return switch (name) {
      case BEGIN_LOAD -> beginLoad(resolveTable(argument, context), transaction, context);
      case DESCRIBE_TABLE ->
          Result.ofStrings(
              "CALL",
              LAYOUT_COLUMNS,
              List.of(
                  List.of(encodeRecord(describeInput(resolveTable(argument, context), context)))));
      case RECORD_CHECKSUM -> recordChecksum(argument.data(), transaction, context.getSession());
      case DESCRIBE_RELEASE ->
          Result.ofStrings(
              "CALL",
              ADVICE_COLUMNS,
              List.of(
                  List.of(
                      context
                          .getSession()
                          .getServices()
                          .catalog()
                          .getLocalState()
                          .retention()
                          .describeRelease())));
      case CHECK_LOAD -> checkLoad(transaction);
      default -> finishLoad(argument.data(), transaction, context, record);
    };
  }

  private static LoadDescription describeInput(Table table, StatementContext context) {
    Map<Integer, Expression> defaults = context.createBinder().bindDefaults(table, _ -> true);
    return new LoadDescription(
        DefaultFiller.relaxLayout(table.layout(), defaults.keySet()).columns(),
        defaults,
        LoadCommands.findHashScheme(context, table).orElse(null));
  }

  private static Table resolveTable(Bytes tableName, StatementContext context) {
    return context.resolveTable(
        SqlParser.parseQualifiedName(tableName.toString()), Privilege.INSERT);
  }

  private static @Nullable Bytes bindArgument(Statement.Call call, StatementContext context) {
    String name = call.procedure().toString();
    if (!List.of(
                BEGIN_LOAD,
                FINISH_LOAD,
                RECORD_CHECKSUM,
                CHECK_LOAD,
                CHECK_CLOCK,
                DESCRIBE_TABLE,
                DESCRIBE_RELEASE)
            .contains(name)
        || call.arguments().size() != 1) {
      throw new TrivetException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure %s with %d arguments does not exist".formatted(name, call.arguments().size()));
    }
    return context
        .createBinder()
        .bindConstant(call.arguments().getFirst(), DataType.TEXT)
        .bytesValue();
  }

  private Result beginLoad(Table table, Transaction transaction, StatementContext context) {
    String label = context.getLoadLabel(table);
    context.getSession().labelGuard().checkNotStale(label);
    Optional<Load> load = LoadCommands.beginLoad(context, transaction, table);
    open = new DirectLoad(transaction, label, table, load.orElse(null));
    cancelableLoad.set(open.load());
    Services services = context.getSession().getServices();
    Map<Integer, Expression> defaults = context.createBinder().bindDefaults(table, _ -> true);
    return Result.ofStrings(
        "CALL",
        TICKET_COLUMNS,
        load.map(begun -> List.of(encodeTicket(begun, defaults, services))).stream().toList());
  }

  private Result recordChecksum(byte[] encoded, Transaction transaction, SessionState session) {
    if (open == null || !open.transaction().equals(transaction)) {
      throw createOrderError(RECORD_CHECKSUM);
    }
    RowChecksum checksum = decodeRecord(encoded, RowChecksum.class, "checksum");
    // The loader of an earlier release hashes by column index, not by column id.
    if (!checksum.hasInputHash()
        && open.table().getConstraints().columnIds().hasDroppedColumn()
        && !RowChecksum.selectScheme(transaction.getCommittedState(), open.label(), open.table())
            .isLegacy()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "table \"%s\" has a dropped column, so a labeled load needs the trivet load of this release"
              .formatted(open.table().name()));
    }
    LoadCommands.recordRows(session, open.label(), open.table(), checksum);
    return Result.ofTag("CALL");
  }

  private Result checkLoad(Transaction transaction) {
    if (open == null || open.load() == null || !open.transaction().equals(transaction)) {
      throw createOrderError(CHECK_LOAD);
    }
    if (cancelableLoad.get() == null) {
      throw createCancelError();
    }
    return Result.ofTag("CALL");
  }

  private static TrivetException createCancelError() {
    return new TrivetException(SqlState.QUERY_CANCELED, "canceling load due to user request");
  }

  private Result finishLoad(
      byte[] encodedSummary,
      Transaction transaction,
      StatementContext context,
      QueryRecord record) {
    if (open == null || open.load() == null || !open.transaction().equals(transaction)) {
      throw createOrderError(FINISH_LOAD);
    }
    Load load = open.load();
    if (!cancelableLoad.compareAndSet(load, null)) {
      throw createCancelError();
    }
    record.setTarget(
        context
                .getSnapshot()
                .getState()
                .database()
                .findSchema(open.table().getSchemaId())
                .map(schema -> schema.name() + ".")
                .orElse("")
            + open.table().name());
    record.publish();
    open = new DirectLoad(transaction, open.label(), open.table(), null);
    WriteSummary summary = decodeRecord(encodedSummary, WriteSummary.class, "summary");
    checkStatistics(summary.statistics());
    load.finish(summary);
    if (context.getAccess().isSessionObject(open.table())) {
      context.getSession().getServices().transactions().getTemporaryTableLimit().checkLoad(load);
    }
    record.setRowCount(summary.getRowCount());
    return Result.ofTag("CALL");
  }

  private static TrivetException createOrderError(String procedureName) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        procedureName + " must follow " + BEGIN_LOAD + " in the same transaction");
  }

  private static <T> T decodeRecord(byte[] encoded, Class<T> type, String description) {
    try {
      return Serialization.fromBytes(Base64.getDecoder().decode(encoded), type);
    } catch (IllegalArgumentException error) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "the load " + description + " is not Base64", error);
    }
  }

  private static String encodeRecord(Object value) {
    return Base64.getEncoder().encodeToString(Serialization.toBytes(value));
  }

  /** A malformed sample or sketch in the catalog would fail the table's later loads and plans. */
  private static void checkStatistics(TableStatistics statistics) {
    try {
      TableStatistics _ = statistics.merge(statistics);
    } catch (RuntimeException error) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "the load summary has malformed statistics", error);
    }
  }

  private static String encodeTicket(
      Load load, Map<Integer, Expression> defaults, Services services) {
    LoadTicket ticket =
        new LoadTicket(
            load.getTarget(),
            services.membership().getWorkers().stream().map(WorkerStatus::address).toList(),
            services.transport().issueToken(LoadWriter.getTokenScope(load.getTarget().loadId())),
            defaults,
            services.membership().getUpWorkers().stream()
                .mapToLong(
                    worker ->
                        new Sizing(worker.memoryBytes(), worker.laneCount())
                            .getMaxUndividedLoadBytes())
                .sum());
    return encodeRecord(ticket);
  }
}
