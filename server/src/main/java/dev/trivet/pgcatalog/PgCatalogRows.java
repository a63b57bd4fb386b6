package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.DefaultAcl;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of schema {@code pg_catalog}. */
record PgCatalogRows(CatalogSource source, ObjectListing objects) {
  private static final int BTREE_OID = 403;

  Stream<CatalogRow> getRows(String tableName) {
    return switch (tableName) {
      case "pg_namespace" -> objects.streamSchemas().map(this::describeSchema);
      case "pg_class" -> describeClasses();
      case "pg_attribute" ->
          Stream.concat(
                  objects.streamRelations(),
                  ListedConstraint.streamIndexes(objects).map(ListedConstraint::getIndex))
              .flatMap(PgCatalogRows::describeAttributes);
      case "pg_attrdef" -> objects.streamRelations().flatMap(PgCatalogRows::describeDefaults);
      case "pg_constraint" ->
          ListedConstraint.streamConstraints(objects).map(ListedConstraint::describeConstraint);
      case "pg_index", "pg_indexes" ->
          ListedConstraint.streamIndexes(objects).map(ListedConstraint::describeIndex);
      case "pg_type" ->
          Stream.concat(
              Arrays.stream(PgType.values()).map(PgCatalogRows::describeType),
              Arrays.stream(PgType.values())
                  .filter(type -> type.getArrayOid() != 0)
                  .map(PgCatalogRows::describeArrayType));
      case "pg_database" ->
          Stream.of(
              describeAccess(objects.getState().database(), "datdba", "datacl")
                  .setValue("datname", source.getDatabaseName()));
      case "pg_tablespace", "pg_am" -> Stream.of(new CatalogRow());
      case "pg_roles" -> objects.streamRoles().map(this::describeRole);
      case "pg_user" ->
          objects.streamRoles().filter(user -> !user.noLogin()).map(this::describeRole);
      case "pg_auth_members" -> objects.streamRoles().flatMap(this::describeMemberships);
      case "pg_default_acl" ->
          objects.getState().database().defaultAcls().stream().map(this::describeDefaultAcl);
      case "pg_description" ->
          describeComments(
              Set.of(
                  ObjectKind.SCHEMA,
                  ObjectKind.TABLE,
                  ObjectKind.VIEW,
                  ObjectKind.MATERIALIZED_VIEW));
      case "pg_shdescription" -> describeComments(Set.of(ObjectKind.DATABASE, ObjectKind.ROLE));
      case "pg_stat_activity" ->
          source.getActivityRows(
              userId -> objects.getState().findRole(userId).map(_ -> objects.getOid(userId)));
      case "pg_settings" -> source.getSettingRows();
      case "pg_tables" -> describeRelations(ObjectKind.TABLE, "tablename", "tableowner");
      case "pg_views" -> describeRelations(ObjectKind.VIEW, "viewname", "viewowner");
      case "pg_matviews" ->
          describeRelations(ObjectKind.MATERIALIZED_VIEW, "matviewname", "matviewowner");
      case "pg_rewrite" -> new ViewRuleRows(objects).describeRules();
      case "pg_depend" -> new ViewRuleRows(objects).describeDependencies();
      case "pg_stat_user_tables" ->
          objects
              .streamRelations()
              .filter(relation -> relation.stored() instanceof Table)
              .map(PgCatalogRows::describeTableSize);
      case "pg_get_keywords" ->
          SqlParser.listKeywords().stream().map(word -> new CatalogRow().setValue("word", word));
      default -> Stream.empty();
    };
  }

  /**
   * Returns a row with the owner and the ACL of {@code object}, which is null for a system object.
   */
  private CatalogRow describeAccess(
      @Nullable CatalogObject object, String ownerColumn, String aclColumn) {
    Acl acl = object == null ? null : object.properties().acl();
    return new CatalogRow()
        .setValue(ownerColumn, objects.getOid(objects.getOwnerId(object)))
        .setValue(aclColumn, acl == null ? null : objects.formatAcl(acl));
  }

  private CatalogRow describeSchema(Namespace schema) {
    return describeAccess(schema.stored(), "nspowner", "nspacl")
        .setValue("oid", schema.oid())
        .setValue(
            "nspothertemp",
            schema.stored() != null && source.getAccess().isOtherSessionObject(schema.stored()))
        .setValue("nspname", schema);
  }

