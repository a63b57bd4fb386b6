package dev.trivet.catalog;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
}
