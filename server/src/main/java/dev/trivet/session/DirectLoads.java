package dev.trivet.session;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Serialization;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.storage.LoadWriter;
import dev.trivet.storage.TableStatistics;
import dev.trivet.storage.WriteSummary;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The procedures with which {@code trivet load} writes straight to the workers, inside a
 * transaction block. {@code trivet.begin_load(table)} returns a {@link LoadTicket}, or no row if
 * the load label is already committed. {@code trivet.finish_load(summary)} takes the writers'
 * {@link WriteSummary}. Both records travel as Base64.
 */
final class DirectLoads {
  private static final String BEGIN_LOAD = "trivet.begin_load";
  private static final String FINISH_LOAD = "trivet.finish_load";
  private static final List<ResultColumn> TICKET_COLUMNS =
      List.of(ResultColumn.of("ticket", DataType.TEXT));

  private record DirectLoad(Transaction transaction, Load load) {}

  private @Nullable DirectLoad open;

  static @Nullable List<ResultColumn> describeCall(Statement.Call call, StatementContext context) {
    bindArgument(call, context);
    return call.procedure().toString().equals(BEGIN_LOAD) ? TICKET_COLUMNS : null;
  }

  Result callProcedure(Statement.Call call, StatementContext context) {
    Bytes argument = bindArgument(call, context);
    String name = call.procedure().toString();
    if (argument == null) {
      throw new TrivetException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of " + name + " is NULL");
    }
    context.getSession().transaction().requireBlock(name);
    Transaction transaction = context.beginWrite(name);
    return name.equals(BEGIN_LOAD)
        ? beginLoad(argument.toString(), transaction, context)
        : finishLoad(argument.data(), transaction);
  }

  private static @Nullable Bytes bindArgument(Statement.Call call, StatementContext context) {
    String name = call.procedure().toString();
    if (!List.of(BEGIN_LOAD, FINISH_LOAD).contains(name) || call.arguments().size() != 1) {
      throw new TrivetException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure %s with %d arguments does not exist".formatted(name, call.arguments().size()));
    }
    return context
        .createBinder()
        .bindConstant(call.arguments().getFirst(), DataType.TEXT)
        .bytesValue();
  }

  private Result beginLoad(String tableName, Transaction transaction, StatementContext context) {
    Table table = context.createBinder().resolveTable(new QualifiedName(null, tableName, 0));
    Optional<Load> load = LoadCommands.beginLoad(context, transaction, table);
    if (load.isEmpty() && LoadCommands.hasStaleLabel(context)) {
      throw context.getSession().labelGuard().createStaleLabelError();
    }
    open = load.map(begun -> new DirectLoad(transaction, begun)).orElse(null);
    Services services = context.getSession().getServices();
    return Result.ofStrings(
        "CALL",
        TICKET_COLUMNS,
        load.map(begun -> List.of(encodeTicket(begun, services))).stream().toList());
  }

  private Result finishLoad(byte[] encodedSummary, Transaction transaction) {
    if (open == null || !open.transaction().equals(transaction)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          FINISH_LOAD + " must follow " + BEGIN_LOAD + " in the same transaction");
    }
    Load load = open.load();
    open = null;
    load.finish(decodeSummary(encodedSummary));
    return Result.ofTag("CALL");
  }

  private static WriteSummary decodeSummary(byte[] encoded) {
    try {
      WriteSummary summary =
          Serialization.fromBytes(Base64.getDecoder().decode(encoded), WriteSummary.class);
      checkStatistics(summary.statistics());
      return summary;
    } catch (IllegalArgumentException error) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "the load summary is not Base64", error);
    }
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

  private static String encodeTicket(Load load, Services services) {
    LoadTicket ticket =
        new LoadTicket(
            load.getTarget(),
            services.membership().getWorkers().stream().map(WorkerStatus::address).toList(),
            services.transport().issueToken(LoadWriter.getTokenScope(load.getTarget().loadId())));
    return Base64.getEncoder().encodeToString(Serialization.toBytes(ticket));
  }
}
