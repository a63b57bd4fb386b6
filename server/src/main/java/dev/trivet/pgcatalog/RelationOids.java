package dev.trivet.pgcatalog;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Schema;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.LetterCase;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.plan.Expression;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows in which a cast to {@code regclass}, or {@code to_regclass}, looks up its result. As in
 * {@link PrivilegeAnswers}, a constant name is resolved here, with PostgreSQL's errors.
 */
record RelationOids(CatalogSource source, ObjectListing objects) {
  static final String CAST_NAME = "regclassin";

  /**
   * Folds the case outside the quotes, and escapes what is within them as {@link #escapeName} does.
   */
  static final String FUNCTION_BODY =
      """
      (SELECT min(oid) FROM call_rows WHERE object_key =
        lower(split_part(%1$s, '"', 1) COLLATE "C") ||
        replace(split_part(%1$s, '"', 2), '.', chr(2)) ||
        lower(split_part(%1$s, '"', 3) COLLATE "C") ||
        replace(split_part(%1$s, '"', 4), '.', chr(2)) ||
        lower(split_part(%1$s, '"', 5) COLLATE "C") ||
        replace(split_part(%1$s, '"', 6), '.', chr(2)))"""
          .formatted("replace($1::text, '\"\"', chr(1))");

  static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition("object_key", DataType.TEXT, null),
          new ColumnDefinition("oid", DataType.INTEGER, null));

  static boolean definesFunction(String name, int argumentCount) {
    return argumentCount == 1 && (name.equals(CAST_NAME) || name.equals("to_regclass"));
  }

  Stream<CatalogRow> streamRows(Expression argument, boolean requiresRelation) {
    source.getSnapshot().checkNotBehind();
    String text =
        PrivilegeAnswers.findName(argument).filter(name -> !name.matches("\\d+")).orElse(null);
    if (text != null) {
      return findOid(SqlParser.parseQualifiedName(text), requiresRelation)
          .map(oid -> createRow(createKey(text), oid))
          .stream();
    }
    Map<String, Integer> oidsByKey = new HashMap<>();
    objects
        .streamRelations()
        .forEach(
            relation ->
                listKeys(relation).forEach(key -> oidsByKey.merge(key, relation.oid(), Math::min)));
    // A table or view takes precedence over an index, and an ambiguous key denotes no index.
    Map<String, Set<Integer>> indexOidsByKey = new HashMap<>();
    Predicate<ListedConstraint> isIndexVisible = ListedConstraint.createVisibilityTest(objects);
    for (ListedConstraint listed : ListedConstraint.streamIndexes(objects).toList()) {
      Relation index = listed.getIndex();
      List<String> keys = listKeys(index);
      if (isIndexVisible.test(listed)) {
        keys.add(escapeName(index.name()));
      }
      keys.forEach(
          key -> indexOidsByKey.computeIfAbsent(key, _ -> new HashSet<>()).add(index.oid()));
    }
    indexOidsByKey.forEach(
        (key, oids) -> {
          if (oids.size() == 1) {
            oidsByKey.putIfAbsent(key, oids.iterator().next());
          }
        });
    return oidsByKey.entrySet().stream().map(entry -> createRow(entry.getKey(), entry.getValue()));
  }

  private List<String> listKeys(Relation relation) {
    List<String> keys = new ArrayList<>(objects.listNames(relation));
    keys.add(Integer.toString(relation.oid()));
    return keys;
  }

  /** Returns what {@code regclassout} gives for the relation {@code text}, if that exists. */
  Optional<String> normalizeName(String text, boolean requiresRelation) {
    Optional<String> key =
        text.matches("\\d+|-")
            ? Optional.of(text)
            : findOid(SqlParser.parseQualifiedName(text), requiresRelation).map(String::valueOf);
    return key.flatMap(this::findName);
  }

  private Optional<String> findName(String oid) {
    Predicate<Relation> hasOid = relation -> oid.equals(Integer.toString(relation.oid()));
    return objects
        .streamRelations()
        .filter(hasOid)
        .findAny()
        .map(relation -> formatName(relation, objects.isVisible(relation)))
        .or(
            () ->
                ListedConstraint.streamIndexes(objects)
                    .filter(listed -> hasOid.test(listed.getIndex()))
                    .findAny()
                    .map(
                        listed ->
                            formatName(
                                listed.getIndex(),
                                ListedConstraint.createVisibilityTest(objects).test(listed))));
  }

  private static String formatName(Relation relation, boolean isVisible) {
    return isVisible
        ? Identifiers.quoteName(relation.name())
        : Identifiers.quoteName(relation.schema().name(), relation.name());
  }

  private Optional<Integer> findOid(QualifiedName name, boolean requiresRelation) {
    NameResolver resolver = source.getResolver();
    Optional<String> systemSchema = resolver.findSystemSchema(name);
    if (systemSchema.isPresent()) {
      return Optional.of(ObjectListing.getSystemTableOid(systemSchema.get() + "." + name.name()));
    }
    Optional<Integer> oid =
        resolver
            .findRelation(name)
            .map(relation -> objects.getOid(relation.id()))
            .or(
                () ->
                    ListedConstraint.findIndex(objects, resolver, name)
                        .map(listed -> listed.getIndex().oid()));
    // Clients name tables of PostgreSQL's catalog that this one lacks.
    return oid.isEmpty() && requiresRelation && !isPostgresRelation(name)
        ? Optional.of(objects.getOid(resolver.getObject(ObjectKind.TABLE, name).id()))
        : oid;
  }

  private static boolean isPostgresRelation(QualifiedName name) {
    return (name.schema() == null || name.schema().equals(Schema.CATALOG_NAME))
        && CatalogDefinitions.listPostgresObjects("relations").contains(name.name());
  }

  /** Returns what {@link #FUNCTION_BODY} computes from {@code name}. */
  private static String createKey(String name) {
    String[] parts = name.replace("\"\"", "\1").split("\"", -1);
    return IntStream.range(0, Math.min(6, parts.length))
        .mapToObj(
            index ->
                index % 2 == 0
                    ? LetterCase.convert(parts[index], false, CharacterType.ASCII)
                    : escapeName(parts[index]))
        .collect(Collectors.joining());
  }

  /** Returns one part of a lookup key, which has no quote and no dot. */
  static String escapeName(String name) {
    return name.replace('"', '\1').replace('.', '\2');
  }

  private static CatalogRow createRow(String key, int oid) {
    return new CatalogRow().setValue("object_key", key).setValue("oid", oid);
  }
}
