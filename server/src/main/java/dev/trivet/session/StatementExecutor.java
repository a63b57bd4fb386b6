package dev.trivet.session;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.Casts;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TypeNames;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes statements, and dispatches each to the commands that run it. */
final class StatementExecutor {
  /** A value is converted to its type, and written into the plan's message. */
  private static final int PARAMETER_COPY_COUNT = 4;

  private final SessionState session;
  private final SessionCommands sessionCommands;
  private final DirectLoads directLoads = new DirectLoads();

  StatementExecutor(SessionState session) {
    this.session = session;
    sessionCommands = new SessionCommands(session);
  }

  /**
   * Refuses a new transaction during shutdown. In a failed block, or once the session's access is
   * revoked, refuses all but the end of the transaction.
   */
  void checkTransactionStatus(Statement statement) {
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

  PreparedStatement prepare(ParsedStatement parsed, List<ParameterType> declaredTypes) {
    checkTransactionStatus(parsed.statement());
    Parameters parameters =
        Parameters.ofTypes(declaredTypes.stream().map(ParameterType::getDataType).toList())
            .withElementTypes(getElementTypes(declaredTypes));
    List<ResultColumn> columns;
    try (MemoryReservation _ = reserveWorkingMemory(parsed, List.of());
        StatementContext context = new StatementContext(session, parameters)) {
      columns = describeColumns(parsed.statement(), context);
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
  @Nullable List<ResultColumn> getCurrentColumns(PreparedStatement prepared) {
    return prepared.parsed() != null
            && prepared.parsed().statement() instanceof Statement.Fetch fetch
        ? describeFetch(fetch)
        : prepared.columns();
  }

  /**
   * Throws unless a statement's rows have the columns that were {@code described} before any DDL.
   */
  void checkResultColumns(
      PreparedStatement statement,
      @Nullable List<ResultColumn> described,
      List<ResultColumn> actual) {
    if (described == null
        || !matchColumns(described, actual, ResultColumn::name)
        || !matchColumns(described, actual, ResultColumn::pgType)) {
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
  Portal beginPortalRun(String name) {
    if (session.objects().getPortal(name).getResult() != null) {
      session.accessLease().renewLease();
    }
    return session.objects().beginPortalRun(name);
  }

  RowFormat getCursorFormat(String name) {
    RowFormat format = session.objects().getPortal(name).format;
    if (format == null) {
      throw createNotCursor(name);
    }
    return format;
  }

  Result execute(ParsedStatement parsed, QueryRecord record) {
    return execute(parsed, List.of(), Map.of(), record);
  }

  Result execute(PreparedStatement prepared, List<Constant> parameters, QueryRecord record) {
    ParsedStatement parsed = Objects.requireNonNull(prepared.parsed());
    Map<Integer, DataType> elementTypes = getElementTypes(prepared.parameterTypes());
    return prepared.literalZone().equals(session.settings().getZone())
        ? execute(parsed, parameters, elementTypes, record)
        : Casts.parseLiteralsIn(
            prepared.literalZone(), () -> execute(parsed, parameters, elementTypes, record));
  }

  private Result execute(
      ParsedStatement parsed,
      List<Constant> parameters,
      Map<Integer, DataType> elementTypes,
      QueryRecord record) {
    checkTransactionStatus(parsed.statement());
    try {
      return runStatement(parsed, parameters, elementTypes, record);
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
      ParsedStatement parsed,
      List<Constant> parameters,
      Map<Integer, DataType> elementTypes,
      QueryRecord record) {
    session.transaction().beginStatement();
    if (needsFinishedLoads(parsed.statement())) {
      session.transaction().finishOpenLoad();
    }
    if (isDefinition(parsed.statement())) {
      session.transaction().addStagedBytes(parsed.estimateRetainedBytes());
    }
    try (MemoryReservation _ = reserveWorkingMemory(parsed, parameters);
        StatementContext context =
            new StatementContext(
                session, Parameters.ofValues(parameters).withElementTypes(elementTypes))) {
      if (!changesOnlyCatalog(parsed.statement())) {
        context.requireWorkers();
      }
      if (mayEndWithoutCommit(parsed.statement())) {
        context.getSnapshot().checkNotBehind();
      }
      return dispatch(parsed, context, record);
    }
  }

  private static Map<Integer, DataType> getElementTypes(List<ParameterType> types) {
    return IntStream.range(0, types.size())
        .filter(index -> types.get(index).array())
        .boxed()
        .collect(
            Collectors.toMap(
                index -> index + 1, index -> types.get(index).element().getDataType()));
  }

  private MemoryReservation reserveWorkingMemory(
      ParsedStatement parsed, List<Constant> parameters) {
    long parameterBytes = PARAMETER_COPY_COUNT * ExpressionSize.of(parameters).getConstantBytes();
    return session
        .memory()
        .reserveBytes(parsed.estimateWorkingBytes() + parameterBytes, "planning");
  }

  private static boolean isDefinition(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable _,
          Statement.AlterTable _,
          Statement.CreateView _,
          Statement.CreateUser _,
          Statement.AlterUser _ ->
          true;
      default -> false;
    };
  }

  private static boolean changesOnlyCatalog(Statement statement) {
    return switch (statement) {
      case Statement.DropTable _,
          Statement.DropView _,
          Statement.DropUser _,
          Statement.Truncate _ ->
          true;
      default -> isDefinition(statement);
    };
  }

  /** These changes can answer from the catalog alone, without the check of a scan or a commit. */
  private static boolean mayEndWithoutCommit(Statement statement) {
    return switch (statement) {
      case Statement.CreateTableAs _ -> true;
      case Statement.Call call -> RowChangeCommands.isWithdrawal(call);
      default -> changesOnlyCatalog(statement);
    };
  }

  /** COMMIT finishes an open load itself, so that a failure ends the transaction. */
  private static boolean needsFinishedLoads(Statement statement) {
    return switch (statement) {
      case Statement.Commit _,
          Statement.Rollback _,
          Statement.RollbackToSavepoint _,
          Statement.Execute _ ->
          false;
      case Statement.Insert insert -> !LoadCommands.hasOnlyLiterals(insert);
      default -> true;
    };
  }

  private Result dispatch(ParsedStatement parsed, StatementContext context, QueryRecord record) {
    QueryCommands queries = new QueryCommands(context, record);
    LoadCommands loads = new LoadCommands(context, record);
    SchemaCommands schema = new SchemaCommands(context);
    UserCommands users = new UserCommands(context);
    return switch (parsed.statement()) {
      case Statement.Select select -> queries.select(select.query());
      case Statement.Explain explain -> queries.explain(explain);
      case Statement.CopyTo copy -> queries.copyTo(copy);
      case Statement.Insert insert -> loads.insert(insert, parsed.text());
      case Statement.ChangeRows change -> new RowChangeCommands(context, record).changeRows(change);
      case Statement.AlterTable alter -> TableAlteration.alterTable(alter, context);
      case Statement.Call call when RowChangeCommands.isWithdrawal(call) ->
          new RowChangeCommands(context, record).withdrawLoad(call);
      case Statement.CopyFrom copy -> loads.copyFrom(copy);
      case Statement.CreateTableAs create -> loads.createTableAs(create);
      case Statement.Call call when CancelProcedure.isCalledBy(call) ->
          new CancelProcedure(call, context).cancelQuery();
      case Statement.Call call when ClusterProcedures.isDefined(call) ->
          new ClusterProcedures(context).callProcedure(call);
      case Statement.Call call -> directLoads.callProcedure(call, context);
      case Statement.CreateTable create -> schema.createTable(create);
      case Statement.CreateView create -> schema.createView(create);
      case Statement.DropTable drop -> schema.dropTables(drop);
      case Statement.DropView drop -> schema.dropViews(drop);
      case Statement.Truncate truncate -> schema.truncateTables(truncate);
      case Statement.Analyze analyze -> schema.analyzeTables(analyze);
      case Statement.CreateUser create -> users.createUser(create);
      case Statement.AlterUser alter -> users.alterUser(alter);
      case Statement.DropUser drop -> users.dropUsers(drop);
      case Statement.Prepare prepare -> prepareNamed(prepare, parsed);
      case Statement.Execute execute -> executeNamed(execute, context, record);
      case Statement.DeclareCursor declare -> declareCursor(declare, parsed, queries);
      case Statement.Fetch fetch -> fetchRows(fetch);
      default -> sessionCommands.execute(parsed.statement());
    };
  }

  /** Binds what can have parameters, to infer their types, and returns the result's columns. */
  private @Nullable List<ResultColumn> describeColumns(
      Statement statement, StatementContext context) {
    return switch (statement) {
      case Statement.Select select -> {
        context.getAssignments().allowInSelectList(select.query());
        yield describeQuery(select.query(), context);
      }
      case Statement.Explain explain -> {
        describeColumns(explain.statement(), context);
        yield QueryCommands.getExplainColumns(explain);
      }
      case Statement.Show show -> SessionCommands.getShowColumns(show);
      case Statement.Fetch fetch -> describeFetch(fetch);
      case Statement.Call call when CancelProcedure.isCalledBy(call) -> {
        new CancelProcedure(call, context).bindQueryId();
        yield null;
      }
      case Statement.Call call when ClusterProcedures.isDefined(call) ->
          new ClusterProcedures(context).describeCall(call);
      case Statement.Call call when RowChangeCommands.isWithdrawal(call) -> {
        RowChangeCommands.bindLabel(call, context);
        yield null;
      }
      case Statement.Call call -> DirectLoads.describeCall(call, context);
      case Statement.Execute execute -> session.objects().getStatement(execute.name()).columns();
      default -> {
        switch (statement) {
          case Statement.ChangeRows change -> RowChangeCommands.describeChange(change, context);
          case Statement.Insert insert -> context.createBinder().bindInsert(insert);
          case Statement.CreateTableAs create -> describeQuery(create.query(), context);
          case Statement.DeclareCursor declare -> describeQuery(declare.query(), context);
          default -> {}
        }
        yield null;
      }
    };
  }

  private static List<ResultColumn> describeQuery(Query query, StatementContext context) {
    return QueryCommands.getColumns(context.createBinder().bindQuery(query));
  }

  private @Nullable List<ResultColumn> describeFetch(Statement.Fetch fetch) {
    return fetch.move() || !session.objects().hasPortal(fetch.name())
        ? null
        : getCursorFormat(fetch.name()).columns();
  }

  private Result prepareNamed(Statement.Prepare prepare, ParsedStatement parsed) {
    List<ParameterType> types =
        prepare.parameterTypes().stream().map(TypeNames::resolve).map(ParameterType::of).toList();
    session
        .objects()
        .addStatement(
            prepare.name(),
            prepare(
                new ParsedStatement(prepare.statement(), parsed.text(), parsed.tokenCount()),
                types));
    return Result.ofTag("PREPARE");
  }

  private Result executeNamed(
      Statement.Execute execute, StatementContext context, QueryRecord record) {
    PreparedStatement prepared = session.objects().getStatement(execute.name());
    List<ParameterType> types = prepared.parameterTypes();
    if (prepared.parsed() == null || types.size() != execute.arguments().size()) {
      throw new TrivetException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"%s\": expected %d, got %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    }
    Binder binder = context.createBinder();
    List<Constant> values = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      values.add(binder.bindConstant(execute.arguments().get(i), types.get(i).getDataType()));
    }
    Result result = execute(prepared, values, record);
    if (result.rows() != null) {
      try {
        checkResultColumns(prepared, getCurrentColumns(prepared), result.rows().getColumns());
      } catch (TrivetException error) {
        result.rows().close();
        throw error;
      }
    }
    return result;
  }

  private Result declareCursor(
      Statement.DeclareCursor declare, ParsedStatement parsed, QueryCommands queries) {
    if (!declare.withHold()) {
      session.transaction().requireBlock("DECLARE CURSOR");
    }
    session.objects().checkPortalName(declare.name());
    RowCursor rows = queries.openCursor(declare.query());
    boolean[] binary = new boolean[rows.getColumns().size()];
    Arrays.fill(binary, declare.binary());
    ZoneId zone = session.settings().getZone();
    try {
      Portal portal =
          new Portal(
              new PreparedStatement(parsed, List.of(), List.of(), rows.getColumns(), zone),
              List.of(),
              new RowFormat(rows.getColumns(), binary, zone),
              session.memory());
      if (declare.withHold()) {
        portal.lifetime = Portal.Lifetime.SESSION_IF_COMMITTED;
      }
      session.objects().addPortal(declare.name(), portal);
      portal.setResult(new Result(Result.SELECT, rows));
    } catch (TrivetException error) {
      session.objects().closePortal(declare.name());
      rows.close();
      throw error;
    }
    return Result.ofTag("DECLARE CURSOR");
  }

  private Result fetchRows(Statement.Fetch fetch) {
    Result result = beginPortalRun(fetch.name()).getResult();
    if (result == null || result.rows() == null) {
      throw createNotCursor(fetch.name());
    }
    RowCursor rows = result.rows().limitRows(fetch.rowCount());
    return fetch.move()
        ? Result.ofTag("MOVE " + rows.transferRows(Long.MAX_VALUE, _ -> {}))
        : new Result(Result.FETCH, rows);
  }

  private static TrivetException createNotCursor(String name) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" has no rows to fetch");
  }
}
