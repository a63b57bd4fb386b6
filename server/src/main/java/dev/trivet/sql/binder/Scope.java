package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.binder.Namespace.NamedColumn;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression can see: those of its own block, and then those of enclosing ones.
 *
 * @param calls collects the block's aggregate and window calls; null in clauses that allow none
 * @param functionArguments what {@code $n} means in the body of a catalog function; else empty
 * @param unreachable whether the expressions have no row to be evaluated on, because they read an
 *     empty table of {@code pg_catalog}. Clients query such tables with arrays and functions that
 *     Trivet lacks, so here these bind as NULL.
 */
record Scope(
    @Nullable Scope parent,
    Namespace namespace,
    Map<String, Relation> commonTables,
    @Nullable BlockCalls calls,
    List<Expression> functionArguments,
    boolean unreachable) {

  static final Scope EMPTY = ofFunction(List.of());

  static Scope ofFunction(List<Expression> arguments) {
    return new Scope(null, Namespace.EMPTY, Map.of(), null, arguments, false);
  }

  Scope nest(Namespace names) {
    return new Scope(this, names, commonTables, null, functionArguments, unreachable);
  }

  Scope withCommonTables(Map<String, Relation> tables) {
    return new Scope(parent, namespace, tables, calls, functionArguments, unreachable);
  }

  Scope addCommonTable(String name, Relation rows) {
    Map<String, Relation> tables = new HashMap<>(commonTables);
    tables.put(name, rows);
    return withCommonTables(tables);
  }

  Scope withCalls(BlockCalls newCalls) {
    return new Scope(parent, namespace, commonTables, newCalls, functionArguments, unreachable);
  }

  Scope markUnreachableIf(boolean condition) {
    return new Scope(
        parent, namespace, commonTables, calls, functionArguments, unreachable || condition);
  }

  Column resolveColumn(SqlExpression.ColumnName reference) {
    String name = reference.name();
    int position = reference.position();
    if (!reference.qualifiers().isEmpty()) {
      String qualified = reference.qualifiers().getLast() + "." + name;
      return Namespace.findColumn(resolveTable(reference.qualifiers(), position), name, position)
          .orElseThrow(() -> createUndefinedError(qualified, position));
    }
    return streamScopes()
        .flatMap(scope -> Namespace.findColumn(scope.namespace.columns(), name, position).stream())
        .findFirst()
        .orElseThrow(
            () ->
                findTable(List.of(name)).isPresent()
                    ? SqlException.unsupported("a whole-row reference", position)
                    : createUndefinedError("\"" + name + "\"", position));
  }

  /** Returns the columns of the table that {@code qualifiers} names. */
  List<NamedColumn> resolveTable(List<String> qualifiers, int position) {
    Namespace.NamedTable table =
        findTable(qualifiers)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "missing FROM-clause entry for table \"" + qualifiers.getLast() + "\"",
                        position));
    table.columnPositions().add(position);
    return table.columns();
  }

  /** Returns the innermost scope that defines one of {@code columns}, or else this one. */
  Scope findOwner(Collection<Column> columns) {
    return streamScopes()
        .filter(
            scope ->
                columns.stream().anyMatch(column -> scope.namespace.findName(column).isPresent()))
        .findFirst()
        .orElse(this);
  }

  private Optional<Namespace.NamedTable> findTable(List<String> qualifiers) {
    return streamScopes()
        .flatMap(scope -> scope.namespace.findTable(qualifiers).stream())
        .findFirst();
  }

  private Stream<Scope> streamScopes() {
    return Stream.iterate(this, Objects::nonNull, Scope::parent);
  }

  private static SqlException createUndefinedError(String name, int position) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN, "column " + name + " does not exist", position);
  }
}