  /** psql shows the foreign keys of a table only if it has triggers, as in PostgreSQL it would. */
  private Stream<CatalogRow> describeClasses() {
    Set<Long> linkedIds = new HashSet<>();
    for (Table table : objects.getState().tables().values()) {
      for (Constraint key : table.getConstraints().entries()) {
        if (key.reference() != null) {
          Collections.addAll(linkedIds, table.id(), key.reference().tableId());
        }
      }
    }
    Predicate<ListedConstraint> isIndexVisible = ListedConstraint.createVisibilityTest(objects);
    return Stream.concat(
        objects
            .streamRelations()
            .map(
                relation ->
                    describeClass(relation)
                        .setValue(
                            "relhastriggers",
                            relation.stored() != null
                                && linkedIds.contains(relation.stored().id()))),
        ListedConstraint.streamIndexes(objects)
            .map(
                listed ->
                    describeClass(listed.getIndex())
                        .setValue("relkind", "i")
                        .setValue("relbytes", 0L)
                        .setValue("relam", BTREE_OID)
                        .setValue("relowner", objects.getOid(listed.table().getOwnerId()))
                        .setValue("relvisible", isIndexVisible.test(listed))
                        .setValue("reltuples", listed.table().getRowCount())));
  }

  private static Stream<CatalogRow> describeDefaults(Relation relation) {
    return relation.getConstraints().defaults().entrySet().stream()
        .map(
            entry ->
                new CatalogRow()
                    .setValue("adrelid", relation.oid())
                    .setValue(
                        "adnum",
                        Objects.requireNonNull(relation.stored())
                                .getColumnNames()
                                .indexOf(entry.getKey())
                            + 1)
                    .setValue("adbin", entry.getValue().sql()));
  }

  private CatalogRow describeClass(Relation relation) {
    return describeAccess(relation.stored(), "relowner", "relacl")
        .setValue(
            "relbytes", relation.stored() instanceof Table table ? table.getStoredBytes() : null)
        .setValue("oid", relation.oid())
        .setValue("relname", relation.name())
        .setValue("relnamespace", relation.schema().oid())
        .setValue("relpersistence", relation.schema().isTemporary() ? "t" : "p")
        .setValue("relvisible", objects.isVisible(relation))
        .setValue("reltuples", relation.getRowCount())
        .setValue(
            "relkind",
            switch (relation.getKind()) {
              case VIEW -> "v";
              case MATERIALIZED_VIEW -> "m";
              default -> "r";
            })
        .setValue("relispopulated", relation.isPopulated())
        .setValue("relhasindex", relation.hasIndex())
        .setValue(
            "relchecks",
            relation.getConstraints().entries().stream()
                .filter(entry -> entry.condition() != null)
                .count())
        .setValue("relnatts", relation.columnCount());
  }

  private static CatalogRow describeTableSize(Relation table) {
    return new CatalogRow()
        .setValue("relid", table.oid())
        .setValue("schemaname", table.schema())
        .setValue("relname", table.name())
        .setValue("n_live_tup", table.getRowCount());
  }

  private static Stream<CatalogRow> describeAttributes(Relation relation) {
    List<ColumnLayout> columns = relation.columns().get();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              ColumnLayout column = columns.get(index);

              return new CatalogRow()
                  .setValue("attrelid", relation.oid())
                  .setValue("attname", column.name())
                  .setValue("atttypid", PgType.getOid(column.type()))
                  .setValue("attlen", PgType.getLength(column.type()))
                  .setValue("attnum", index + 1)
                  .setValue("atttypmod", PgType.getModifier(column.type()))
                  .setValue("atthasdef", relation.formatDefault(column.name()) != null)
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
        .setValue("typinput", type.getFunctionPrefix() + "in")
        .setValue("typoutput", type.getFunctionPrefix() + "out")
        .setValue("typreceive", type.getFunctionPrefix() + "recv")
        .setValue("typsend", type.getFunctionPrefix() + "send")
        .setValue("typsqlname", type.getSqlName());
  }

