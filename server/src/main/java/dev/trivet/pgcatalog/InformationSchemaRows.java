package dev.trivet.pgcatalog;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of schema {@code information_schema}, which lists only what the role has a privilege on.
 */
record InformationSchemaRows(CatalogSource source, ObjectListing objects) {
  private static final int MICROSECOND_DIGITS = 6;

  Stream<CatalogRow> getRows(String tableName) {
    return switch (tableName) {
      case "schemata" ->
          objects
              .streamSchemas()
              .filter(schema -> isVisible(schema.stored()))
              .map(this::describeSchema);
      case "tables" -> streamVisibleRelations().map(this::describeRelation);
      case "views" ->
          streamVisibleRelations()
              .filter(Relation::isView)
              .map(
                  view ->
                      describeRelation(view)
                          .setValue("view_definition", view.formatDefinition(source)));
      case "columns" -> streamVisibleRelations().flatMap(this::describeColumns);
      case "table_constraints" -> streamVisibleConstraints().map(this::describeConstraint);
      case "key_column_usage" ->
          streamVisibleConstraints()
              .filter(listed -> listed.constraint().condition() == null)
              .flatMap(listed -> describeConstraintColumns(listed, listed));
      case "check_constraints" ->
          streamVisibleConstraints()
              .filter(listed -> listed.constraint().condition() != null)
              .map(
                  listed ->
                      describeConstraint(listed)
                          .setValue("check_clause", listed.formatCondition()));
      case "constraint_column_usage" ->
          ListedConstraint.streamConstraints(objects)
              .filter(listed -> isVisible(listed.getUniqueKey().table()))
              .flatMap(listed -> describeConstraintColumns(listed, listed.getUniqueKey()));
      case "referential_constraints" ->
          streamVisibleConstraints()
              .filter(listed -> listed.constraint().reference() != null)
              .map(this::describeReference);
      case "table_privileges" ->
          streamRelations().flatMap(relation -> describeGrants(relation, true));
      case "role_table_grants" ->
          streamRelations().flatMap(relation -> describeGrants(relation, false));
      case "enabled_roles" ->
          streamEnabledRoles().map(role -> new CatalogRow().setValue("role_name", role.name()));
      case "applicable_roles" -> streamEnabledRoles().flatMap(this::describeMemberships);
      case "character_sets" -> Stream.of(new CatalogRow());
      default -> Stream.empty();
    };
  }

  /** The SQL standard has no materialized views, so PostgreSQL omits them here. */
  private Stream<Relation> streamRelations() {
    return objects
        .streamRelations()
        .filter(relation -> relation.getKind() != ObjectKind.MATERIALIZED_VIEW);
  }

  private Stream<Relation> streamVisibleRelations() {
    return streamRelations().filter(relation -> isVisible(relation.stored()));
  }

  private boolean isVisible(@Nullable CatalogObject object) {
    return object == null || source.getAccess().hasAnyPrivilege(object);
  }

  /** Returns the grants from or to a role whose privileges the current one has. */
  private Stream<CatalogRow> describeGrants(Relation relation, boolean includesPublic) {
    return Stream.ofNullable(relation.stored())
        .flatMap(
            stored ->
                stored.getAcl().grants().stream()
                    .filter(
                        grant ->
                            isEnabledRole(grant.grantorId())
                                || isEnabledRole(grant.granteeId())
                                || (includesPublic && grant.granteeId() == ObjectIds.PUBLIC_ROLE))
                    .map(
                        grant ->
                            describeRelation(relation)
                                .setValue("grantor", objects.getRoleName(grant.grantorId()))
                                .setValue("grantee", objects.getRoleName(grant.granteeId()))
                                .setValue("privilege_type", grant.privilege())
                                .setValue(
                                    "is_grantable",
                                    grant.grantable()
                                            || source
                                                .getAccess()
                                                .hasPrivilege(
                                                    grant.granteeId(), stored, Privilege.OWN)
                                        ? "YES"
                                        : "NO")
                                .setValue(
                                    "with_hierarchy",
                                    grant.privilege() == Privilege.SELECT ? "YES" : "NO")));
  }

  private Stream<ListedConstraint> streamVisibleConstraints() {
    return ListedConstraint.streamConstraints(objects).filter(listed -> isVisible(listed.table()));
  }

