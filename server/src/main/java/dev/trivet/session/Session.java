package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.ParsedStatement;
import dev.trivet.sql.parser.SqlParser;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One client's session, with an operation for each message of the simple and extended protocols.
 * After any of them throws, the caller calls {@link #abortTransaction}.
 */
public final class Session implements AutoCloseable {
  private final SessionState state;
  private final int secretKey;
  private final Cancellation cancellation;
  private volatile boolean beganWithAccess;
  private final StatementExecutor executor;

  Session(SessionState state, int secretKey) {
    this.state = state;
    this.secretKey = secretKey;
    cancellation = new Cancellation(state.manager().getTimer());
    executor = new StatementExecutor(state);
  }

  public int getProcessId() {
    return state.processId();
  }

  public int getSecretKey() {
    return secretKey;
  }

  public TransactionStatus getTransactionStatus() {
    return state.transaction().getStatus();
  }

  /** Returns how long to wait for the client's next message. Zero means no limit. */
  public Duration getIdleTimeout() {
    return state.transaction().isOpen()
        ? state.settings().getIdleTransactionTimeout()
        : Duration.ZERO;
  }

  public SessionMemory getMemory() {
    return state.memory();
  }

  public ZoneId getZone() {
    return state.settings().getZone();
  }

  /** Returns the settings whose values the protocol keeps the client informed of. */
  public Map<String, String> getReportedSettings() {
    return state.settings().getValues(Setting::reported);
  }

  /** Runs the statements of a Query message. The last one's reply follows their commit. */
  public void executeScript(String sql) {
    closePreparedStatement("");
    List<ParsedStatement> statements = new ArrayList<>();
    long startNanos = System.nanoTime();
    runPreparation(sql, () -> statements.addAll(parseScript(sql)));
    Duration parseTime = Duration.ofNanos(System.nanoTime() - startNanos);
    if (statements.isEmpty()) {
      state.client().sendEmptyQueryResponse();
    }
    long retainedBytes =
        statements.stream().mapToLong(ParsedStatement::estimateRetainedBytes).sum();
    try (MemoryReservation _ = state.memory().reserveBytes(retainedBytes, "a parsed query")) {
      for (int i = 0; i < statements.size(); i++) {
        ParsedStatement statement = statements.get(i);
        boolean isLast = i == statements.size() - 1;
        runCancellable(i == 0 ? parseTime : Duration.ZERO, () -> executeSimple(statement, isLast));
      }
    }
  }

  /** Parses and describes {@code sql}. A parameter of type UNKNOWN has its type inferred. */
  public void prepare(String name, String sql, List<ParameterType> declaredTypes) {
    runPreparation(
        sql,
        () -> {
          List<ParsedStatement> statements = parseScript(sql);
          if (statements.size() > 1) {
            throw new TrivetException(
                SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
          }
          state
              .objects()
              .addStatement(
                  name,
                  statements.isEmpty()
                      ? new PreparedStatement(null, declaredTypes, null)
                      : executor.prepare(statements.getFirst(), declaredTypes));
        });
  }

  public PreparedStatement getPreparedStatement(String name) {
    return state.objects().getStatement(name);
  }

  public void closePreparedStatement(String name) {
    state.objects().closeStatement(name);
  }

  /** Creates a portal. {@code binaryFormats} gives each column's format from the column count. */
  public void bindPortal(
      String name,
      PreparedStatement statement,
      List<Constant> parameters,
      IntFunction<boolean[]> binaryFormats) {
    List<ResultColumn> columns = executor.getCurrentColumns(statement);
    RowFormat format =
        columns == null
            ? null
            : new RowFormat(columns, binaryFormats.apply(columns.size()), getZone());
    state
        .objects()
        .addPortal(name, new Portal(statement.parsed(), parameters, format, state.memory()));
  }

  /** Returns the format of a portal's rows, or null if it returns none. */
  public @Nullable RowFormat describePortal(String name) {
    return state.objects().getPortal(name).format;
  }

  /** Runs a portal if it has not run yet, and sends up to {@code rowLimit} more of its rows. */
  public void executePortal(String name, long rowLimit) {
    Portal portal = state.objects().getPortal(name);
    runCancellable(() -> advancePortal(portal, rowLimit));
  }

  public void closePortal(String name) {
    state.objects().closePortal(name);
  }

  /** Handles a Sync message: outside a block, commits the statements since the previous one. */
  public void commitImplicitTransaction() {
    discardCancelRequest();
    runCancellable(this::commitUnlessInBlock);
  }

  /** Drops a cancel request that came too late for its statement, or while the session was idle. */
  public void discardCancelRequest() {
    cancellation.discardRequest();
  }

  public void abortTransaction() {
    state.transaction().abort();
  }

  /** Cancels the running statement and every later one. Any thread may call it. */
  public void terminate() {
    cancellation.cancel(Cancellation.Reason.DISCONNECT);
  }

  @Override
  public void close() {
    try {
      state.objects().closePortals();
      state.transaction().rollback();
    } finally {
      state.memory().close();
      state.manager().removeSession(state.processId());
    }
  }

  boolean isBusy() {
    return state.transaction().isOpen();
  }

  void cancelStatement() {
    cancellation.cancel(Cancellation.Reason.USER_REQUEST);
  }

  /**
   * Cancels a statement that began before a revocation. A later one is refused at once unless it
   * ends the transaction, and canceling a COMMIT could leave its outcome unknown.
   */
  void cancelIfRevoked() {
    if (beganWithAccess && !hasAccess()) {
      cancellation.cancel(Cancellation.Reason.REVOCATION);
    }
  }

  private boolean hasAccess() {
    return state.login().findRevocation(state.getServices().catalog().getLocalState()).isEmpty();
  }

  private void runCancellable(Runnable action) {
    runCancellable(Duration.ZERO, action);
  }

  private void runCancellable(Duration usedTime, Runnable action) {
    beganWithAccess = hasAccess();
    try {
      cancellation.runStatement(state.settings().getStatementTimeout(), usedTime, action);
    } catch (TrivetException error) {
      if (error.getSqlState() == SqlState.QUERY_CANCELED) {
        // A revocation cancels the statement, and its error names the cause.
        state.checkLocalAccess();
      }
      throw error;
    }
  }

  /** Runs the parsing or description of {@code sql}, and logs a failure as that of a query. */
  private void runPreparation(String sql, Runnable action) {
    QueryRecord record = new QueryRecord(state, sql, () -> {});
    try {
      runCancellable(action);
    } catch (RuntimeException | StackOverflowError failure) {
      record.finish(TrivetException.from(failure));
      throw failure;
    }
  }

  private List<ParsedStatement> parseScript(String sql) {
    try (MemoryReservation memory = state.memory().reserveBytes(0, "parsing")) {
      return SqlParser.parse(sql, memory::resize);
    }
  }

  private void executeSimple(ParsedStatement statement, boolean isLast) {
    Result result = executeLogged(statement, List.of());
    long rowCount = 0;
    try (RowCursor rows = result.rows();
        MemoryReservation _ =
            state.memory().reserveBytes(rows == null ? 0 : rows.getBufferBytes(), "a result")) {
      if (rows != null) {
        boolean[] binary =
            statement.statement() instanceof Statement.Fetch fetch
                ? executor.getCursorFormat(fetch.name()).binary()
                : new boolean[rows.getColumns().size()];
        RowFormat format = new RowFormat(rows.getColumns(), binary, getZone());
        state.client().sendRowDescription(format);
        rowCount = sendRows(rows, format, Long.MAX_VALUE);
      }
    }
    if (isLast) {
      commitUnlessInBlock();
      // A cancel request that came too late must not turn the acknowledgment into an error.
      cancellation.endRun();
    }
    state.client().sendCommandComplete(result.getCompletionTag(rowCount));
  }

  private void advancePortal(Portal portal, long rowLimit) {
    ParsedStatement statement = portal.statement;
    if (statement == null) {
      state.client().sendEmptyQueryResponse();
      return;
    }
    executor.checkTransactionStatus(statement.statement());
    Result result = portal.getResult();
    if (result == null) {
      result = executeLogged(statement, portal.parameters);
      portal.setResult(result);
    }
    RowCursor rows = result.rows();
    if (rows == null) {
      cancellation.endRun();
      state.client().sendCommandComplete(result.tag());
      return;
    }
    long rowCount = sendRows(rows, matchFormat(portal.format, rows.getColumns()), rowLimit);
    if (rowCount == rowLimit) {
      state.client().sendPortalSuspended();
    } else {
      state.client().sendCommandComplete(result.getCompletionTag(rowCount));
    }
  }

  private Result executeLogged(ParsedStatement statement, List<Constant> parameters) {
    QueryRecord record = new QueryRecord(state, statement.text(), cancellation.getCanceller());
    try {
      Result result = executor.execute(statement, parameters, record);
      record.finish(null);
      return result;
    } catch (RuntimeException | StackOverflowError failure) {
      record.finish(cancellation.explainFailure(failure));
      throw failure;
    }
  }

  private long sendRows(RowCursor rows, RowFormat format, long rowLimit) {
    return rows.transferRows(rowLimit, batch -> state.client().sendRows(format, batch));
  }

  private void commitUnlessInBlock() {
    if (getTransactionStatus() == TransactionStatus.IDLE) {
      state.transaction().commit();
    }
  }

  /** Checks that the rows have the types that the client was told, which DDL may have changed. */
  private RowFormat matchFormat(@Nullable RowFormat described, List<ResultColumn> actual) {
    if (described == null || !getPgTypes(described.columns()).equals(getPgTypes(actual))) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
    return new RowFormat(actual, described.binary(), getZone());
  }

  private static List<PgType> getPgTypes(List<ResultColumn> columns) {
    return columns.stream().map(ResultColumn::pgType).toList();
  }
}