  private static CatalogRow describeArrayType(PgType element) {
    return new CatalogRow()
        .setValue("oid", element.getArrayOid())
        .setValue("typname", "_" + element.getInternalName())
        .setValue("typlen", -1)
        .setValue("typcategory", 'A')
        .setValue("typdelim", ",")
        .setValue("typelem", element.getOid())
        .setValue("typarray", 0)
        .setValue("typinput", "array_in")
        .setValue("typoutput", "array_out")
        .setValue("typreceive", "array_recv")
        .setValue("typsend", "array_send")
        .setValue("typsqlname", element.getSqlName() + "[]");
  }

  private CatalogRow describeRole(User user) {
    int oid = objects.getOid(user.id());
    return new CatalogRow()
        .setValue("oid", oid)
        .setValue("rolname", user.name())
        .setValue("rolsuper", user.superuser())
        .setValue("rolinherit", !user.noInherit())
        .setValue("rolcreaterole", user.superuser())
        .setValue("rolcanlogin", !user.noLogin())
        .setValue("rolreadonly", user.readOnly())
        .setValue("rolalltables", user.allTables())
        .setValue("rolconfig", formatSettings(user))
        .setValue("useconfig", formatSettings(user))
        .setValue("usesysid", oid)
        .setValue("usename", user.name())
        .setValue("usesuper", user.superuser());
  }

  /** Returns the text of an array of {@code name=value}, or null if the role has no setting. */
  private static @Nullable String formatSettings(User role) {
    return role.settings().isEmpty()
        ? null
        : CatalogRow.formatArray(
            role.settings().entrySet().stream()
                .map(setting -> setting.getKey() + "=" + setting.getValue())
                .sorted());
  }

  private Stream<CatalogRow> describeMemberships(User member) {
    return member.memberships().stream()
        .map(
            grant ->
                new CatalogRow()
                    .setValue("roleid", objects.getOid(grant.roleId()))
                    .setValue("member", objects.getOid(member.id()))
                    .setValue("admin_option", grant.adminOption()));
  }

  private CatalogRow describeDefaultAcl(DefaultAcl entry) {
    DefaultAcl.Scope scope = entry.scope();
    return new CatalogRow()
        .setValue("defaclrole", objects.getOid(scope.ownerId()))
        .setValue(
            "defaclnamespace",
            scope.schemaId() == ObjectIds.NONE ? 0 : objects.getOid(scope.schemaId()))
        .setValue("defaclobjtype", scope.kind() == ObjectKind.SCHEMA ? "n" : "r")
        .setValue("defaclacl", objects.formatAcl(entry.acl()));
  }

  /** Returns the comments of objects of {@code kinds}, and those of their columns. */
  private Stream<CatalogRow> describeComments(Set<ObjectKind> kinds) {
    return objects
        .getState()
        .streamObjects()
        .filter(object -> kinds.contains(object.getKind()))
        .mapMulti(
            (object, rows) -> {
              ObjectProperties properties = object.properties();
              if (properties.comment() != null) {
                rows.accept(describeComment(object, 0, properties.comment()));
              }
              if (object instanceof StoredRelation relation) {
                List<String> names = relation.getColumnNames();
                properties
                    .columnComments()
                    .forEach(
                        (name, text) ->
                            rows.accept(describeComment(object, names.indexOf(name) + 1, text)));
              }
            });
  }

  private CatalogRow describeComment(CatalogObject object, int columnNumber, String text) {
    String catalogName =
        switch (object.getKind()) {
          case DATABASE -> "pg_database";
          case SCHEMA -> "pg_namespace";
          case TABLE, VIEW, MATERIALIZED_VIEW -> "pg_class";
          case ROLE -> "pg_roles";
        };
    return new CatalogRow()
        .setValue("objoid", objects.getOid(object.id()))
        .setValue("classoid", ObjectListing.getSystemTableOid("pg_catalog." + catalogName))
        .setValue("objsubid", columnNumber)
        .setValue("description", text);
  }

  private Stream<CatalogRow> describeRelations(
      ObjectKind kind, String nameColumn, String ownerColumn) {

    return objects
        .streamRelations()
        .filter(relation -> relation.getKind() == kind)
        .map(
            relation ->
                new CatalogRow()
                    .setValue("schemaname", relation.schema())
                    .setValue(nameColumn, relation.name())
                    .setValue(
                        ownerColumn, objects.getRoleName(objects.getOwnerId(relation.stored())))
                    .setValue("hasindexes", relation.hasIndex())
                    .setValue("ispopulated", relation.isPopulated())
                    .setValue("definition", relation.formatDefinition(source)));
  }
}
