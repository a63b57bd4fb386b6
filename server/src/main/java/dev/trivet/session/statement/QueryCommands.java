package dev.trivet.session.statement;

import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.ResultTarget;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.reuse.CachedQuery;
import dev.trivet.reuse.QueryEnvironment;
import dev.trivet.reuse.ResultRows;
import dev.trivet.session.Services;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.session.setting.RoleLimits;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.binder.BoundQuery;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The steps that the handlers of statements with a query share. */
record QueryCommands(StatementContext context, QueryRecord record) {
  static List<ResultColumn> getColumns(BoundQuery query) {
    return IntStream.range(0, query.names().size())
        .mapToObj(
            i ->
                ResultColumn.of(
                    query.names().get(i),
                    query.resultColumns().get(i).type(),
                    query.declaredTypes().get(i),
                    query.vectorColumns().contains(query.resultColumns().get(i))))
        .toList();
  }

  static List<ResultColumn> describeQuery(Query query, StatementContext context) {
    return getColumns(context.createBinder().forDescription().bindQuery(query));
  }

  RowCursor openCursor(Query query) {
    record.publish();
    BoundQuery bound = context.bindCurrentQuery(query);
    ResultRows rows =
        findCachedQuery(bound)
            .map(cached -> runCachedQuery(bound, cached))
            .orElseGet(() -> ResultRows.of(runQuery(bound, null)));
    return new RowCursor(getColumns(bound), rows.reader(), rows.readerBytes());
  }

  /** Returns empty if {@code query} bypasses the result cache. */
  Optional<CachedQuery> findCachedQuery(BoundQuery query) {
    SessionState session = context.getSession();
    if (!session.settings().isOn(SettingDefinitions.RESULT_CACHE) || context.hasUnversionedRead()) {
      return Optional.empty();
    }
    return CachedQuery.create(
        new QueryEnvironment(
            session.getServices().resultCache(),
            createRequest(query, null),
            session.transaction().getTransaction().getCommittedState(),
            request -> runRequest(context, request),
            context::bindMaterializedQuery));
  }

  private ResultRows runCachedQuery(BoundQuery query, CachedQuery cached) {
    recordReads(query);
    ResultRows rows = cached.runQuery(() -> runWithGuardedRetry(query, null));
    record.setRowCount(rows.rowCount());
    record.setReuse(cached.getReuse());
    return rows;
  }

  private void recordReads(BoundQuery query) {
    context
        .getSession()
        .transaction()
        .getTransaction()
        .recordReads(query.relationIds(), context.getSnapshot());
  }

  /** Runs a query to its end. No error of the query can follow the result's first row. */
  QueryResult runQuery(BoundQuery query, @Nullable ResultTarget target) {
    record.publish();
    recordReads(query);
    QueryResult result = runWithGuardedRetry(query, target);
    record.setRowCount(result.getRowCount());
    return result;
  }

  /**
   * Runs a query that serves the statement or its commit, and that {@code system.queries} omits.
   */
  static QueryResult runInternalQuery(
      StatementContext context, BoundQuery query, @Nullable ResultTarget target) {
    return runRequest(context, createRequest(context, query, target, new QueryProgress()));
  }

  static QueryResult runRequest(StatementContext context, QueryRequest request) {
    Services services = context.getSession().getServices();
    MovedReplicaRetry retry =
        new MovedReplicaRetry(services.queryRunner(), services.transactions());
    if (request.query().recursiveTables().isEmpty()) {
      return retry.runQuery(request);
    }
    try (MemoryReservation memory =
        context.getSession().memory().reserveBytes(0, "the rows of recursive queries")) {
      return new RecursiveEvaluator(request, retry::runQuery, memory).runQuery();
    }
  }

  /** After an error that a value caused, runs the plan that evaluates no unneeded row, if any. */
  private QueryResult runWithGuardedRetry(BoundQuery query, @Nullable ResultTarget target) {
    try {
      return runRequest(context, createRequest(query, target));
    } catch (TrivetException error) {
      if (query.guardedQuery() == null) {
        throw error;
      }
      return query
          .guardedQuery()
          .runAfterError(error, guarded -> runRequest(context, createRequest(guarded, target)));
    }
  }

  private QueryRequest createRequest(BoundQuery query, @Nullable ResultTarget target) {
    return createRequest(context, query, target, record.getProgress());
  }

  static QueryRequest createRequest(
      StatementContext context,
      BoundQuery query,
      @Nullable ResultTarget target,
      QueryProgress progress) {
    if (query.isConfidential()) {
      progress.markConfidential();
    }
    Settings settings = context.getSession().settings();
    return new QueryRequest(
        query,
        context.getQuerySnapshot(),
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
                    .toUpperCase(Locale.ROOT)),
            settings.getPlannerSettings().getRuntimeChoices(),
            RoleLimits.createLimits(context.getSession().login().userId(), settings)),
        progress,
        target);
  }
}
