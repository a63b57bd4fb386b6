package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.monitoring.BlockHistory;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.monitoring.SessionActivity;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.session.result.RowFormat;
import dev.trivet.session.setting.Setting;
import dev.trivet.session.setting.SettingChanges;
import dev.trivet.session.statement.StatementExecutor;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.ParsedStatement;
import dev.trivet.sql.parser.SqlParser;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One client's session, with an operation for each message of the simple and extended protocols.
 * After any of them throws, the caller calls {@link #abortTransaction}.
 */
public final class Session implements AutoCloseable {
  /** A statement's reply. {@code tag} is null if its portal is suspended. */
  private record Completion(@Nullable String tag, boolean awaitsCommit) {}

  private final SessionState state;
  private final int secretKey;
  private final Cancellation cancellation;
  private volatile boolean beganWithAccess;
  private final StatementExecutor executor;
  private volatile Consumer<TrivetException> disconnector = _ -> {};

  /** The time that the current statement has spent in its earlier messages. */
  private Duration usedTime = Duration.ZERO;

  private boolean hasExecuted;

  /** Whether a COMMIT has completed in the request that the client still waits for. */
  private boolean hasCommittedInRequest;

  private final UncommittedRecords uncommittedRecords;

  Session(SessionState state, int secretKey) {
    this.state = state;
    this.secretKey = secretKey;
    cancellation = new Cancellation(state.manager().getTimer());
    executor = new StatementExecutor(state);
    uncommittedRecords = new UncommittedRecords(state);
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

  /** Returns whether the transaction has rows of INSERTs that later ones may join. */
  public boolean hasOpenLoad() {
    return state.transaction().findOpenLoad().isPresent();
  }

  /** Starts to seal those rows if a returned host waits for them. Only between messages. */
  public void sealLoadIfAwaited() {
    state.transaction().findOpenLoad().ifPresent(OpenLoad::sealIfAwaited);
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
    runPreparation(sql, () -> statements.addAll(parseScript(sql)));
    if (statements.isEmpty()) {
      commitImplicitTransaction();
      state.client().sendEmptyQueryResponse();
    } else if (statements.size() == 1) {
      new SettingChanges(state).warnOutsideBlock(statements.getFirst().statement());
    }
    long retainedBytes =
        statements.stream().mapToLong(ParsedStatement::estimateRetainedBytes).sum();
    try (MemoryReservation _ = state.memory().reserveBytes(retainedBytes, "a parsed query")) {
      for (int i = 0; i < statements.size(); i++) {
        ParsedStatement statement = statements.get(i);
        boolean isLast = i == statements.size() - 1;
        runExecution(statement, false, record -> executeSimple(statement, isLast, record));
      }
    }
  }

  /** Parses and describes {@code sql}. A parameter of type UNKNOWN has its type inferred. */
  public void prepare(String name, String sql, List<ParameterType> declaredTypes) {
    if (name.isEmpty()) {
      state.objects().closeStatement(name);
    }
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
                      ? new PreparedStatement(null, declaredTypes, declaredTypes, null, getZone())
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
    state.objects().addPortal(name, new Portal(statement, parameters, format, state.memory()));
  }

  /** Returns the format of a portal's rows, or null if it returns none. */
  public @Nullable RowFormat describePortal(String name) {
    return state.objects().getPortal(name).format;
  }

  /** Runs a portal if it has not run yet, and sends up to {@code rowLimit} more of its rows. */
  public void executePortal(String name, long rowLimit) {
    ParsedStatement statement = state.objects().getPortal(name).statement.parsed();
    if (statement == null) {
      state.client().sendEmptyQueryResponse();
      return;
    }
    executor.checkTransactionStatus(statement.statement());
    new SettingChanges(state).warnOutsideBlock(statement.statement());
    runExecution(
        statement,
        state.objects().getPortal(name).getResult() != null,
        record -> advancePortal(executor.beginPortalRun(name), rowLimit, record));
  }

  public void closePortal(String name) {
    state.objects().closePortal(name);
  }

  /** Handles a Sync message: outside a block, commits the statements since the previous one. */
  public void commitImplicitTransaction() {
    discardCancelRequest();
    try {
      if (state.transaction().hasImplicitWrites()) {
        QueryRecord record =
            Objects.requireNonNullElseGet(
                uncommittedRecords.removeLastRecord(), () -> new QueryRecord(state, "COMMIT"));
        runLogged(record, state.transaction()::commit);
        uncommittedRecords.finishRecords(null);
        record.finish(null);
      } else if (state.transaction().needsEarlyValidation()) {
        runCancellable(state.transaction()::endRequest);
      } else {
        state.transaction().endRequest();
      }
    } finally {
      usedTime = Duration.ZERO;
    }
  }

  /** Drops a cancel request that came too late for its statement, or while the session was idle. */
  public void discardCancelRequest() {
    cancellation.discardRequest();
  }

  public void abortTransaction() {
    try {
      state.transaction().abort();
    } finally {
      // With a savepoint, a failed block can still commit.
      if (state.transaction().findTransaction().isEmpty()) {
        uncommittedRecords.finishRolledBackRecords();
      }
    }
  }

  /** Cancels the running statement and every later one. Any thread may call it. */
  public void terminate() {
    cancellation.cancel(Cancellation.Reason.DISCONNECT);
  }

  /** {@code newDisconnector} ends the connection with an error, from any thread. */
  public void attachConnection(
      InetSocketAddress address, Consumer<TrivetException> newDisconnector) {
    state.activity().setClient(address);
    disconnector = newDisconnector;
  }

  /** Cancels the running statement, and ends the connection. Any thread may call it. */
  public void disconnectClient() {
    cancellation.cancel(Cancellation.Reason.TERMINATION);
    findTermination().ifPresent(disconnector);
  }

  /** Returns the error with which the connection must end, after {@link #disconnectClient}. */
  public Optional<TrivetException> findTermination() {
    return cancellation.findTermination();
  }

  /**
   * Returns the error to send for {@code fatal}, which ends the connection. A driver raises it for
   * the whole request, so after a COMMIT it must not say that nothing was applied.
   */
  public TrivetException explainDisconnect(TrivetException fatal) {
    if (state.activity().findExternalEffect().isPresent()
        && fatal.getSqlState() == SqlState.ADMIN_SHUTDOWN) {
      return explainLateError(fatal);
    }
    return hasCommittedInRequest && fatal.getSqlState() == SqlState.ADMIN_SHUTDOWN
        ? new TrivetException(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            fatal.getMessage() + ", after a COMMIT of this request has completed",
            fatal)
        : fatal;
  }

  /** Records that the session waits for its client's next request. */
  public void markIdle() {
    hasCommittedInRequest = false;
    state.activity().setExternalEffect(null);
    state.activity().recordIdleState(state);
  }

  /** Returns nothing during the login. Any thread may call it. */
  public Optional<SessionActivity> findActivity() {
    return state.activity().findActivity();
  }

  @Override
  public void close() {
    try {
      uncommittedRecords.finishRolledBackRecords();
      state.releaseResources();
    } finally {
      state.manager().removeSession(state.processId());
    }
  }

  boolean isBusy() {
    return state.transaction().isOpen();
  }

  /** Cancels the running statement or direct load, if any. Any thread may call it. */
  public void cancelStatement() {
    cancellation.cancel(Cancellation.Reason.USER_REQUEST);
    executor.cancelDirectLoad();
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

  /** After an external effect, any SQLSTATE but 08007 would tell the client that there is none. */
  private TrivetException explainLateError(TrivetException error) {
    return state
        .activity()
        .findExternalEffect()
        .filter(_ -> error.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
        .map(
            effect ->
                new TrivetException(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    error.getMessage() + ", after " + effect,
                    error))
        .orElse(error);
  }

  private TrivetException explainFullDisk(TrivetException error) {
    String advice = state.getServices().catalog().getLocalState().retention().describeRelease();
    return new TrivetException(SqlState.DISK_FULL, error.getMessage() + "; " + advice, error);
  }

  private void runCancellable(Runnable action) {
    long startNanos = System.nanoTime();
    beganWithAccess = hasAccess();
    try {
      cancellation.runStatement(state.settings().getStatementTimeout(), usedTime, action);
    } catch (TrivetException error) {
      if (state.activity().findExternalEffect().isPresent()) {
        throw explainLateError(error);
      }
      if (error.getSqlState() == SqlState.QUERY_CANCELED) {
        // A revocation cancels the statement, and its error names the cause.
        state.checkLocalAccess();
      }
      state.labelGuard().checkLabelUsers(error);
      throw error.getSqlState() == SqlState.DISK_FULL ? explainFullDisk(error) : error;
    } finally {
      usedTime = usedTime.plusNanos(System.nanoTime() - startNanos);
    }
  }

  /** Runs the parsing or description of {@code sql}, and logs a failure as that of a query. */
  private void runPreparation(String sql, Runnable action) {
    usedTime = Duration.ZERO;
    hasExecuted = false;
    state.activity().setExternalEffect(null);
    runLogged(new QueryRecord(state, sql), action);
  }

  private List<ParsedStatement> parseScript(String sql) {
    try (MemoryReservation memory = state.memory().reserveBytes(0, "parsing")) {
      return SqlParser.parse(sql, memory::resize);
    }
  }

  private Completion executeSimple(ParsedStatement statement, boolean isLast, QueryRecord record) {
    Result result = executor.execute(statement, record);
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
      state.transaction().endRequest();
    }
    return new Completion(
        result.getCompletionTag(rowCount),
        result.rows() == null && state.transaction().hasImplicitWrites());
  }

  private Completion advancePortal(Portal portal, long rowLimit, QueryRecord record) {
    Result result = portal.getResult();
    if (result == null) {
      result = executor.execute(portal.statement, portal.parameters, record);
      portal.setResult(result);
      if (result.rows() != null) {
        executor.checkResultColumns(
            portal.statement,
            portal.format == null ? null : portal.format.columns(),
            result.rows().getColumns());
      }
    }
    RowCursor rows = result.rows();
    if (rows == null) {
      return new Completion(result.tag(), state.transaction().hasImplicitWrites());
    }
    boolean[] binary = Objects.requireNonNull(portal.format).binary();
    long rowCount = sendRows(rows, new RowFormat(rows.getColumns(), binary, getZone()), rowLimit);
    return new Completion(rowCount == rowLimit ? null : result.getCompletionTag(rowCount), false);
  }

  /**
   * Runs a statement up to its reply. Its record, and the portals that it advances, get the outcome
   * that the client gets. A portal that {@code isResumed} is recorded again only if it fails.
   */
  private void runExecution(
      ParsedStatement statement, boolean isResumed, Function<QueryRecord, Completion> execution) {
    uncommittedRecords.beginNextStatement();
    if (hasExecuted) {
      usedTime = Duration.ZERO;
    }
    hasExecuted = true;
    state.activity().setExternalEffect(null);
    state.accessLease().beginStatement();
    QueryRecord record = new QueryRecord(state, statement);
    state.activity().recordStatement(state, record.getRedactedText());
    int initialWriteCount = state.transaction().getWriteCount();
    AtomicReference<Completion> outcome = new AtomicReference<>();
    try {
      runLogged(record, () -> outcome.set(execution.apply(record)));
    } finally {
      state.objects().endPortalRuns(outcome.get() == null);
    }
    Completion completion = Objects.requireNonNull(outcome.get());
    hasCommittedInRequest |= "COMMIT".equals(completion.tag());
    record.setTag(Objects.requireNonNullElse(completion.tag(), Result.SELECT));
    // The writes before a BEGIN in their implicit transaction get the outcome of its block.
    if (getTransactionStatus() == TransactionStatus.IDLE) {
      if ("ROLLBACK".equals(completion.tag())) {
        uncommittedRecords.finishRolledBackRecords();
      } else if (!state.transaction().hasImplicitWrites()) {
        uncommittedRecords.finishRecords(null);
      }
    }
    // No rollback undoes a statement that has not written, such as COPY TO.
    if (completion.awaitsCommit() && state.transaction().getWriteCount() > initialWriteCount) {
      uncommittedRecords.addRecord(record);
    } else if (!isResumed) {
      record.finish(null);
    }
    // The run has ended, so a late cancel request cannot turn the acknowledgment into an error.
    if (completion.tag() == null) {
      state.client().sendPortalSuspended();
    } else {
      state.client().sendCommandComplete(completion.tag());
    }
  }

  /** Runs {@code action} so that {@code record} can cancel it, and records a failure there. */
  private void runLogged(QueryRecord record, Runnable action) {
    BlockHistory initialBlock = state.transaction().getBlockHistory();
    try {
      runCancellable(
          () -> {
            record.setCanceller(cancellation.getCanceller());
            action.run();
          });
      attachBlock(record, initialBlock);
    } catch (RuntimeException | StackOverflowError failure) {
      TrivetException error = TrivetException.from(failure);
      if (error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        uncommittedRecords.finishRecords(error);
      }
      attachBlock(record, initialBlock);
      record.finish(error);
      throw failure;
    }
  }

  /** {@code initialBlock} was open before the statement of {@code record}, which has run. */
  private void attachBlock(QueryRecord record, @Nullable BlockHistory initialBlock) {
    BlockHistory block = state.transaction().getBlockHistory();
    record.setBlock(block == null ? initialBlock : block, block == null);
  }

  private long sendRows(RowCursor rows, RowFormat format, long rowLimit) {
    return rows.transferRows(
        rowLimit, state.accessLease().guardSender(batch -> state.client().sendRows(format, batch)));
  }
}
