package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.binder.VirtualTables;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables and catalog functions, as one statement sees them. */
public record PgCatalog(CatalogSource source) implements VirtualTables {

  private static final String LOADS_TABLE = "system.loads";
  private static final String HISTORY_TABLE = "system.query_history";

  /** They do not describe the catalog, and an operator needs them while it may be old. */
  private static final Set<String> MONITORING_TABLES =
      Set.of(
          "nodes",
          "placement_warnings",
          "worker_usage",
          "queries",
          "query_operators",
          "pg_stat_activity",
          "pg_settings");

  @Override
  public Optional<VirtualTable> findTable(String schema, String name) {
    return Optional.ofNullable(CatalogDefinitions.TABLES.get(schema + "." + name))
        .map(columns -> createTable(columns, () -> getRows(schema, name)));
  }

  @Override
  public Optional<VirtualTable> findMatchingRows(
      String schema, String name, Function<String, Optional<String>> findRequiredText) {
    return LOADS_TABLE.equals(schema + "." + name)
        ? findRequiredText.apply("label").map(this::createLoadsTable)
        : Optional.empty();
  }

  private VirtualTable createLoadsTable(String label) {
    return createTable(
        Objects.requireNonNull(CatalogDefinitions.TABLES.get(LOADS_TABLE)),
        () -> {
          source.getSnapshot().checkNotBehind();
          return source.getLoadRows(label);
        });
  }

  @Override
  public List<String> listColumnNames(String schema, String name, int systemVersion) {
    return CatalogDefinitions.listColumnNames(schema + "." + name, systemVersion);
  }

  /** Returns {@code rows} with the columns and types of {@code system.query_history}. */
  public static VirtualTable createHistoryTable(Supplier<Stream<CatalogRow>> rows) {
    return createTable(Objects.requireNonNull(CatalogDefinitions.TABLES.get(HISTORY_TABLE)), rows);
  }

  @Override
  public Optional<StoredRows> findStoredRows(String schema, String name) {
    return HISTORY_TABLE.equals(schema + "." + name)
        ? Optional.of(source.getHistoryRows())
        : Optional.empty();
  }

  @Override
  public Optional<String> findFunctionBody(String name, int argumentCount) {
    if (RelationOids.definesFunction(name, argumentCount)) {
      return Optional.of(RelationOids.FUNCTION_BODY);
    }
    return CatalogDefinitions.findFunctionBody(name, argumentCount)
        .or(
            () ->
                PrivilegeFunction.findFunction(name, argumentCount)
                    .map(_ -> PrivilegeAnswers.FUNCTION_BODY));
  }

  @Override
  public Optional<VirtualTable> findFunctionTable(String name, List<Expression> arguments) {
    if (RelationOids.definesFunction(name, arguments.size())) {
      return Optional.of(
          createTable(
              RelationOids.COLUMNS,
              () ->
                  new RelationOids(source, new ObjectListing(source))
                      .streamRows(arguments.getFirst(), name.equals(RelationOids.CAST_NAME))));
    }
    if (TypeOids.isReadBy(name)) {
      return Optional.of(createTable(TypeOids.COLUMNS, TypeOids::streamRows));
    }
    return PrivilegeFunction.findFunction(name, arguments.size())
        .map(
            function ->
                createTable(
                    PrivilegeAnswers.COLUMNS,
                    () -> new PrivilegeAnswers(function, source).streamRows(arguments)));
  }

  @Override
  public Optional<String> normalizeRelationName(String name, boolean requiresRelation) {
    return new RelationOids(source, new ObjectListing(source))
        .normalizeName(name, requiresRelation);
  }

  @Override
  public Optional<Integer> findOid(long relationId) {
    return Optional.of(new ObjectListing(source).getOid(relationId));
  }

  private static VirtualTable createTable(
      List<ColumnDefinition> columns, Supplier<Stream<CatalogRow>> rows) {
    return new VirtualTable(
        columns.stream().map(ColumnDefinition::name).toList(),
        columns.stream().map(ColumnDefinition::type).toList(),
        () -> convertRows(rows.get(), columns));
  }

  private Stream<CatalogRow> getRows(String schema, String name) {
    if (!MONITORING_TABLES.contains(name)) {
      source.getSnapshot().checkNotBehind();
    }
    return switch (schema) {
      case "system" -> source.getSystemRows(name);
      case "information_schema" ->
          new InformationSchemaRows(source, new ObjectListing(source)).getRows(name);
      default -> new PgCatalogRows(source, new ObjectListing(source)).getRows(name);
    };
  }

  private record TypedText(DataType type, @Nullable String text) {
    Expression parseConstant() {
      return text == null
          ? Constant.ofNull(type)
          : new TextFormat(type, ZoneOffset.UTC).parse(text);
    }
  }

  /** Most values recur, so rows share their constants. */
  private static Stream<List<Expression>> convertRows(
      Stream<CatalogRow> rows, List<ColumnDefinition> columns) {
    Map<TypedText, Expression> constants = new HashMap<>();
    return rows.map(
        row ->
            columns.stream()
                .map(
                    column ->
                        new TypedText(
                            column.type(),
                            row.findValue(column.name()).orElse(column.defaultText())))
                .map(value -> constants.computeIfAbsent(value, TypedText::parseConstant))
                .toList());
  }
}
