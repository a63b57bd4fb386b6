package dev.trivet.session.statement;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.Casts;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import dev.trivet.session.Portal;
import dev.trivet.session.PreparedStatement;
import dev.trivet.session.SessionState;
import dev.trivet.session.StaleStatementException;
import dev.trivet.session.StatementContext;
import dev.trivet.session.TransactionStatus;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowFormat;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.parser.ParsedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes statements, and runs each with its {@link StatementHandler}. */
public final class StatementExecutor {
  /** A value is converted to its type, and written into the plan's message. */
  private static final int PARAMETER_COPY_COUNT = 4;

  private final SessionState session;
  private final StatementHandlers handlers = new StatementHandlers(this, new DirectLoads());

  public StatementExecutor(SessionState session) {
    this.session = session;
    session.transaction().setConstraintQueries(new SqlConstraintQueries(session));
  }

  /** Cancels the load whose client writes to the workers, if any. Any thread may call it. */
  public void cancelDirectLoad() {
    handlers.directLoads().cancelLoad();
  }

  /**
   * Refuses a new transaction during shutdown. In a failed block, or once the session's access is
   * revoked, refuses all but the end of the transaction.
   */
  public void checkTransactionStatus(Statement statement) {
    boolean endsTransaction =
        statement instanceof Statement.Commit || statement instanceof Statement.Rollback;
    if (!endsTransaction) {
      try {
        session.checkLocalAccess();
      } catch (TrivetException error) {
        throw recordError(statement, error);
      }
    }
    if (session.manager().isDraining() && !session.transaction().isOpen()) {
      throw new TrivetException(
          SqlState.ADMIN_SHUTDOWN, "the coordinator is shutting down: connect to another one");
    }
    if (session.transaction().getStatus() == TransactionStatus.FAILED
        && !(endsTransaction || statement instanceof Statement.RollbackToSavepoint)) {
      throw new TrivetException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  public PreparedStatement prepare(ParsedStatement parsed, List<ParameterType> declaredTypes) {
    checkTransactionStatus(parsed.statement());
    Parameters parameters =
        Parameters.ofTypes(declaredTypes.stream().map(ParameterType::getDataType).toList());
    List<ResultColumn> columns;
    try (MemoryReservation _ = reserveWorkingMemory(parsed, List.of());
        StatementContext context = new StatementContext(session, parameters)) {
      columns = handlers.createHandler(parsed).describeColumns(context);
    }
    List<ParameterType> types = new ArrayList<>();
    for (DataType inferred : parameters.getTypes()) {
      int index = types.size();
      boolean declared =
          index < declaredTypes.size()
              && !declaredTypes.get(index).equals(ParameterType.UNSPECIFIED);
      types.add(declared ? declaredTypes.get(index) : ParameterType.of(inferred));
    }
    return new PreparedStatement(
        parsed, declaredTypes, types, columns, session.settings().getZone());
  }

  /** Returns a statement's columns now. Those of FETCH are those of the cursor that is open. */
  public @Nullable List<ResultColumn> getCurrentColumns(PreparedStatement prepared) {
    return prepared.parsed() != null
            && prepared.parsed().statement() instanceof Statement.Fetch fetch
        ? describeFetch(fetch)
        : prepared.columns();
  }

  /**
   * Throws unless a statement's rows have the columns that were {@code described} before any DDL.
   */
  public void checkResultColumns(
      PreparedStatement statement,
      @Nullable List<ResultColumn> described,
      List<ResultColumn> actual) {
    if (described == null
        || !matchColumns(described, actual, ResultColumn::name)
        || !matchColumns(described, actual, ResultColumn::typeOid)) {
      throw new StaleStatementException();
    }
    if (!matchColumns(described, actual, ResultColumn::typeModifier)) {
      // Folding a parameter's value can also change a modifier, so compare without the values.
      List<ResultColumn> current =
          prepare(Objects.requireNonNull(statement.parsed()), statement.declaredTypes()).columns();
      if (current == null || !matchColumns(described, current, ResultColumn::typeModifier)) {
        throw new StaleStatementException();
      }
    }
  }

  private static boolean matchColumns(
      List<ResultColumn> left, List<ResultColumn> right, Function<ResultColumn, Object> property) {
    return left.stream().map(property).toList().equals(right.stream().map(property).toList());
  }

  /** Returns a portal to advance. One that has its rows already needs the session's access anew. */
  public Portal beginPortalRun(String name) {
    if (session.objects().getPortal(name).getResult() != null) {
      session.accessLease().renewLease();
    }
    return session.objects().beginPortalRun(name);
  }

  public RowFormat getCursorFormat(String name) {
    RowFormat format = session.objects().getPortal(name).format;
    if (format == null) {
      throw createNotCursor(name);
    }
    return format;
  }

  public Result execute(ParsedStatement parsed, QueryRecord record) {
    return execute(parsed, List.of(), record);
  }

  public Result execute(PreparedStatement prepared, List<Constant> parameters, QueryRecord record) {
    ParsedStatement parsed = Objects.requireNonNull(prepared.parsed());

    return prepared.literalZone().equals(session.settings().getZone())
        ? execute(parsed, parameters, record)
        : Casts.parseLiteralsIn(prepared.literalZone(), () -> execute(parsed, parameters, record));
  }

  private Result execute(ParsedStatement parsed, List<Constant> parameters, QueryRecord record) {
    checkTransactionStatus(parsed.statement());
    try {
      return runStatement(parsed, parameters, record);
    } catch (TrivetException error) {
      throw recordError(parsed.statement(), error);
    }
  }

  /** Returns {@code error}, after the transaction has recorded that of a savepoint command. */
  private TrivetException recordError(Statement statement, TrivetException error) {
    if (statement instanceof Statement.Savepoint
        || statement instanceof Statement.ReleaseSavepoint
        || statement instanceof Statement.RollbackToSavepoint) {
      session.transaction().recordSavepointError(error);
    }
    return error;
  }

  private Result runStatement(
      ParsedStatement parsed, List<Constant> parameters, QueryRecord record) {
    session.transaction().beginStatement();
    StatementHandler handler = handlers.createHandler(parsed);
    if (handler.needsFinishedLoads()) {
      session.transaction().finishOpenLoad();
      session.transaction().validateConstraints();
    }
    Result result;

    try (MemoryReservation _ = reserveWorkingMemory(parsed, parameters);
        StatementContext context = new StatementContext(session, Parameters.ofValues(parameters))) {
      if (handler.needsWorkers()) {
        context.requireWorkers();
      }
      result = handler.execute(context, record);
    }
    session.transaction().validateConstraints();
    return result;
  }

  private MemoryReservation reserveWorkingMemory(
      ParsedStatement parsed, List<Constant> parameters) {
    long parameterBytes = PARAMETER_COPY_COUNT * ExpressionSize.of(parameters).getConstantBytes();
    return session
        .memory()
        .reserveBytes(parsed.estimateWorkingBytes() + parameterBytes, "planning");
  }

  @Nullable List<ResultColumn> describeFetch(Statement.Fetch fetch) {
    return fetch.move() || !session.objects().hasPortal(fetch.name())
        ? null
        : getCursorFormat(fetch.name()).columns();
  }

  static TrivetException createNotCursor(String name) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" has no rows to fetch");
  }
}
