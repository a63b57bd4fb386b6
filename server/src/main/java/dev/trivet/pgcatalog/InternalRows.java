package dev.trivet.pgcatalog;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Permission;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.sql.binder.NameResolver;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of {@code pg_internal}, an unlisted schema that the catalog functions read. */
record InternalRows(CatalogSource source, ObjectListing objects) {
  private static final int DATABASE_OID = 1;

  Stream<CatalogRow> getRows(String tableName) {
    return switch (tableName) {
      case "relations" -> describeRelations();
      case "own_privileges" -> describePrivileges(source.getNames().session().getUserName());
      default -> objects.getRoleOids().keySet().stream().flatMap(this::describePrivileges);
    };
  }

  private Stream<CatalogRow> describeRelations() {
    NameResolver names = source.getNames();
    List<String> searched = names.getSearchedSchemas(true);
    return objects.getRelations().stream()
        .map(
            relation ->
                new CatalogRow()
                    .setValue("oid", relation.oid())
                    .setValue("schema_name", relation.schema().name())
                    .setValue("name", relation.name())
                    .setValue(
                        "is_visible",
                        names
                            .findRelation(searched, relation.name())
                            .map(RelationName::schema)
                            .equals(Optional.of(relation.schema().name())))
                    .setValue("definition", relation.viewDefinition())
                    .setValue(
                        "stored_bytes",
                        relation.table() == null ? 0 : relation.table().getStoredBytes()));
  }

  private Stream<CatalogRow> describePrivileges(String role) {
    Stream.Builder<CatalogRow> rows = Stream.builder();
    rows.add(describeObject(role, DATABASE_OID, CatalogObject.DATABASE, false));
    objects
        .getSchemas()
        .forEach(
            schema ->
                rows.add(
                    describeObject(
                        role,
                        schema.oid(),
                        CatalogObject.ofSchema(schema.name()),
                        schema.acl() == null)));
    objects
        .getRelations()
        .forEach(
            relation ->
                rows.add(
                    describeObject(
                        role, relation.oid(), relation.getObject(), relation.acl() == null)));
    return rows.build();
  }

  private CatalogRow describeObject(String role, int oid, CatalogObject object, boolean isSystem) {
    Stream<Privilege> granted =
        isSystem
            ? Stream.of(Privilege.USAGE, Privilege.SELECT)
            : object.kind().getPrivileges().stream()
                .filter(
                    privilege ->
                        new Permission(role, object, privilege)
                            .isGranted(source.getSnapshot().getState()));
    // TEMP is the short form of TEMPORARY, and no list of privileges is empty.
    String pattern =
        granted
            .map(privilege -> "|" + privilege.name().replace("TEMPORARY", "TEMP"))
            .collect(Collectors.joining("", "^$", ""));
    return new CatalogRow()
        .setValue("role_name", role)
        .setValue("role_oid", objects.getRoleOids().get(role))
        .setValue("oid", oid)
        .setValue("pattern", pattern);
  }
}
