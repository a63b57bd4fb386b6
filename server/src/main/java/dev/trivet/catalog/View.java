package dev.trivet.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A named query. Its text keeps the names that it was written with, and {@code dependencyIds} says
 * what they denote, so a rename changes no view.
 *
 * @param sql the text of the query
 * @param dependencies the names by which {@code sql} refers to tables and views, as keys of {@link
 *     RelationKeys}. An unqualified name also appears with the schema that it was found in. Formats
 *     before 6 have only unqualified names.
 * @param dependencyIds the id of each of {@code dependencies}
 * @param timeZone the identifier of the zone of its TIMESTAMPTZ literals; null for the reader's
 * @param visibleColumnCounts for each of {@code dependencies} that has gained columns since this
 *     view was defined, the number that it had then. The query sees only those, so its names and
 *     {@code *} keep their meaning.
 * @param systemVersion the catalog format whose system tables and columns the query sees
 */
public record View(
    long id,
    String name,
    ObjectProperties properties,
    String sql,
    List<String> columnNames,
    List<String> dependencies,
    List<Long> dependencyIds,
    @Nullable String timeZone,
    Map<String, Integer> visibleColumnCounts,
    int systemVersion)
    implements StoredRelation {
  public static final int CURRENT_SYSTEM_VERSION = 8;

  public static final int LAST_FORMAT_WITHOUT_IDS = 5;

  /** Format 5 or 6: a view that format 6 has replaced keeps its derived id. */
  public static final int AMBIGUOUS_SYSTEM_VERSION = -1;

  private static final int LAST_FORMAT_WITHOUT_ZONE = 2;

  public View {
    // Stored formats 1 and 2 lack this component, and those before 6 the other three.
    visibleColumnCounts = Objects.requireNonNullElse(visibleColumnCounts, Map.of());
    id = ObjectIds.deriveId(id, ObjectKind.VIEW, name);
    properties = Objects.requireNonNullElse(properties, ObjectProperties.LEGACY);
    dependencyIds = Objects.requireNonNullElse(dependencyIds, List.of());
    // Stored formats before 7 lack this component.
    systemVersion = systemVersion != 0 ? systemVersion : inferFormat(id, dependencies, timeZone);
  }

  /** Creates a view as catalog format 1 stored it. */
  public View(String name, String sql, List<String> columnNames, List<String> dependencies) {
    this(
        ObjectIds.NONE,
        name,
        ObjectProperties.LEGACY,
        sql,
        columnNames,
        dependencies,
        List.of(),
        null,
        Map.of(),
        LAST_FORMAT_WITHOUT_ZONE);
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.VIEW;
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public Optional<View> findQuery() {
    return Optional.of(this);
  }

  @Override
  public View withProperties(ObjectProperties newProperties) {
    return new View(
        id,
        name,
        newProperties,
        sql,
        columnNames,
        dependencies,
        dependencyIds,
        timeZone,
        visibleColumnCounts,
        systemVersion);
  }

  /**
   * Returns the id of the relation that the text calls {@code name}, after {@code schema} if any.
   */
  public Optional<Long> findDependencyId(@Nullable String schema, String name) {
    return findDependencyId(RelationKeys.createKey(schema, name)).or(() -> findDependencyId(name));
  }

  /** Returns the name that the schema of {@code relationId} had when this view was defined. */
  public String getOriginalSchemaName(long relationId) {
    return IntStream.range(0, dependencyIds.size())
        .filter(index -> dependencyIds.get(index) == relationId)
        .mapToObj(dependencies::get)
        .flatMap(key -> RelationKeys.findQualifier(key).stream())
        .findFirst()
        .orElse(Schema.PUBLIC_NAME);
  }

  Optional<Long> findDependencyId(String writtenName) {
    int index = dependencies.indexOf(writtenName);
    return index < 0 ? Optional.empty() : Optional.of(dependencyIds.get(index));
  }

  /** Returns nothing if the query sees all columns of {@code relationId}. */
  public Optional<Integer> findVisibleColumnCount(long relationId) {
    return findWrittenName(relationId).map(visibleColumnCounts::get);
  }

  /** Returns this view such that it sees no column that {@code relationId} gains from now on. */
  View pinColumns(long relationId, int columnCount) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.putIfAbsent(findWrittenName(relationId).orElseThrow(), columnCount);
    return withDependencies(dependencyIds, counts);
  }

  /** Returns this view after {@code relationId} has lost a column that the view does not use. */
  View withoutColumn(long relationId, int columnIndex) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.computeIfPresent(
        findWrittenName(relationId).orElseThrow(),
        (_, count) -> columnIndex < count ? count - 1 : count);
    return withDependencies(dependencyIds, counts);
  }

  /** Returns this query under the current id, name, properties and columns of {@code relation}. */
  View withIdentityOf(StoredRelation relation) {
    return new View(
        relation.id(),
        relation.name(),
        relation.properties(),
        sql,
        relation.getColumnNames(),
        dependencies,
        dependencyIds,
        timeZone,
        visibleColumnCounts,
        systemVersion);
  }

  /** Returns this view with {@code mapper} applied to its own id and those of its dependencies. */
  View mapRelationIds(UnaryOperator<Long> mapper) {
    return new View(
        mapper.apply(id),
        name,
        properties,
        sql,
        columnNames,
        dependencies,
        dependencyIds.stream().map(mapper).toList(),
        timeZone,
        visibleColumnCounts,
        systemVersion);
  }

  /** Returns this text as a new view would read it, with all columns of its relations. */
  public View unpinColumns() {
    return withDependencies(dependencyIds, Map.of()).withSystemVersion(CURRENT_SYSTEM_VERSION);
  }

  public View withSystemVersion(int newVersion) {
    return new View(
        id,
        name,
        properties,
        sql,
        columnNames,
        dependencies,
        dependencyIds,
        timeZone,
        visibleColumnCounts,
        newVersion);
  }

  public View withSql(String newSql) {
    return new View(
        id,
        name,
        properties,
        newSql,
        columnNames,
        dependencies,
        dependencyIds,
        timeZone,
        visibleColumnCounts,
        systemVersion);
  }

  View withName(String newName) {
    return new View(
        id,
        newName,
        properties,
        sql,
        columnNames,
        dependencies,
        dependencyIds,
        timeZone,
        visibleColumnCounts,
        systemVersion);
  }

  /** A view of a format before 6 lacks them, and its {@code dependencies} are the current names. */
  boolean lacksDependencyIds() {
    return dependencyIds.size() < dependencies.size();
  }

  View resolveDependencies(Map<String, Table> tables, Map<String, View> views) {
    return !lacksDependencyIds()
        ? this
        : withDependencies(
            dependencies.stream()
                .<StoredRelation>map(
                    input -> tables.containsKey(input) ? tables.get(input) : views.get(input))
                .map(input -> input == null ? ObjectIds.NONE : input.id())
                .toList(),
            visibleColumnCounts);
  }

  /** Returns whether {@code stored} is this view with the same query, whatever its properties. */
  boolean hasSameDefinition(View stored) {
    return withDependencies(
            lacksDependencyIds() ? stored.dependencyIds : dependencyIds, visibleColumnCounts)
        .withProperties(stored.properties)
        .equals(stored);
  }

  /**
   * Returns whether {@code other} is this view with the same query, whatever its name. A pin, or
   * the drop of an unused column, keeps the query; only a replacement raises or removes a pinned
   * count.
   */
  boolean hasSameQuery(View other) {
    return id == other.id
        && visibleColumnCounts.entrySet().stream()
            .allMatch(
                pin ->
                    other.visibleColumnCounts.getOrDefault(pin.getKey(), Integer.MAX_VALUE)
                        <= pin.getValue())
        && withIdentityOf(other)
            .withDependencies(dependencyIds, other.visibleColumnCounts)
            .equals(other);
  }

  private Optional<String> findWrittenName(long relationId) {
    int index = dependencyIds.indexOf(relationId);
    return index < 0 ? Optional.empty() : Optional.of(dependencies.get(index));
  }

  private View withDependencies(List<Long> ids, Map<String, Integer> counts) {
    return new View(
        id, name, properties, sql, columnNames, dependencies, ids, timeZone, counts, systemVersion);
  }

  private static int inferFormat(long id, List<String> dependencies, @Nullable String timeZone) {
    if (timeZone == null) {
      return LAST_FORMAT_WITHOUT_ZONE;
    }
    if (dependencies.isEmpty()) {
      // Only derived ids are negative.
      return id < 0 ? AMBIGUOUS_SYSTEM_VERSION : LAST_FORMAT_WITHOUT_IDS + 1;
    }
    return dependencies.stream().anyMatch(key -> RelationKeys.findQualifier(key).isPresent())
        ? LAST_FORMAT_WITHOUT_IDS + 1
        : LAST_FORMAT_WITHOUT_IDS;
  }
}
