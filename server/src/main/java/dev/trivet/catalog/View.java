package dev.trivet.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A named query. Tables and views share one namespace.
 *
 * @param sql the text of the query, as it was defined
 * @param dependencies the keys of the tables and views that the query reads
 * @param timeZone the identifier of the zone of its TIMESTAMPTZ literals; null for the reader's
 * @param visibleColumnCounts for each dependency that has gained columns since this view was
 *     defined, the number that it had then. The query sees only those, so its names and {@code *}
 *     keep their meaning.
 * @param resolvedSchemas for each unqualified relation name in {@code sql}, the schema in which the
 *     definition's search path found it
 * @param originalKeys for each dependency that has been renamed, the key that {@code sql} names
 */
public record View(
    String name,
    String sql,
    List<String> columnNames,
    List<String> dependencies,
    @Nullable String timeZone,
    Map<String, Integer> visibleColumnCounts,
    Map<String, String> resolvedSchemas,
    Map<String, String> originalKeys) {
  public View {
    // Stored formats 1 and 2 lack all three maps, and formats 3 and 4 the last two.
    visibleColumnCounts = Objects.requireNonNullElse(visibleColumnCounts, Map.of());
    resolvedSchemas = Objects.requireNonNullElse(resolvedSchemas, Map.of());
    originalKeys = Objects.requireNonNullElse(originalKeys, Map.of());
  }

  public View(String name, String sql, List<String> columnNames, List<String> dependencies) {
    this(name, sql, columnNames, dependencies, null, Map.of(), Map.of(), Map.of());
  }

  /** Returns the present key of the dependency that had {@code originalKey} at the definition. */
  public Optional<String> findDependency(String originalKey) {
    return dependencies.stream()
        .filter(key -> originalKeys.getOrDefault(key, key).equals(originalKey))
        .findAny();
  }

  /** Returns this view such that it sees no column that {@code dependency} gains from now on. */
  public View pinColumns(String dependency, int columnCount) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.putIfAbsent(dependency, columnCount);
    return copyView(name, dependencies, counts, originalKeys);
  }

  /** Returns this view after {@code dependency} has lost a column that the view does not use. */
  public View withoutColumn(String dependency, int columnIndex) {
    Map<String, Integer> counts = new HashMap<>(visibleColumnCounts);
    counts.computeIfPresent(dependency, (_, count) -> columnIndex < count ? count - 1 : count);
    return copyView(name, dependencies, counts, originalKeys);
  }

  View withName(String newName) {
    return copyView(newName, dependencies, visibleColumnCounts, originalKeys);
  }

  View renameDependency(String key, String newKey) {
    if (!dependencies.contains(key)) {
      return this;
    }
    UnaryOperator<String> rename = old -> old.equals(key) ? newKey : old;
    Map<String, Integer> counts = new HashMap<>();
    visibleColumnCounts.forEach((old, count) -> counts.put(rename.apply(old), count));
    Map<String, String> originals = new HashMap<>(originalKeys);
    originals.put(newKey, Objects.requireNonNullElse(originals.remove(key), key));
    return copyView(name, dependencies.stream().map(rename).sorted().toList(), counts, originals);
  }

  private View copyView(
      String newName,
      List<String> keys,
      Map<String, Integer> counts,
      Map<String, String> originals) {
    return new View(newName, sql, columnNames, keys, timeZone, counts, resolvedSchemas, originals);
  }
}
