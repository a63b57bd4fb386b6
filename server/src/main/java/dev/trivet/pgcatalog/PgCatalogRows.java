package dev.trivet.pgcatalog;

import dev.trivet.catalog.User;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of schema {@code pg_catalog}. */
record PgCatalogRows(CatalogSource source, List<Relation> relations) {
  /** Objects have no owner. Clients need one, and are shown the first superuser with this OID. */
  private static final int OWNER_OID = 10;

  Stream<CatalogRow> getRows(String tableName) {
    return switch (tableName) {
      case "pg_namespace" -> Arrays.stream(Schema.values()).map(PgCatalogRows::describeSchema);
      case "pg_class" -> relations.stream().map(PgCatalogRows::describeClass);
      case "pg_attribute" -> relations.stream().flatMap(PgCatalogRows::describeAttributes);
      case "pg_type" -> Arrays.stream(PgType.values()).map(PgCatalogRows::describeType);
      case "pg_database" ->
          Stream.of(new CatalogRow().setValue("datname", source.getDatabaseName()));
      case "pg_tablespace" -> Stream.of(new CatalogRow());
      case "pg_roles" -> describeUsers(_ -> true);
      case "pg_user" -> describeUsers(user -> !user.noLogin());
      case "pg_settings" -> source.getSettingRows();
      case "pg_tables" -> describeRelations(false, "tablename", "tableowner");
      case "pg_views" -> describeRelations(true, "viewname", "viewowner");
      case "pg_stat_user_tables" ->
          relations.stream()
              .filter(relation -> relation.schema() == Schema.PUBLIC && !relation.isView())
              .map(PgCatalogRows::describeTableSize);
      case "pg_get_keywords" ->
          SqlParser.listKeywords().stream().map(word -> new CatalogRow().setValue("word", word));
      default -> Stream.empty();
    };
  }

  static String getOwnerName(CatalogSource source) {
    return source.getSnapshot().getUsers().stream()
        .filter(User::superuser)
        .map(User::name)
        .findFirst()
        .orElse("");
  }

  private static CatalogRow describeSchema(Schema schema) {
    return new CatalogRow().setValue("oid", schema.getOid()).setValue("nspname", schema);
  }

  private static CatalogRow describeClass(Relation relation) {
    return new CatalogRow()
        .setValue("oid", relation.oid())
        .setValue("relname", relation.name())
        .setValue("relnamespace", relation.schema().getOid())
        .setValue("reltuples", relation.rowCount())
        .setValue("relkind", relation.isView() ? "v" : "r")
        .setValue("relnatts", relation.columnCount());
  }

  private static CatalogRow describeTableSize(Relation table) {
    return new CatalogRow()
        .setValue("relid", table.oid())
        .setValue("relname", table.name())
        .setValue("n_live_tup", table.rowCount());
  }

  private static Stream<CatalogRow> describeAttributes(Relation relation) {
    List<ColumnLayout> columns = relation.columns().get();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              ColumnLayout column = columns.get(index);
              PgType type = PgType.of(column.type());
              return new CatalogRow()
                  .setValue("attrelid", relation.oid())
                  .setValue("attname", column.name())
                  .setValue("atttypid", type.getOid())
                  .setValue("attlen", type.getLength())
                  .setValue("attnum", index + 1)
                  .setValue("atttypmod", PgType.getModifier(column.type()))
                  .setValue("attnotnull", column.notNull());
            });
  }

  private static CatalogRow describeType(PgType type) {
    return new CatalogRow()
        .setValue("oid", type.getOid())
        .setValue("typname", type.getInternalName())
        .setValue("typlen", type.getLength())
        .setValue("typcategory", type.getCategory())
        .setValue("typdelim", ",")
        .setValue("typarray", type.getArrayOid())
        .setValue("typinput", type.getInternalName() + "in")
        .setValue("typreceive", type.getInternalName() + "recv")
        .setValue("typsqlname", type.getSqlName());
  }

  private Stream<CatalogRow> describeUsers(Predicate<User> filter) {
    String ownerName = getOwnerName(source);
    Set<Integer> usedOids = new HashSet<>();
    return source.getSnapshot().getUsers().stream()
        .filter(filter)
        .map(
            user -> {
              int oid =
                  user.name().equals(ownerName)
                      ? OWNER_OID
                      : PgCatalog.allocateOid(user.name(), usedOids);
              return new CatalogRow()
                  .setValue("oid", oid)
                  .setValue("rolname", user.name())
                  .setValue("rolsuper", user.superuser())
                  .setValue("rolcreaterole", user.superuser())
                  .setValue("rolcanlogin", !user.noLogin())
                  .setValue("rolreadonly", user.readOnly())
                  .setValue("usesysid", oid)
                  .setValue("usename", user.name())
                  .setValue("usesuper", user.superuser());
            });
  }

  private Stream<CatalogRow> describeRelations(
      boolean views, String nameColumn, String ownerColumn) {
    String ownerName = getOwnerName(source);
    return relations.stream()
        .filter(relation -> relation.isView() == views)
        .map(
            relation ->
                new CatalogRow()
                    .setValue("schemaname", relation.schema())
                    .setValue(nameColumn, relation.name())
                    .setValue(ownerColumn, ownerName)
                    .setValue("definition", relation.viewDefinition()));
  }
}
