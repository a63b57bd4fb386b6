package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Roles;
import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of schema {@code information_schema}: the objects on which the user has a privilege. */
record InformationSchemaRows(CatalogSource source, ObjectListing objects) {
  private static final int MICROSECOND_DIGITS = 6;

  Stream<CatalogRow> getRows(String tableName) {
    Stream<Relation> relations =
        objects.getRelations().stream()
            .filter(
                relation -> relation.acl() == null || source.hasAnyPrivilege(relation.getObject()));
    return switch (tableName) {
      case "schemata" ->
          objects.getSchemas().stream()
              .filter(
                  schema ->
                      schema.acl() == null
                          || source.hasAnyPrivilege(CatalogObject.ofSchema(schema.name())))
              .map(this::describeSchema);
      case "tables" -> relations.map(this::describeRelation);
      case "views" -> relations.filter(Relation::isView).map(this::describeRelation);
      case "columns" -> relations.flatMap(this::describeColumns);
      case "table_privileges", "role_table_grants" -> relations.flatMap(this::describeGrants);
      case "character_sets" -> Stream.of(new CatalogRow());
      default -> Stream.empty();
    };
  }

  private CatalogRow describeSchema(Namespace schema) {
    return new CatalogRow()
        .setValue("catalog_name", source.getDatabaseName())
        .setValue("schema_name", schema.name())
        .setValue("schema_owner", objects.getOwnerName(schema.acl()));
  }

  private CatalogRow describeRelation(Relation relation) {

    return new CatalogRow()
        .setValue("table_catalog", source.getDatabaseName())
        .setValue("table_schema", relation.schema().name())
        .setValue("table_name", relation.name())
        .setValue(
            "table_type",
            relation.isView() ? "VIEW" : relation.isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE")
        .setValue("is_insertable_into", relation.table() != null ? "YES" : "NO")
        .setValue("view_definition", relation.viewDefinition());
  }

  private Stream<CatalogRow> describeGrants(Relation relation) {
    Acl acl = relation.acl();
    return acl == null
        ? Stream.empty()
        : acl.getRoleNames().stream()
            .filter(grantee -> source.isMember(acl.owner()) || source.isMember(grantee))
            .flatMap(
                grantee ->
                    acl.getPrivileges(grantee).stream()
                        .sorted()
                        .map(
                            privilege ->
                                describeRelation(relation)
                                    .setValue("grantor", acl.owner())
                                    .setValue(
                                        "grantee",
                                        grantee.equals(Roles.PUBLIC) ? "PUBLIC" : grantee)
                                    .setValue("privilege_type", privilege)
                                    .setValue(
                                        "is_grantable",
                                        grantee.equals(acl.owner()) ? "YES" : "NO")));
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
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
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
