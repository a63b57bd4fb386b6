package dev.trivet.pgcatalog;

import dev.trivet.catalog.StoredRelation;
import java.util.stream.Stream;

/**
 * The rows of {@code pg_rewrite} and {@code pg_depend}. Each view or materialized view has one
 * rule, which depends on whole relations and not on their columns.
 */
record ViewRuleRows(ObjectListing objects) {
  Stream<CatalogRow> describeRules() {
    return streamViews()
        .map(
            view ->
                new CatalogRow()
                    .setValue("oid", Oids.getRuleOid(objects.getOid(view.id())))
                    .setValue("rulename", "_RETURN")
                    .setValue("ev_class", objects.getOid(view.id()))
                    .setValue("ev_type", "1")
                    .setValue("ev_enabled", "O"));
  }

  Stream<CatalogRow> describeDependencies() {
    return streamViews()
        .flatMap(
            view ->
                Stream.concat(
                    Stream.of(describeDependency(view, view.id(), "i")),
                    view.findQuery().orElseThrow().dependencyIds().stream()
                        .distinct()
                        .map(id -> describeDependency(view, id, "n"))));
  }

  private CatalogRow describeDependency(StoredRelation view, long relationId, String type) {
    return new CatalogRow()
        .setValue("classid", ObjectListing.getSystemTableOid("pg_catalog.pg_rewrite"))
        .setValue("objid", Oids.getRuleOid(objects.getOid(view.id())))
        .setValue("objsubid", 0)
        .setValue("refclassid", ObjectListing.getSystemTableOid("pg_catalog.pg_class"))
        .setValue("refobjid", objects.getOid(relationId))
        .setValue("refobjsubid", 0)
        .setValue("deptype", type);
  }

  private Stream<StoredRelation> streamViews() {
    return objects
        .streamRelations()
        .flatMap(relation -> Stream.ofNullable(relation.stored()))
        .filter(relation -> relation.findQuery().isPresent());
  }
}
