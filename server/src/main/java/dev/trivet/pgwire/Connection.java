package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.pgwire.FrontendMessage.Target;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.PreparedStatement;
import dev.trivet.session.Session;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state machine of an authenticated connection: simple and extended queries. */
final class Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration LOAD_CHECK_INTERVAL = Duration.ofSeconds(1);

  private enum State {
    READY,
    /** An extended-query message failed, so all messages up to the next Sync are dropped. */
    SKIPPING_TO_SYNC,
    CLOSED
  }

  private final MessageQueue queue;
  private final MessageWriter writer;
  private final Session session;
  private final Map<String, String> reportedSettings = new HashMap<>();
  private boolean isIdle;
  private long lastLoadCheckNanos = System.nanoTime();

  Connection(MessageQueue queue, MessageWriter writer, Session session) {
    this.queue = queue;
    this.writer = writer;
    this.session = session;
  }

  /** Serves the client until it leaves. Throws an error that ends the connection. */
  void run() {
    writer.sendBackendKeyData(session.getProcessId(), session.getSecretKey());
    sendReadyForQuery();
    State state = State.READY;
    try {
      while (state != State.CLOSED) {
        state = handleMessage(state, takeMessage());
      }
    } catch (TrivetException error) {
      throw session.explainDisconnect(error);
    }
  }

  private FrontendMessage takeMessage() {
    isIdle |= !queue.awaitMessage(Duration.ZERO);
    Duration timeout = session.getIdleTimeout();
    if (!awaitMessage(timeout.isZero() ? Long.MAX_VALUE : timeout.toNanos())) {
      throw new TrivetException(
          SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          "terminating connection due to idle-in-transaction timeout (idle_in_transaction_session_timeout = %d ms)"
              .formatted(timeout.toMillis()));
    }
    FrontendMessage message = queue.take();
    if (isIdle) {
      session.discardCancelRequest();
      isIdle = false;
    }
    return message;
  }

  /**
   * Returns whether a message has arrived. No host waits for an open load, however idle or busy.
   */
  private boolean awaitMessage(long timeoutNanos) {
    long startNanos = System.nanoTime();
    long maxWaitNanos = session.hasOpenLoad() ? LOAD_CHECK_INTERVAL.toNanos() : timeoutNanos;
    for (long nowNanos = startNanos;
        nowNanos - startNanos < timeoutNanos;
        nowNanos = System.nanoTime()) {
      if (nowNanos - lastLoadCheckNanos >= LOAD_CHECK_INTERVAL.toNanos()) {
        lastLoadCheckNanos = nowNanos;
        session.sealLoadIfAwaited();
      }
      long remainingNanos = timeoutNanos - (nowNanos - startNanos);
      if (queue.awaitMessage(Duration.ofNanos(Math.min(maxWaitNanos, remainingNanos)))) {
        return true;
      }
    }
    return false;
  }

  private State handleMessage(State state, FrontendMessage message) {
    return switch (message) {
      case FrontendMessage.Terminate _ -> State.CLOSED;
      case FrontendMessage.Fatal(TrivetException error) -> throw error;
      case FrontendMessage.Sync _ -> completeRequest(session::commitImplicitTransaction);
      case FrontendMessage _ when state == State.SKIPPING_TO_SYNC -> state;
      case FrontendMessage.Query(String sql) -> completeRequest(() -> session.executeScript(sql));
      case FrontendMessage.Invalid(byte type, TrivetException error)
          when "QFS".indexOf(type) >= 0 ->
          completeRequest(() -> dispatchExtended(message));
      default -> attempt(() -> dispatchExtended(message)) ? State.READY : State.SKIPPING_TO_SYNC;
    };
  }

  private void dispatchExtended(FrontendMessage message) {
    switch (message) {
      case FrontendMessage.Parse(String name, String sql, int[] oids) -> {
        session.prepare(name, sql, Arrays.stream(oids).mapToObj(ParameterType::fromOid).toList());
        writer.sendParseComplete();
      }
      case FrontendMessage.Bind bind -> bindPortal(bind);
      case FrontendMessage.Describe(Target target, String name) -> describeTarget(target, name);
      case FrontendMessage.Execute(String name, int rowLimit) ->
          session.executePortal(name, rowLimit > 0 ? rowLimit : Long.MAX_VALUE);
      case FrontendMessage.Close(Target target, String name) -> closeTarget(target, name);
      case FrontendMessage.Flush _ -> writer.flush();
      // The rest of a COPY that has already failed.
      case FrontendMessage.CopyData _, FrontendMessage.CopyDone _, FrontendMessage.CopyFail _ -> {}
      case FrontendMessage.Invalid invalid when "dcf".indexOf(invalid.type()) >= 0 -> {}
      case FrontendMessage.Invalid invalid -> throw invalid.error();
      default ->
          throw new TrivetException(
              SqlState.PROTOCOL_VIOLATION,
              "unexpected " + message.getClass().getSimpleName() + " message");
    }
  }

  private void bindPortal(FrontendMessage.Bind bind) {
    PreparedStatement statement = session.getPreparedStatement(bind.statementName());
    List<ParameterType> types = statement.parameterTypes();
    if (bind.parameters().size() != types.size()) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(bind.parameters().size(), bind.statementName(), types.size()));
    }
    boolean[] binary = bind.parameterFormats().expand(types.size());
    List<Constant> values = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      values.add(
          new ParameterDecoder(i + 1, session.getZone(), session.getMemory())
              .decode(types.get(i), binary[i], bind.parameters().get(i)));
    }
    session.bindPortal(bind.portalName(), statement, values, bind.resultFormats()::expand);
    writer.sendBindComplete();
  }

  private void describeTarget(Target target, String name) {
    if (target == Target.PORTAL) {
      describeRows(session.describePortal(name));
      return;
    }
    PreparedStatement statement = session.getPreparedStatement(name);
    writer.sendParameterDescription(statement.parameterTypes());
    List<ResultColumn> columns = statement.columns();
    describeRows(
        columns == null
            ? null
            : new RowFormat(columns, new boolean[columns.size()], session.getZone()));
  }

  private void describeRows(@Nullable RowFormat format) {
    if (format == null) {
      writer.sendNoData();
    } else {
      writer.sendRowDescription(format);
    }
  }

  private void closeTarget(Target target, String name) {
    switch (target) {
      case STATEMENT -> session.closePreparedStatement(name);
      case PORTAL -> session.closePortal(name);
    }
    writer.sendCloseComplete();
  }

  private State completeRequest(Runnable action) {
    attempt(action);
    sendReadyForQuery();
    return State.READY;
  }

  /** Runs {@code action} and returns whether it succeeded. An error aborts the transaction. */
  private boolean attempt(Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException | StackOverflowError failure) {
      TrivetException error =
          failure instanceof StackOverflowError
              ? new TrivetException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
              : TrivetException.from(failure);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOG.error("Session {} had an internal error", session.getProcessId(), failure);
      }
      session.abortTransaction();
      Optional<TrivetException> termination = session.findTermination();
      if (termination.isPresent()) {
        // Any other SQLSTATE would tell the client that its commit was not applied.
        throw error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
            ? error
            : termination.get();
      }
      writer.sendError("ERROR", error);
      writer.flush();
      return false;
    }
  }

  private void sendReadyForQuery() {
    session
        .getReportedSettings()
        .forEach(
            (name, value) -> {
              if (!value.equals(reportedSettings.put(name, value))) {
                writer.sendParameterStatus(name, value);
              }
            });
    session.markIdle();
    writer.sendReadyForQuery(session.getTransactionStatus());
    isIdle = true;
  }
}
