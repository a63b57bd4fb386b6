package dev.trivet.session.statement;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.transaction.ConstraintQueries;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.statement.RowChangeCommands.Target;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.StoredLoad;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates constraints with distributed queries, and reports violations as PostgreSQL does. */
record SqlConstraintQueries(SessionState session) implements ConstraintQueries {
  private static final long FIRST_TABLE_ID = -1;
  private static final long SECOND_TABLE_ID = -2;

  /** PostgreSQL shortens each value of a failing row to this length. */
  private static final int MAX_VALUE_BYTES = 64;

  @Override
  public void requireConditions(Target target, List<Constraint> checks, List<StoredLoad> loads) {
    Table rows = selectLoads(target.table(), FIRST_TABLE_ID, loads);
    try (StatementContext context = createContext(target, List.of(rows))) {
      List<Constant> failed =
          findFirstRow(context, context.createBinder().bindFailedCheck(rows, checks)).orElse(null);
      if (failed == null) {
        return;
      }
      Constraint check =
          checks.get(Objects.requireNonNull(failed.getFirst().longValue()).intValue());
      String tableName = target.table().name();
      if (target.isRedefined()) {
        throw createError(
            SqlState.CHECK_VIOLATION,
            "check constraint \"%s\" of relation \"%s\" is violated by some row"
                .formatted(check.name(), tableName),
            target,
            check,
            Optional.empty());
      }
      // The first query has read only the columns of the checks.
      Optional<String> description =
          Optional.of(context)
              .filter(_ -> canReadRows(context, target))
              .flatMap(
                  _ -> findFirstRow(context, context.createBinder().bindFailingRow(rows, check)))
              .map(
                  row ->
                      "Failing row contains (%s)."
                          .formatted(formatValues(row, SqlConstraintQueries::shortenValue)));
      throw createError(
          SqlState.CHECK_VIOLATION,
          "new row for relation \"%s\" violates check constraint \"%s\""
              .formatted(tableName, check.name()),
          target,
          check,
          description);
    }
  }

  @Override
  public void requireDistinctKeys(Target target, Constraint key, List<StoredLoad> loads) {
    String sql =
        "SELECT %1$s FROM a WHERE %2$s GROUP BY %1$s HAVING count(*) > 1 LIMIT 1"
            .formatted(
                formatColumns(key, "a.%s", ", "),
                key.nullsNotDistinct() ? "true" : formatColumns(key, "%s IS NOT NULL", " AND "));
    requireNoKey(target, key, sql, Map.of("a", selectLoads(target.table(), FIRST_TABLE_ID, loads)));
  }

  @Override
  public void requireDisjointKeys(
      Target target, Constraint key, List<StoredLoad> loads, List<StoredLoad> otherLoads) {
    String operator = key.nullsNotDistinct() ? "IS NOT DISTINCT FROM" : "=";
    String sql =
        "SELECT %s FROM a JOIN b ON %s LIMIT 1"
            .formatted(
                formatColumns(key, "a.%s", ", "),
                formatColumns(key, "a.%1$s " + operator + " b.%1$s", " AND "));
    requireNoKey(
        target,
        key,
        sql,
        Map.of(
            "a",
            selectLoads(target.table(), FIRST_TABLE_ID, loads),
            "b",
            selectLoads(target.table(), SECOND_TABLE_ID, otherLoads)));
  }

  private void requireNoKey(Target target, Constraint key, String sql, Map<String, Table> tables) {
    try (StatementContext context = createContext(target, List.copyOf(tables.values()))) {
      List<Constant> values =
          findFirstRow(context, context.createBinder().bindQuery(SqlParser.parseQuery(sql), tables))
              .orElse(null);
      if (values == null) {
        return;
      }
      String message =
          target.isRedefined()
              ? "could not create unique index"
              : "duplicate key value violates unique constraint";
      String description =
          "Key (%s)=(%s) %s."
              .formatted(
                  formatColumns(key, "%s", ", "),
                  formatValues(values, UnaryOperator.identity()),
                  target.isRedefined() ? "is duplicated" : "already exists");
      throw createError(
          SqlState.UNIQUE_VIOLATION,
          message + " \"" + key.name() + "\"",
          target,
          key,
          Optional.of(description).filter(_ -> canReadRows(context, target)));
    }
  }

  private StatementContext createContext(Target target, List<Table> tables) {
    session.getServices().membership().awaitStableView();
    return StatementContext.createForRole(session, target.state().replaceTables(tables, List.of()));
  }

  private static Table selectLoads(Table table, long internalId, List<StoredLoad> loads) {
    Set<Long> loadIds = loads.stream().map(StoredLoad::loadId).collect(Collectors.toSet());
    long rowCount = loads.stream().mapToLong(StoredLoad::getLiveRowCount).sum();
    return table.selectLoads(
        internalId,
        "",
        load -> loadIds.contains(load.loadId()),
        table.statistics().scaleRows(rowCount));
  }

  private static Optional<List<Constant>> findFirstRow(StatementContext context, BoundQuery query) {
    try (QueryResult result = QueryCommands.runInternalQuery(context, query, null)) {
      return Optional.ofNullable(result.getRowCount() == 0 ? null : result.read())
          .map(
              batch ->
                  IntStream.range(0, query.resultColumns().size())
                      .mapToObj(
                          index ->
                              Constants.fromVector(
                                  query.resultColumns().get(index).type(),
                                  batch.getColumn(index),
                                  0))
                      .toList());
    }
  }

  private static boolean canReadRows(StatementContext context, Target target) {
    return context.getAccess().hasPrivilege(target.table(), Privilege.SELECT);
  }

  private static String formatColumns(Constraint key, String format, String separator) {
    return key.columnNames().stream()
        .map(name -> format.formatted(Identifiers.quoteName(name)))
        .collect(Collectors.joining(separator));
  }

  private String formatValues(List<Constant> values, UnaryOperator<String> shortenValue) {
    ZoneId zone = session.settings().getZone();
    return values.stream()
        .map(
            value ->
                value.isNull()
                    ? "null"
                    : new TextFormat(value.type(), zone).format(Constants.toVector(value), 0))
        .map(shortenValue)
        .collect(Collectors.joining(", "));
  }

  private static String shortenValue(String text) {
    CharBuffer remaining = CharBuffer.wrap(text);
    var _ =
        StandardCharsets.UTF_8
            .newEncoder()
            .encode(remaining, ByteBuffer.allocate(MAX_VALUE_BYTES), true);
    return remaining.hasRemaining() ? text.substring(0, remaining.position()) + "..." : text;
  }

  private static TrivetException createError(
      SqlState sqlState,
      String message,
      Target target,
      Constraint constraint,
      Optional<String> rowDescription) {
    Table table = target.table();
    // The transaction may have dropped the table and its schema.
    String schemaName =
        target.state().database().findSchema(table.getSchemaId()).map(Schema::name).orElse("");
    return TrivetException.ofDetail(
        sqlState,
        message,
        new ErrorDetail.ConstraintViolation(
            schemaName, table.name(), constraint.name(), rowDescription.orElse(null)));
  }
}
