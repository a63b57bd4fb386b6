package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.SqlParser;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code CALL trivet.release_retained_data(time [, table, ...])} ends the retention of what was
 * removed up to that time, from those tables or from all. It writes no data file, and a full
 * catalog admits it.
 */
record ReleaseDataHandler(Statement.Call call) implements StatementHandler {
  private static final String NAME = "trivet.release_retained_data";

  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals(NAME) && !call.arguments().isEmpty();
  }

  @Override
  public boolean needsWorkers() {
    return false;
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    List<Constant> _ = bindArguments(context);
    return null;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    context.getAccess().checkSuperuser(NAME);
    context.getSnapshot().checkNotBehind();
    Transaction transaction = context.beginWrite(NAME);
    List<Constant> arguments = bindArguments(context);
    if (arguments.stream().anyMatch(Constant::isNull)) {
      throw new TrivetException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "an argument of " + NAME + " is NULL");
    }
    long untilMicros =
        limitTime(
            Objects.requireNonNull(arguments.getFirst().longValue()),
            transaction.getCommittedState().retention());
    Set<Long> tableIds =
        arguments.stream()
            .skip(1)
            .map(argument -> SqlParser.parseQualifiedName(String.valueOf(argument.bytesValue())))
            .flatMap(name -> resolveTables(name, context).stream())
            .map(Table::id)
            .collect(Collectors.toSet());
    transaction.getObjectChanges().releaseHistory(untilMicros, tableIds);
    try (CatalogSnapshot staged = transaction.openStagedSnapshot()) {
      reportRelease(context, staged.getState().retention());
    }
    return Result.ofTag("CALL");
  }

  private List<Constant> bindArguments(StatementContext context) {
    List<Constant> values = new ArrayList<>();
    for (var argument : call.arguments()) {
      DataType type = values.isEmpty() ? DataType.TIMESTAMPTZ : DataType.TEXT;
      values.add(context.createBinder().bindConstant(argument, type));
    }
    return values;
  }

  /** A removal that commits after the statement's snapshot stays, whatever the clocks say. */
  private static long limitTime(long micros, Retention committed) {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    if (micros > Math.max(nowMicros, committed.commitMicros())) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the time %s is in the future".formatted(Retention.toInstant(micros)));
    }
    return Math.min(micros, committed.commitMicros());
  }

  /** Returns the live and dropped tables of this name in the first schema that has any. */
  private static List<Table> resolveTables(QualifiedName name, StatementContext context) {
    CatalogState state = context.getSnapshot().getState();
    // The schema of a dropped table may be dropped too.
    List<String> schemaNames =
        name.schema() != null
            ? List.of(name.schema())
            : context.getResolver().listSchemas(name).stream().map(Schema::name).toList();
    for (String schemaName : schemaNames) {
      Stream<Table> liveTables =
          state.tables().values().stream()
              .filter(table -> Retention.coversTable(table, state.database()))
              .filter(table -> state.getSchema(table).name().equals(schemaName));
      Stream<Table> droppedTables =
          state.retention().listDroppedTables().stream()
              .filter(dropped -> dropped.getSchemaName(state.database()).equals(schemaName))
              .map(dropped -> dropped.table());
      List<Table> tables =
          Stream.concat(liveTables, droppedTables)
              .filter(table -> table.name().equals(name.name()))
              .toList();
      if (!tables.isEmpty()) {
        return tables;
      }
    }
    throw new TrivetException(
        SqlState.UNDEFINED_TABLE, "system.retention has no table \"%s\"".formatted(name));
  }

  private static void reportRelease(StatementContext context, Retention remaining) {
    Retention previous = context.getSnapshot().getState().retention();
    context.sendNotice(
        "released %d bytes and %d dropped tables; %d bytes remain retained"
            .formatted(
                Math.max(0, previous.sumRetainedBytes() - remaining.sumRetainedBytes()),
                Math.max(
                    0, previous.listDroppedTables().size() - remaining.listDroppedTables().size()),
                remaining.sumRetainedBytes()));
  }
}
