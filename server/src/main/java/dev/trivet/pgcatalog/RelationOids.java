package dev.trivet.pgcatalog;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Schema;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.Strings;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.plan.Expression;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.parser.SqlParser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows in which a cast to {@code regclass}, or {@code to_regclass}, looks up its result. As in
 * {@link PrivilegeAnswers}, a constant name is resolved here, with PostgreSQL's errors.
 */
record RelationOids(CatalogSource source, ObjectListing objects) {
  static final String CAST_NAME = "regclassin";

  /** Folds the case outside the quotes. */
  static final String FUNCTION_BODY =
      """
      (SELECT min(oid) FROM call_rows WHERE object_key =
        lower(split_part($1::text, '"', 1)) || split_part($1::text, '"', 2) ||
        lower(split_part($1::text, '"', 3)) || split_part($1::text, '"', 4) ||
        lower(split_part($1::text, '"', 5)) || split_part($1::text, '"', 6))""";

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
    return objects
        .streamRelations()
        .flatMap(
            relation ->
                Stream.concat(
                        Stream.of(Integer.toString(relation.oid())),
                        objects.listNames(relation).stream())
                    .map(key -> createRow(key, relation.oid())));
  }

  private Optional<Integer> findOid(QualifiedName name, boolean requiresRelation) {
    NameResolver resolver = source.getResolver();
    Optional<String> systemSchema = resolver.findSystemSchema(name);
    if (systemSchema.isPresent()) {
      return Optional.of(ObjectListing.getSystemTableOid(systemSchema.get() + "." + name.name()));
    }
    // Clients name tables of PostgreSQL's catalog that this one lacks.
    Optional<? extends CatalogObject> relation =
        requiresRelation && !isPostgresRelation(name)
            ? Optional.of(resolver.getObject(ObjectKind.TABLE, name))
            : resolver.findRelation(name);
    return relation.map(found -> objects.getOid(found.id()));
  }

  private static boolean isPostgresRelation(QualifiedName name) {
    return (name.schema() == null || name.schema().equals(Schema.CATALOG_NAME))
        && CatalogDefinitions.listPostgresObjects("relations").contains(name.name());
  }

  /** Returns what {@link #FUNCTION_BODY} computes from {@code name}. */
  private static String createKey(String name) {
    String[] parts = name.split("\"", -1);
    return IntStream.range(0, Math.min(6, parts.length))
        .mapToObj(index -> index % 2 == 0 ? Strings.changeCase(parts[index], false) : parts[index])
        .collect(Collectors.joining());
  }

  private static CatalogRow createRow(String key, int oid) {
    return new CatalogRow().setValue("object_key", key).setValue("oid", oid);
  }
}
