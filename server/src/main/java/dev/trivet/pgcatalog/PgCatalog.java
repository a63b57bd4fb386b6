package dev.trivet.pgcatalog;

import dev.trivet.expression.text.TextFormat;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.binder.VirtualTables;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The system tables and catalog functions, as one statement sees them. */
public record PgCatalog(CatalogSource source) implements VirtualTables {

  @Override
  public Optional<VirtualTable> findTable(String schema, String name) {
    return Optional.ofNullable(CatalogDefinitions.TABLES.get(schema + "." + name))
        .map(
            columns ->
                new VirtualTable(
                    columns.stream().map(ColumnDefinition::name).toList(),
                    columns.stream().map(ColumnDefinition::type).toList(),
                    () -> getRows(schema, name).map(row -> convertRow(row, columns)).toList()));
  }

  @Override
  public Optional<String> findFunctionBody(String name, int argumentCount) {
    return CatalogDefinitions.findFunctionBody(name, argumentCount);
  }

  private Stream<CatalogRow> getRows(String schema, String name) {
    return switch (schema) {
      case "system" -> source.getSystemRows(name);
      case "information_schema" ->
          new InformationSchemaRows(source, new ObjectListing(source)).getRows(name);
      case "pg_internal" -> new InternalRows(source, new ObjectListing(source)).getRows(name);
      default -> new PgCatalogRows(source, new ObjectListing(source)).getRows(name);
    };
  }

  private static List<Expression> convertRow(CatalogRow row, List<ColumnDefinition> columns) {
    List<Expression> values = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      String text = row.findValue(column.name()).orElse(column.defaultText());
      values.add(
          text == null
              ? Constant.ofNull(column.type())
              : new TextFormat(column.type(), ZoneOffset.UTC).parse(text));
    }
    return values;
  }
}
