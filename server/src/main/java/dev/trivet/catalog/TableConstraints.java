package dev.trivet.catalog;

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
 * The defaults, keys and column ids of a table.
 *
 * @param defaults by column name
 */
public record TableConstraints(
    Map<String, ColumnDefault> defaults, List<KeyConstraint> keys, ColumnIds columnIds) {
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
    return new TableConstraints(Map.copyOf(changed), keys, columnIds);
  }

  public TableConstraints withColumnIds(ColumnIds newIds) {
    return new TableConstraints(defaults, keys, newIds);
  }

  public Optional<KeyConstraint> findKey(String name) {
    return keys.stream().filter(key -> key.name().equals(name)).findAny();
  }

  public Optional<KeyConstraint> findPrimaryKey() {
    return keys.stream().filter(key -> key.kind() == KeyConstraint.Kind.PRIMARY_KEY).findAny();
  }

  public TableConstraints addKey(KeyConstraint key) {
    return new TableConstraints(
        defaults, Stream.concat(keys.stream(), Stream.of(key)).toList(), columnIds);
  }

  public TableConstraints removeKeys(Predicate<KeyConstraint> isRemoved) {
    return new TableConstraints(
        defaults, keys.stream().filter(isRemoved.negate()).toList(), columnIds);
  }

  public TableConstraints mapKeys(UnaryOperator<KeyConstraint> mapper) {
    return new TableConstraints(defaults, keys.stream().map(mapper).toList(), columnIds);
  }

  boolean hasForeignKey() {
    return !keys.isEmpty() && keys.stream().anyMatch(key -> key.reference() != null);
  }

  TableConstraints renameColumn(String name, String newName) {
    return withDefault(name, null)
        .withDefault(newName, defaults.get(name))
        .mapKeys(key -> key.mapColumnNames(old -> old.equals(name) ? newName : old));
  }

  TableConstraints dropColumn(String name) {
    return withDefault(name, null).removeKeys(key -> key.columnNames().contains(name));
  }
}