  private CatalogRow describeConstraint(ListedConstraint listed) {
    Constraint key = listed.constraint();
    String nullsDistinct = key.nullsNotDistinct() ? "NO" : "YES";
    return describeRelation(listed.relation())
        .setValue("constraint_catalog", source.getDatabaseName())
        .setValue("constraint_schema", listed.relation().schema())
        .setValue("constraint_name", key.name())
        .setValue("constraint_type", key.kind().formatKeyword())
        .setValue("is_deferrable", key.timing() == Constraint.Timing.NOT_DEFERRABLE ? "NO" : "YES")
        .setValue(
            "initially_deferred",
            key.timing() == Constraint.Timing.INITIALLY_DEFERRED ? "YES" : "NO")
        .setValue("enforced", key.isEnforced() ? "YES" : "NO")
        .setValue("nulls_distinct", key.kind() == Constraint.Kind.UNIQUE ? nullsDistinct : null);
  }

  /** Returns a row of {@code constraint} for each column of {@code owner}. */
  private Stream<CatalogRow> describeConstraintColumns(
      ListedConstraint constraint, ListedConstraint owner) {
    Constraint key = owner.constraint();
    return IntStream.range(0, key.columnNames().size())
        .mapToObj(
            index ->
                describeConstraint(constraint)
                    .setValue("table_schema", owner.relation().schema())
                    .setValue("table_name", owner.relation().name())
                    .setValue("column_name", key.columnNames().get(index))
                    .setValue("ordinal_position", index + 1)
                    .setValue(
                        "position_in_unique_constraint",
                        key.reference() == null
                            ? null
                            : key.reference().keyPositions().get(index) + 1));
  }

  private CatalogRow describeReference(ListedConstraint listed) {
    Constraint.Rules rules = Objects.requireNonNull(listed.constraint().reference()).rules();
    ListedConstraint unique = listed.getUniqueKey();
    return describeConstraint(listed)
        .setValue("unique_constraint_catalog", source.getDatabaseName())
        .setValue("unique_constraint_schema", unique.relation().schema())
        .setValue("unique_constraint_name", unique.constraint().name())
        .setValue("match_option", rules.matchesFully() ? "FULL" : "NONE")
        .setValue("update_rule", rules.onUpdate().formatKeyword())
        .setValue("delete_rule", rules.onDelete().formatKeyword());
  }

  private Stream<User> streamEnabledRoles() {
    return objects.streamRoles().filter(role -> isEnabledRole(role.id()));
  }

  private Stream<CatalogRow> describeMemberships(User member) {
    return member.memberships().stream()
        .map(
            grant ->
                new CatalogRow()
                    .setValue("grantee", member.name())
                    .setValue("role_name", objects.getRoleName(grant.roleId()))
                    .setValue("is_grantable", grant.adminOption() ? "YES" : "NO"));
  }

  private boolean isEnabledRole(long roleId) {
    return objects
        .getState()
        .findRole(roleId)
        .filter(role -> source.getAccess().hasPrivilege(role, Privilege.USAGE))
        .isPresent();
  }

  private CatalogRow describeSchema(Namespace schema) {
    return new CatalogRow()
        .setValue("catalog_name", source.getDatabaseName())
        .setValue("schema_name", schema)
        .setValue("schema_owner", objects.getRoleName(objects.getOwnerId(schema.stored())));
  }

  private CatalogRow describeRelation(Relation relation) {
    boolean isInsertable = relation.stored() instanceof Table;
    String permanentType = relation.isView() ? "VIEW" : "BASE TABLE";
    return new CatalogRow()
        .setValue("table_catalog", source.getDatabaseName())
        .setValue("table_schema", relation.schema())
        .setValue("table_name", relation.name())
        .setValue("table_type", relation.schema().isTemporary() ? "LOCAL TEMPORARY" : permanentType)
        .setValue("is_insertable_into", isInsertable ? "YES" : "NO");
  }

  private Stream<CatalogRow> describeColumns(Relation relation) {
    List<ColumnLayout> columns = relation.columns().get();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                describeType(describeRelation(relation), columns.get(index).type())
                    .setValue("column_name", columns.get(index).name())
                    .setValue("ordinal_position", index + 1)
                    .setValue("column_default", relation.formatDefault(columns.get(index).name()))
                    .setValue("is_nullable", columns.get(index).notNull() ? "NO" : "YES"));
  }

  private CatalogRow describeType(CatalogRow row, DataType type) {
    row.setValue("data_type", type.isArray() ? "ARRAY" : PgType.of(type).getSqlName())
        .setValue("udt_catalog", source.getDatabaseName())
        .setValue(
            "udt_name",
            type.isArray()
                ? "_" + PgType.of(type.getElementType()).getInternalName()
                : PgType.of(type).getInternalName());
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
      case BOOLEAN, TEXT, UUID, UNKNOWN, ARRAY -> row;
    };
  }

  private static CatalogRow describeNumber(
      CatalogRow row, @Nullable Integer precision, int radix, @Nullable Integer scale) {
    return row.setValue("numeric_precision", precision)
        .setValue("numeric_precision_radix", radix)
        .setValue("numeric_scale", scale);
  }
}
