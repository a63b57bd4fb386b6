package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of schema {@code information_schema}. */
record InformationSchemaRows(CatalogSource source, List<Relation> relations) {
  private static final int MICROSECOND_DIGITS = 6;

  Stream<CatalogRow> getRows(String tableName) {
    return switch (tableName) {
      case "schemata" -> Arrays.stream(Schema.values()).map(this::describeSchema);
      case "tables" -> relations.stream().map(this::describeRelation);
      case "views" -> relations.stream().filter(Relation::isView).map(this::describeRelation);
      case "columns" -> relations.stream().flatMap(this::describeColumns);
      case "character_sets" -> Stream.of(new CatalogRow());
      default -> Stream.empty();
    };
  }

  private CatalogRow describeSchema(Schema schema) {
    return new CatalogRow()
        .setValue("catalog_name", source.getDatabaseName())
        .setValue("schema_name", schema)
        .setValue("schema_owner", PgCatalogRows.getOwnerName(source));
  }

  private CatalogRow describeRelation(Relation relation) {
    boolean isInsertable = relation.schema() == Schema.PUBLIC && !relation.isView();
    return new CatalogRow()
        .setValue("table_catalog", source.getDatabaseName())
        .setValue("table_schema", relation.schema())
        .setValue("table_name", relation.name())
        .setValue("table_type", relation.isView() ? "VIEW" : "BASE TABLE")
        .setValue("is_insertable_into", isInsertable ? "YES" : "NO")
        .setValue("view_definition", relation.viewDefinition());
  }

  private Stream<CatalogRow> describeColumns(Relation relation) {
    List<ColumnLayout> columns = relation.columns().get();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                describeType(describeRelation(relation), columns.get(index).type())
                    .setValue("column_name", columns.get(index).name())
                    .setValue("ordinal_position", index + 1)
                    .setValue("is_nullable", columns.get(index).notNull() ? "NO" : "YES"));
  }

  private CatalogRow describeType(CatalogRow row, DataType type) {
    row.setValue("data_type", PgType.of(type).getSqlName())
        .setValue("udt_catalog", source.getDatabaseName())
        .setValue("udt_name", PgType.of(type).getInternalName());
    return switch (type.kind()) {
      case SMALLINT -> describeNumber(row, Short.SIZE, 2, 0);
      case INTEGER -> describeNumber(row, Integer.SIZE, 2, 0);
      case BIGINT -> describeNumber(row, Long.SIZE, 2, 0);
      case DECIMAL -> describeNumber(row, type.precision(), 10, type.scale());
      case NUMERIC -> describeNumber(row, null, 10, null);
      case REAL -> describeNumber(row, Float.PRECISION, 2, null);
      case DOUBLE -> describeNumber(row, Double.PRECISION, 2, null);
      case CHAR, VARCHAR ->
          row.setValue("character_maximum_length", type.precision() == 0 ? null : type.precision());
      case DATE -> row.setValue("datetime_precision", 0);
      case TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          row.setValue("datetime_precision", MICROSECOND_DIGITS);
      case BOOLEAN, TEXT, UNKNOWN -> row;
    };
  }

  private static CatalogRow describeNumber(
      CatalogRow row, @Nullable Integer precision, int radix, @Nullable Integer scale) {
    return row.setValue("numeric_precision", precision)
        .setValue("numeric_precision_radix", radix)
        .setValue("numeric_scale", scale);
  }
}
