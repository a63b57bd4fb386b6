package dev.trivet.pgcatalog;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Constraint.Action;
import dev.trivet.catalog.Constraint.Kind;
import dev.trivet.catalog.Constraint.Reference;
import dev.trivet.catalog.Constraint.Timing;
import dev.trivet.catalog.Table;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A constraint as the system tables list it. Clients find a primary key or a UNIQUE constraint
 * through its index, so each lists one, although none is stored.
 */
record ListedConstraint(
    ObjectListing objects, Relation relation, Table table, Constraint constraint) {
  static Stream<ListedConstraint> streamConstraints(ObjectListing objects) {
    return objects.getState().tables().values().stream()
        .flatMap(
            table ->
                table.getConstraints().entries().stream()
                    .map(
                        entry ->
                            new ListedConstraint(
                                objects, objects.describeTable(table), table, entry)))
        .sorted(Comparator.comparing(listed -> listed.constraint.name()));
  }

  static Stream<ListedConstraint> streamIndexes(ObjectListing objects) {
    return streamConstraints(objects).filter(listed -> listed.constraint.isUniqueKey());
  }

  /** Returns the key whose index has {@code name}, in the first schema of the path that has one. */
  static Optional<ListedConstraint> findIndex(
      ObjectListing objects, NameResolver resolver, QualifiedName name) {
    String indexName = Identifiers.truncateName(name.name());
    List<ListedConstraint> candidates =
        streamIndexes(objects)
            .filter(listed -> listed.constraint.name().equals(indexName))
            .toList();
    return resolver.listSchemas(name).stream()
        .flatMap(
            schema ->
                candidates.stream().filter(listed -> listed.table.getSchemaId() == schema.id()))
        .findFirst();
  }

  /** Returns a test of whether the name of a key's index denotes it without a schema. */
  static Predicate<ListedConstraint> createVisibilityTest(ObjectListing objects) {
    Map<String, Set<Integer>> schemaOidsByName =
        streamIndexes(objects)
            .collect(
                Collectors.groupingBy(
                    listed -> listed.constraint.name(),
                    Collectors.mapping(
                        listed -> listed.relation.schema().oid(), Collectors.toSet())));
    return listed ->
        objects.isVisible(
            listed.getIndex(), schemaOidsByName.getOrDefault(listed.constraint.name(), Set.of()));
  }

  /** Returns the key that a foreign key refers to, and otherwise this one. */
  ListedConstraint getUniqueKey() {
    Reference reference = constraint.reference();
    if (reference == null) {
      return this;
    }
    Table target = (Table) objects.getState().findRelation(reference.tableId()).orElseThrow();
    return new ListedConstraint(
        objects, objects.describeTable(target), target, reference.findKey(target).orElseThrow());
  }

  /** Returns the index as a relation whose columns are those of the key. */
  Relation getIndex() {
    List<ColumnLayout> columns =
        constraint.columnNames().stream()
            .map(table.getColumnNames()::indexOf)
            .map(table.layout().columns()::get)
            .toList();
    return new Relation(
        objects.getOids().getIndexOid(table.id(), constraint.id()),
        relation.schema(),
        constraint.name(),
        () -> columns,
        columns.size(),
        null);
  }

  /** Returns the row of {@code pg_constraint}. */
  CatalogRow describeConstraint() {
    ListedConstraint unique = getUniqueKey();
    CatalogRow row =
        new CatalogRow()
            .setValue("oid", objects.getOids().getKeyOid(table.id(), constraint.id()))
            .setValue("conname", constraint.name())
            .setValue("connamespace", relation.schema().oid())
            .setValue("contype", constraint.kind().name().toLowerCase(Locale.ROOT).charAt(0))
            .setValue("condeferrable", constraint.timing() != Timing.NOT_DEFERRABLE)
            .setValue("condeferred", constraint.timing() == Timing.INITIALLY_DEFERRED)
            .setValue("conrelid", relation.oid())
            .setValue("conindid", constraint.condition() == null ? unique.getIndex().oid() : 0)
            .setValue("conenforced", constraint.isEnforced())
            .setValue("convalidated", constraint.enforcement() == Constraint.Enforcement.ENFORCED)
            .setValue("connoinherit", constraint.condition() == null)
            .setValue("conbin", constraint.condition() == null ? null : formatCondition())
            .setValue(
                "conkey",
                constraint.columnNames().isEmpty()
                    ? null
                    : "{" + formatNumbers(constraint.columnNames(), ",") + "}")
            .setValue("condef", formatDefinition());
    Reference reference = constraint.reference();
    if (reference == null) {
      return row.setValue("confupdtype", " ")
          .setValue("confdeltype", " ")
          .setValue("confmatchtype", " ");
    }
    return row.setValue("confrelid", unique.relation.oid())
        .setValue("confupdtype", getActionCode(reference.rules().onUpdate()))
        .setValue("confdeltype", getActionCode(reference.rules().onDelete()))
        .setValue("confmatchtype", reference.rules().matchesFully() ? "f" : "s")
        .setValue(
            "confkey",
            "{" + unique.formatNumbers(reference.listColumnNames(unique.table), ",") + "}");
  }

  /** Returns the row of {@code pg_index} and of {@code pg_indexes}. */
  CatalogRow describeIndex() {
    int columnCount = constraint.columnNames().size();
    String zeros = String.join(" ", Collections.nCopies(columnCount, "0"));
    String definition =
        "CREATE UNIQUE INDEX %s ON %s USING btree %s%s"
            .formatted(
                Identifiers.quoteName(constraint.name()),
                Identifiers.quoteName(relation.schema().name(), table.name()),
                formatNames(constraint.columnNames()),
                formatNullsClause());
    return new CatalogRow()
        .setValue("indexrelid", getIndex().oid())
        .setValue("indrelid", relation.oid())
        .setValue("indnatts", columnCount)
        .setValue("indnkeyatts", columnCount)
        .setValue("indnullsnotdistinct", constraint.nullsNotDistinct())
        .setValue("indisprimary", constraint.kind() == Kind.PRIMARY_KEY)
        .setValue("indimmediate", constraint.timing() == Timing.NOT_DEFERRABLE)
        .setValue("indkey", formatNumbers(constraint.columnNames(), " "))
        .setValue("indcollation", zeros)
        .setValue("indclass", zeros)
        .setValue("indoption", zeros)
        .setValue("inddef", definition)
        .setValue("schemaname", relation.schema())
        .setValue("tablename", table.name())
        .setValue("indexname", constraint.name())
        .setValue("indexdef", definition);
  }

  /** Returns the parenthesized text of a CHECK. */
  String formatCondition() {
    return "(" + constraint.formatCondition(Identifiers::quoteName) + ")";
  }

  private String formatNullsClause() {
    return constraint.nullsNotDistinct() ? " NULLS NOT DISTINCT" : "";
  }

  private String formatDefinition() {
    StringBuilder text =
        new StringBuilder(constraint.kind().formatKeyword() + formatNullsClause() + " ")
            .append(
                constraint.condition() == null
                    ? formatNames(constraint.columnNames())
                    : formatCondition());
    Reference reference = constraint.reference();
    if (reference != null) {
      ListedConstraint unique = getUniqueKey();
      Relation target = unique.relation;
      text.append(" REFERENCES ")
          .append(
              objects.isVisible(target)
                  ? Identifiers.quoteName(target.name())
                  : Identifiers.quoteName(target.schema().name(), target.name()))
          .append(formatNames(reference.listColumnNames(unique.table)))
          .append(reference.rules().matchesFully() ? " MATCH FULL" : "")
          .append(formatAction("UPDATE", reference.rules().onUpdate()))
          .append(formatAction("DELETE", reference.rules().onDelete()));
    }
    return text
        + switch (constraint.timing()) {
          case NOT_DEFERRABLE -> "";
          case DEFERRABLE -> " DEFERRABLE";
          case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
        }
        + switch (constraint.enforcement()) {
          case NOT_ENFORCED -> reference == null ? " NOT ENFORCED" : "";
          case NOT_VALID -> " NOT VALID";
          case ENFORCED -> "";
        };
  }

  private static String formatAction(String event, Action action) {
    return action == Action.NO_ACTION ? "" : " ON " + event + " " + action.formatKeyword();
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(Identifiers::quoteName).collect(Collectors.joining(", ", "(", ")"));
  }

  private String formatNumbers(List<String> columnNames, String separator) {
    return columnNames.stream()
        .map(name -> Integer.toString(table.getColumnNames().indexOf(name) + 1))
        .collect(Collectors.joining(separator));
  }

  private static String getActionCode(Action action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
      case SET_DEFAULT -> "d";
    };
  }
}
