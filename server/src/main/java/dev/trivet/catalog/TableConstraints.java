package dev.trivet.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The defaults, constraints and column ids of a table.
 *
 * @param defaults by column name
 */
public record TableConstraints(
    Map<String, ColumnDefault> defaults,
    @JsonProperty("keys") List<Constraint> entries,
    ColumnIds columnIds) {
  public static final TableConstraints NONE =
      new TableConstraints(Map.of(), List.of(), ColumnIds.INITIAL);

  public TableConstraints {
    // Formats 1 to 6 have none.
    columnIds = Objects.requireNonNullElse(columnIds, ColumnIds.INITIAL);
  }

  /** An expression that each statement binds again. Its literals are read in {@code timeZone}. */
  public record ColumnDefault(String sql, String timeZone) {}

  /** A null {@code value} removes the column's default. */
  public TableConstraints withDefault(String columnName, @Nullable ColumnDefault value) {
    Map<String, ColumnDefault> changed = new HashMap<>(defaults);
    changed.compute(columnName, (_, _) -> value);
    return new TableConstraints(Map.copyOf(changed), entries, columnIds);
  }

  public TableConstraints withColumnIds(ColumnIds newIds) {
    return new TableConstraints(defaults, entries, newIds);
  }

  public Optional<Constraint> findEntry(String name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findAny();
  }

  public Optional<Constraint> findEntry(long id) {
    return entries.stream().filter(entry -> entry.id() == id).findAny();
  }

  public boolean hasEnforcedEntry() {
    return entries.stream().anyMatch(Constraint::isEnforced);
  }

  public Optional<Constraint> findPrimaryKey() {
    return entries.stream().filter(entry -> entry.kind() == Constraint.Kind.PRIMARY_KEY).findAny();
  }

  public TableConstraints addEntry(Constraint entry) {
    return new TableConstraints(
        defaults, Stream.concat(entries.stream(), Stream.of(entry)).toList(), columnIds);
  }

  public TableConstraints removeEntries(Predicate<Constraint> isRemoved) {
    return new TableConstraints(
        defaults, entries.stream().filter(isRemoved.negate()).toList(), columnIds);
  }

  public TableConstraints mapEntries(UnaryOperator<Constraint> mapper) {
    return new TableConstraints(defaults, entries.stream().map(mapper).toList(), columnIds);
  }

  boolean hasForeignKey() {
    return !entries.isEmpty() && entries.stream().anyMatch(entry -> entry.reference() != null);
  }

  TableConstraints renameColumn(String name, String newName) {
    return withDefault(name, null)
        .withDefault(newName, defaults.get(name))
        .mapEntries(entry -> entry.mapColumnNames(old -> old.equals(name) ? newName : old));
  }

  TableConstraints dropColumn(String name) {
    return withDefault(name, null).removeEntries(entry -> entry.columnNames().contains(name));
  }
}
