package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of schema {@code pg_catalog}. */
record PgCatalogRows(CatalogSource source, ObjectListing objects) {

  Stream<CatalogRow> getRows(String tableName) {
    List<Relation> relations = objects.getRelations();
    return switch (tableName) {
      case "pg_namespace" -> objects.getSchemas().stream().map(this::describeSchema);
      case "pg_class" -> relations.stream().map(this::describeClass);
      case "pg_attribute" -> relations.stream().flatMap(PgCatalogRows::describeAttributes);
      case "pg_type" -> Arrays.stream(PgType.values()).map(PgCatalogRows::describeType);
      case "pg_database" ->
          Stream.of(
              new CatalogRow()
                  .setValue("datname", source.getDatabaseName())
                  .setValue(
                      "datacl",
                      formatAcl(
                          source.getSnapshot().getState().schemas().databaseAcl(),
                          CatalogObject.Kind.DATABASE)));
      case "pg_tablespace" -> Stream.of(new CatalogRow());
      case "pg_roles" -> describeUsers(_ -> true);
      case "pg_user" -> describeUsers(user -> !user.noLogin());
      case "pg_auth_members" ->
          source.getSnapshot().getUsers().stream().flatMap(this::describeMemberships);
      case "pg_rewrite" ->
          relations.stream()
              .filter(Relation::isView)
              .map(
                  view ->
                      new CatalogRow()
                          .setValue("oid", view.oid())
                          .setValue("ev_class", view.oid()));
      case "pg_depend" -> describeDependencies();
      case "pg_stat_activity" -> source.getSystemRows(tableName);
      case "pg_settings" -> source.getSettingRows();
      case "pg_tables" -> describeRelations(false, "tablename", "tableowner");
      case "pg_views" -> describeRelations(true, "viewname", "viewowner");
      case "pg_stat_user_tables" ->
          relations.stream()
              .filter(relation -> relation.table() != null)
              .map(this::describeTableSize);
      case "pg_get_keywords" ->
          SqlParser.listKeywords().stream().map(word -> new CatalogRow().setValue("word", word));
      default -> Stream.empty();
    };
  }

  /** Like PostgreSQL, returns null if only the owner has privileges, and has all. */
  private static @Nullable String formatAcl(@Nullable Acl acl, CatalogObject.Kind kind) {
    if (acl == null || acl.equals(Acl.createDefault(acl.owner(), kind))) {
      return null;
    }
    StringJoiner items = new StringJoiner(",", "{", "}");
    for (String grantee : acl.getRoleNames()) {
      StringBuilder letters = new StringBuilder();
      acl.getPrivileges(grantee).stream()
          .sorted()
          .forEach(privilege -> letters.append(privilege.getAbbreviation()));
      if (!letters.isEmpty()) {
        items.add(grantee + "=" + letters + "/" + acl.owner());
      }
    }
    return items.toString();
  }

  private CatalogRow describeSchema(Namespace schema) {
    return new CatalogRow()
        .setValue("oid", schema.oid())
        .setValue("nspname", schema.name())
        .setValue("nspowner", objects.getOwnerOid(schema.acl()))
        .setValue("nspacl", formatAcl(schema.acl(), CatalogObject.Kind.SCHEMA));
  }

  private CatalogRow describeClass(Relation relation) {
    return new CatalogRow()
        .setValue("oid", relation.oid())
        .setValue("relname", relation.name())
        .setValue("relnamespace", relation.schema().oid())
        .setValue("relowner", objects.getOwnerOid(relation.acl()))
        .setValue("relacl", formatAcl(relation.acl(), CatalogObject.Kind.RELATION))
        .setValue("reltuples", getRowCount(relation))
        .setValue("relpersistence", relation.isTemporary() ? "t" : "p")
        .setValue("relkind", relation.isView() ? "v" : "r")
        .setValue("relnatts", relation.getColumnCount());
  }

  private CatalogRow describeTableSize(Relation table) {
    return new CatalogRow()
        .setValue("relid", table.oid())
        .setValue("schemaname", table.schema().name())
        .setValue("relname", table.name())
        .setValue("n_live_tup", getRowCount(table));
  }

  private @Nullable Long getRowCount(Relation relation) {
    Table table = relation.table();
    return table != null && source.hasAnyPrivilege(relation.getObject())
        ? table.getRowCount()
        : null;
  }

  /**
   * A view's rewrite rule, which has the view's OID, depends on the view and on what that reads.
   */
  private Stream<CatalogRow> describeDependencies() {
    Map<String, Integer> oids = new HashMap<>();
    objects
        .getRelations()
        .forEach(relation -> oids.putIfAbsent(relation.getObject().name(), relation.oid()));
    return source.getSnapshot().getViews().stream()
        .flatMap(
            view ->
                Stream.concat(Stream.of(view.name()), view.dependencies().stream())
                    .map(
                        key ->
                            new CatalogRow()
                                .setValue("classid", oids.get("pg_catalog.pg_rewrite"))
                                .setValue("objid", oids.get(view.name()))
                                .setValue("refclassid", oids.get("pg_catalog.pg_class"))
                                .setValue("refobjid", oids.get(key))
                                .setValue("deptype", key.equals(view.name()) ? "i" : "n")));
  }

  private Stream<CatalogRow> describeMemberships(User user) {
    Map<String, Integer> oids = objects.getRoleOids();
    return user.roles().stream()
        .map(
            role ->
                new CatalogRow()
                    .setValue("roleid", oids.get(role))
                    .setValue("member", oids.get(user.name())));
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
    return objects.getRoleOids().keySet().stream()
        .map(
            name ->
                source
                    .getSnapshot()
                    .findUser(name)
                    .orElseGet(() -> new User(name, 0, "", false, false, true, List.of())))
        .filter(filter)
        .map(
            user -> {
              Integer oid = objects.getRoleOids().get(user.name());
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
    return objects.getRelations().stream()
        .filter(relation -> relation.isView() == views)
        .map(
            relation ->
                new CatalogRow()
                    .setValue("schemaname", relation.schema().name())
                    .setValue(nameColumn, relation.name())
                    .setValue(ownerColumn, objects.getOwnerName(relation.acl()))
                    .setValue("definition", relation.viewDefinition()));
  }
}
