package dev.trivet.session;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.QueryRunner;
import dev.trivet.coordinator.query.ResultLoad;
import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordWriter;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.TextFormat;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statements that run a query and return its rows or its plan. */
record QueryCommands(StatementContext context, QueryRecord record) {
  static List<ResultColumn> getColumns(BoundQuery query) {
    return IntStream.range(0, query.names().size())
        .mapToObj(
            i ->
                ResultColumn.of(
                    query.names().get(i),
                    query.resultColumns().get(i).type(),
                    query.declaredTypes().get(i)))
        .toList();
  }

  static List<ResultColumn> getExplainColumns(Statement.Explain explain) {
    return List.of(
        new ResultColumn(
            "QUERY PLAN", DataType.TEXT, explain.json() ? PgType.JSON : PgType.TEXT, -1));
  }

  Result select(Query query) {
    context.getAssignments().allowInSelectList(query);
    RowCursor rows = openCursor(query);
    try {
      if (record.getRowCount() > 0) {
        context.getAssignments().applyAssignments(context.getSession(), record.getRowCount());
      }
    } catch (RuntimeException error) {
      rows.close();
      throw error;
    }
    return new Result(Result.SELECT, rows);
  }

  RowCursor openCursor(Query query) {
    record.publish();
    BoundQuery bound = context.createBinder().bindQuery(query);
    QueryResult result = runQuery(bound, null);
    result.releasePlan();
    return new RowCursor(getColumns(bound), result, result.getReaderBytes());
  }

  /** Runs a query to its end. No error of the query can follow the result's first row. */
  QueryResult runQuery(BoundQuery query, @Nullable ResultLoad load) {
    record.publish();
    context
        .getSession()
        .transaction()
        .getTransaction()
        .recordReads(query.relationNames(), context.getSnapshot());
    QueryResult result = runWithGuardedRetry(query, load);
    record.setRowCount(result.getRowCount());
    return result;
  }

  /**
   * Runs a query that serves the statement or its commit, and that {@code system.queries} omits.
   */
  static QueryResult runInternalQuery(
      StatementContext context, BoundQuery query, @Nullable ResultLoad load) {
    return runRequest(context, createRequest(context, query, load, new QueryProgress()));
  }

  static QueryResult runRequest(StatementContext context, QueryRequest request) {
    Services services = context.getSession().getServices();
    return new MovedReplicaRetry(services.queryRunner(), services.transactions()).runQuery(request);
  }

  Result explain(Statement.Explain explain) {
    if (explain.statement() instanceof Statement.ChangeRows change && !explain.analyze()) {
      RowChangeCommands.Target target =
          RowChangeCommands.Target.create(
              context, context.createBinder().resolveTable(change.table()));
      BoundQuery rows = target.context().createBinder().bindRowChange(target.table(), change);
      return formatPlan(
          explain,
          getRunner().explain(createRequest(target.context(), rows, null, record.getProgress())),
          null);
    }
    BoundQuery query = bindExplained(explain);
    if (!explain.analyze()) {
      return formatPlan(explain, getRunner().explain(createRequest(query, null)), null);
    }
    try (QueryResult result = runQuery(query, null)) {
      return formatPlan(explain, result.getPlan(), result.getStatistics());
    }
  }

  Result copyTo(Statement.CopyTo copy) {
    CopyFormat format = CopyFormat.parse(copy.options());
    Client client = context.getSession().client();
    ZoneId zone = context.getSession().settings().getZone();
    try (RowCursor rows = openCursor(copy.query());
        MemoryReservation _ =
            context.getSession().memory().reserveBytes(rows.getBufferBytes(), "a result")) {
      List<ResultColumn> columns = rows.getColumns();
      client.beginCopyOut(columns.size(), format.binary());
      RecordWriter writer =
          format.openWriter(
              columns.stream().map(ResultColumn::name).toList(),
              columns.stream().map(column -> new TextFormat(column.type(), zone)).toList(),
              client::sendCopyData);
      long rowCount =
          rows.transferRows(
              Long.MAX_VALUE, context.getSession().accessLease().guardSender(writer::writeRows));
      writer.finish();
      client.endCopyOut();
      return Result.ofTag("COPY " + rowCount);
    }
  }

  /** After an error that a value caused, runs the plan that evaluates no unneeded row, if any. */
  private QueryResult runWithGuardedRetry(BoundQuery query, @Nullable ResultLoad load) {
    try {
      return runRequest(context, createRequest(query, load));
    } catch (TrivetException error) {
      if (query.guardedQuery() == null) {
        throw error;
      }
      return query
          .guardedQuery()
          .runAfterError(error, guarded -> runRequest(context, createRequest(guarded, load)));
    }
  }

  private BoundQuery bindExplained(Statement.Explain explain) {
    Binder binder = context.createBinder();
    return switch (explain.statement()) {
      case Statement.Select select -> binder.bindQuery(select.query());
      case Statement.Insert insert when !explain.analyze() -> binder.bindInsert(insert).query();
      case Statement.CreateTableAs create when !explain.analyze() -> binder.bindStoredQuery(create);
      default ->
          throw new TrivetException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "EXPLAIN ANALYZE of a statement that writes is not supported");
    };
  }

  private static Result formatPlan(
      Statement.Explain explain, OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    List<String> lines =
        explain.json()
            ? List.of(Explain.toJson(plan, statistics))
            : Explain.toText(plan, statistics);
    return Result.ofStrings(
        "EXPLAIN", getExplainColumns(explain), lines.stream().map(List::of).toList());
  }

  private QueryRunner getRunner() {
    return context.getSession().getServices().queryRunner();
  }

  private QueryRequest createRequest(BoundQuery query, @Nullable ResultLoad load) {
    return createRequest(context, query, load, record.getProgress());
  }

  static QueryRequest createRequest(
      StatementContext context,
      BoundQuery query,
      @Nullable ResultLoad load,
      QueryProgress progress) {
    Settings settings = context.getSession().settings();
    return new QueryRequest(
        query,
        context.getSnapshot(),
        settings.getPlannerSettings(),
        new ExecutionOptions(
            Integer.parseInt(settings.getValue(SettingDefinitions.BATCH_ROW_COUNT)),
            Long.parseLong(settings.getValue(SettingDefinitions.QUERY_MEMORY_BYTES)),
            settings.isOn(SettingDefinitions.BUFFER_CACHE),
            settings.getValue(SettingDefinitions.SCHEDULING).equals("fair"),
            Integer.parseInt(settings.getValue(SettingDefinitions.MIN_DIRECT_BLOCK_BYTES)),
            ExecutionOptions.Compression.valueOf(
                settings
                    .getValue(SettingDefinitions.EXCHANGE_COMPRESSION)
                    .toUpperCase(Locale.ROOT))),
        progress,
        load);
  }
}
