package dev.trivet.catalog;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A named query. Tables and views share one namespace.
 *
 * @param sql the text of the query
 * @param dependencies the names of the tables and views that the query reads
 * @param timeZone the identifier of the zone of its TIMESTAMPTZ literals; null for the reader's
 * @param visibleColumnCounts for each dependency that has gained columns since this view was
 *     defined, the number that it had then. The query sees only those, so its names and {@code *}
 *     keep their meaning.
 */
public record View(
    String name,
    String sql,
    List<String> columnNames,
    List<String> dependencies,
    @Nullable String timeZone,
    Map<String, Integer> visibleColumnCounts) {
  public View {
    // Stored formats 1 and 2 lack the field.
    visibleColumnCounts = Objects.requireNonNullElse(visibleColumnCounts, Map.of());
  }

  public View(String name, String sql, List<String> columnNames, List<String> dependencies) {
    this(name, sql, columnNames, dependencies, null, Map.of());
  }

  /** Returns this view such that it sees no column that {@code dependency} gains from now on. */
  public View pinColumns(String dependency, int columnCount) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.putIfAbsent(dependency, columnCount);
    return new View(name, sql, columnNames, dependencies, timeZone, counts);
  }

  public View withTimeZone(ZoneId zone) {
    return new View(name, sql, columnNames, dependencies, zone.getId(), visibleColumnCounts);
  }

  /** Returns this view after {@code dependency} has lost a column that the view does not use. */
  public View withoutColumn(String dependency, int columnIndex) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.computeIfPresent(dependency, (_, count) -> columnIndex < count ? count - 1 : count);
    return new View(name, sql, columnNames, dependencies, timeZone, counts);
  }

  /** Returns this view with {@code newSql}, which names {@code dependency} as {@code newName}. */
  public View renameDependency(String dependency, String newName, String newSql) {
    UnaryOperator<String> rename = old -> old.equals(dependency) ? newName : old;
    Map<String, Integer> counts = new HashMap<>();
    visibleColumnCounts.forEach((old, count) -> counts.put(rename.apply(old), count));
    return new View(
        name,
        newSql,
        columnNames,
        dependencies.stream().map(rename).sorted().toList(),
        timeZone,
        counts);
  }
}
