package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.planner.Plans;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names that some items of a FROM clause define.
 *
 * @param tables what a qualifier can refer to
 * @param columns what an unqualified name can refer to, in the order of {@code SELECT *}
 */
record Namespace(List<NamedTable> tables, List<NamedColumn> columns) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of());

  /** A column under the name that the FROM clause gives it. */
  record NamedColumn(String name, Column column) {}

  /**
   * {@code schema} is null for an alias, a subquery or a CTE. {@code columnPositions} collects the
   * positions of the references that the table qualifies.
   */
  record NamedTable(
      @Nullable String schema,
      String name,
      List<NamedColumn> columns,
      Set<Integer> columnPositions) {}

  static Namespace of(List<String> names, List<Column> columns) {
    return new Namespace(
        List.of(),
        IntStream.range(0, columns.size())
            .mapToObj(index -> new NamedColumn(names.get(index), columns.get(index)))
            .toList());
  }

  /** Returns the columns as one table, which hides the tables that they came from. */
  Namespace nameTable(@Nullable String schema, String name) {
    return nameTable(schema, name, new HashSet<>());
  }

  Namespace nameTable(@Nullable String schema, String name, Set<Integer> columnPositions) {
    return new Namespace(List.of(new NamedTable(schema, name, columns, columnPositions)), columns);
  }

  /** Returns the tables of both namespaces, with {@code newColumns}. */
  Namespace merge(Namespace other, List<NamedColumn> newColumns) {
    for (NamedTable table : other.tables) {
      if (tables.stream().anyMatch(existing -> isConflict(existing, table))) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "table name \"" + table.name() + "\" specified more than once",
            0);
      }
    }
    return new Namespace(Plans.concatenate(tables, other.tables), newColumns);
  }

  Namespace merge(Namespace other) {
    return merge(other, Plans.concatenate(columns, other.columns));
  }

  /**
   * Returns what a LATERAL item sees after {@code other}. Names may repeat, because the alias of a
   * join can still hide those of {@code other}.
   */
  Namespace appendLateral(Namespace other) {
    return new Namespace(
        Plans.concatenate(tables, other.tables), Plans.concatenate(columns, other.columns));
  }

  Optional<NamedTable> findTable(List<String> qualifiers) {
    int count = qualifiers.size();
    String name =
        Identifiers.resolveName(
            qualifiers.getLast(),
            whole -> tables.stream().anyMatch(table -> table.name().equals(whole)));
    List<NamedTable> matches =
        tables.stream()
            .filter(table -> table.name().equals(name))
            .filter(
                table ->
                    count == 1
                        || Identifiers.truncateName(qualifiers.get(count - 2))
                            .equals(table.schema()))
            .toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous", 0);
    }
    return matches.stream().findFirst();
  }

  static String resolveName(List<NamedColumn> candidates, String identifier) {
    return Identifiers.resolveName(
        identifier, whole -> candidates.stream().anyMatch(column -> column.name().equals(whole)));
  }

  static Optional<Column> findColumn(
      List<NamedColumn> candidates, String identifier, int position) {
    String name = resolveName(candidates, identifier);
    List<NamedColumn> matches =
        candidates.stream().filter(column -> column.name().equals(name)).toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous", position);
    }
    return matches.stream().map(NamedColumn::column).findFirst();
  }

  /** Returns the name of {@code column} for an error message, if this namespace has it. */
  Optional<String> findName(Column column) {
    for (NamedTable table : tables) {
      Optional<String> name = findName(table.columns(), column);
      if (name.isPresent()) {
        return Optional.of(table.name() + "." + name.get());
      }
    }
    return findName(columns, column);
  }

  private static Optional<String> findName(List<NamedColumn> candidates, Column column) {
    return candidates.stream()
        .filter(candidate -> candidate.column().equals(column))
        .map(NamedColumn::name)
        .findFirst();
  }

  private static boolean isConflict(NamedTable first, NamedTable second) {
    return first.name().equals(second.name())
        && (first.schema() == null
            || second.schema() == null
            || first.schema().equals(second.schema()));
  }
}
