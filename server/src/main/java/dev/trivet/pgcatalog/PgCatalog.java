package dev.trivet.pgcatalog;

import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.TextFormat;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.binder.VirtualTables;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables and catalog functions, as one statement sees them. */
public record PgCatalog(CatalogSource source) implements VirtualTables {
  private static final int FIRST_SYSTEM_OID = 12_000;
  private static final int FIRST_USER_OID = 16_384;

  /** They do not describe the catalog, and an operator needs them while it may be old. */
  private static final Set<String> MONITORING_TABLES =
      Set.of("nodes", "worker_usage", "queries", "pg_settings");

  @Override
  public Optional<VirtualTable> findTable(String schema, String name) {
    return Optional.ofNullable(CatalogDefinitions.TABLES.get(schema + "." + name))
        .map(
            columns ->
                new VirtualTable(
                    columns.stream().map(ColumnDefinition::name).toList(),
                    columns.stream().map(ColumnDefinition::type).toList(),
                    () -> convertRows(getRows(schema, name), columns)));
  }

  @Override
  public Optional<String> findFunctionBody(String name, int argumentCount) {
    return CatalogDefinitions.findFunctionBody(name, argumentCount);
  }

  private Stream<CatalogRow> getRows(String schema, String name) {
    if (!MONITORING_TABLES.contains(name)) {
      source.getSnapshot().checkNotBehind();
    }
    return switch (parseSchema(schema)) {
      case SYSTEM -> source.getSystemRows(name);
      case INFORMATION_SCHEMA -> new InformationSchemaRows(source, listRelations()).getRows(name);
      default -> new PgCatalogRows(source, listRelations()).getRows(name);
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

  private List<Relation> listRelations() {
    List<Relation> relations = new ArrayList<>();
    CatalogDefinitions.TABLES.forEach(
        (name, columns) ->
            relations.add(describeSystemTable(FIRST_SYSTEM_OID + relations.size(), name, columns)));
    Set<Integer> usedOids = new HashSet<>();
    for (Table table : source.getSnapshot().getTables()) {
      List<ColumnLayout> columns = table.layout().columns();
      relations.add(
          new Relation(
              allocateOid(table.name(), usedOids),
              Schema.PUBLIC,
              table.name(),
              () -> columns,
              columns.size(),
              table.getRowCount(),
              null));
    }
    for (View view : source.getSnapshot().getViews()) {
      relations.add(
          new Relation(
              allocateOid(view.name(), usedOids),
              Schema.PUBLIC,
              view.name(),
              () -> getViewColumns(view),
              view.columnNames().size(),
              -1,
              view.sql()));
    }
    return relations;
  }

  private static Relation describeSystemTable(
      int oid, String qualifiedName, List<ColumnDefinition> columns) {
    String[] parts = qualifiedName.split("\\.", 2);
    return new Relation(
        oid,
        parseSchema(parts[0]),
        parts[1],
        () ->
            columns.stream()
                .map(column -> new ColumnLayout(column.name(), column.type(), false))
                .toList(),
        columns.size(),
        -1,
        null);
  }

  private List<ColumnLayout> getViewColumns(View view) {
    List<DataType> types = source.getViewTypes(view);
    return IntStream.range(0, Math.min(types.size(), view.columnNames().size()))
        .mapToObj(i -> new ColumnLayout(view.columnNames().get(i), types.get(i), false))
        .toList();
  }

  /** Derives an OID from the name, so that it is the same in a client's consecutive queries. */
  static int allocateOid(String name, Set<Integer> usedOids) {
    int oid = FIRST_USER_OID + Math.floorMod(name.hashCode(), 1 << 30);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }

  private static Schema parseSchema(String name) {
    return Schema.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
