package dev.trivet.pgcatalog;

import dev.trivet.catalog.KeyConstraint;
import dev.trivet.catalog.KeyConstraint.Action;
import dev.trivet.catalog.KeyConstraint.Kind;
import dev.trivet.catalog.KeyConstraint.Reference;
import dev.trivet.catalog.KeyConstraint.Timing;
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
 * A key as the system tables list it. Clients find a primary key or a UNIQUE constraint through its
 * index, so each lists one, although none is stored.
 */
record ListedKey(ObjectListing objects, Relation relation, Table table, KeyConstraint key) {
  static Stream<ListedKey> streamKeys(ObjectListing objects) {
    return objects.getState().tables().values().stream()
        .flatMap(
            table ->
                table.getConstraints().keys().stream()
                    .map(key -> new ListedKey(objects, objects.describeTable(table), table, key)))
        .sorted(Comparator.comparing(listed -> listed.key.name()));
  }

  static Stream<ListedKey> streamIndexes(ObjectListing objects) {
    return streamKeys(objects).filter(listed -> listed.key.reference() == null);
  }

  /** Returns the key whose index has {@code name}, in the first schema of the path that has one. */
  static Optional<ListedKey> findIndex(
      ObjectListing objects, NameResolver resolver, QualifiedName name) {
    String indexName = Identifiers.truncateName(name.name());
    List<ListedKey> candidates =
        streamIndexes(objects).filter(listed -> listed.key.name().equals(indexName)).toList();
    return resolver.listSchemas(name).stream()
        .flatMap(
            schema ->
                candidates.stream().filter(listed -> listed.table.getSchemaId() == schema.id()))
        .findFirst();
  }

  /** Returns a test of whether the name of a key's index denotes it without a schema. */
  static Predicate<ListedKey> createVisibilityTest(ObjectListing objects) {
    Map<String, Set<Integer>> schemaOidsByName =
        streamIndexes(objects)
            .collect(
                Collectors.groupingBy(
                    listed -> listed.key.name(),
                    Collectors.mapping(
                        listed -> listed.relation.schema().oid(), Collectors.toSet())));
    return listed ->
        objects.isVisible(
            listed.getIndex(), schemaOidsByName.getOrDefault(listed.key.name(), Set.of()));
  }

  /** Returns the key that a foreign key refers to, and otherwise this one. */
  ListedKey getUniqueKey() {
    Reference reference = key.reference();
    if (reference == null) {
      return this;
    }
    Table target = (Table) objects.getState().findRelation(reference.tableId()).orElseThrow();
    return new ListedKey(
        objects, objects.describeTable(target), target, reference.findKey(target).orElseThrow());
  }

  /** Returns the index as a relation whose columns are those of the key. */
  Relation getIndex() {
    List<ColumnLayout> columns =
        key.columnNames().stream()
            .map(table.getColumnNames()::indexOf)
            .map(table.layout().columns()::get)
            .toList();
    return new Relation(
        objects.getOids().getIndexOid(table.id(), key.id()),
        relation.schema(),
        key.name(),
        () -> columns,
        columns.size(),
        null);
  }

  /** Returns the row of {@code pg_constraint}. */
  CatalogRow describeConstraint() {
    ListedKey unique = getUniqueKey();
    CatalogRow row =
        new CatalogRow()
            .setValue("oid", objects.getOids().getKeyOid(table.id(), key.id()))
            .setValue("conname", key.name())
            .setValue("connamespace", relation.schema().oid())
            .setValue("contype", key.kind().name().toLowerCase(Locale.ROOT).charAt(0))
            .setValue("condeferrable", key.timing() != Timing.NOT_DEFERRABLE)
            .setValue("condeferred", key.timing() == Timing.INITIALLY_DEFERRED)
            .setValue("conrelid", relation.oid())
            .setValue("conindid", unique.getIndex().oid())
            .setValue("conkey", "{" + formatNumbers(key.columnNames(), ",") + "}")
            .setValue("condef", formatDefinition());
    Reference reference = key.reference();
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
    int columnCount = key.columnNames().size();
    String zeros = String.join(" ", Collections.nCopies(columnCount, "0"));
    String definition =
        "CREATE UNIQUE INDEX %s ON %s USING btree %s"
            .formatted(
                Identifiers.quoteName(key.name()),
                Identifiers.quoteName(relation.schema().name(), table.name()),
                formatNames(key.columnNames()));
    return new CatalogRow()
        .setValue("indexrelid", getIndex().oid())
        .setValue("indrelid", relation.oid())
        .setValue("indnatts", columnCount)
        .setValue("indnkeyatts", columnCount)
        .setValue("indisprimary", key.kind() == Kind.PRIMARY_KEY)
        .setValue("indimmediate", key.timing() == Timing.NOT_DEFERRABLE)
        .setValue("indkey", formatNumbers(key.columnNames(), " "))
        .setValue("indcollation", zeros)
        .setValue("indclass", zeros)
        .setValue("indoption", zeros)
        .setValue("inddef", definition)
        .setValue("schemaname", relation.schema())
        .setValue("tablename", table.name())
        .setValue("indexname", key.name())
        .setValue("indexdef", definition);
  }

  private String formatDefinition() {
    StringBuilder text =
        new StringBuilder(key.kind().formatKeyword() + " " + formatNames(key.columnNames()));
    Reference reference = key.reference();
    if (reference != null) {
      ListedKey unique = getUniqueKey();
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
        + switch (key.timing()) {
          case NOT_DEFERRABLE -> "";
          case DEFERRABLE -> " DEFERRABLE";
          case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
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
