package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.ColumnRenamer;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.Subquery;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A table that a FROM clause names directly, whose primary key determines its other columns. As in
 * PostgreSQL, a block that groups by {@code key} may read all {@code columns}.
 */
record PrimaryKeyScan(List<Column> key, List<Column> columns) {
  /** {@code columns} are those of a scan of {@code table}. */
  static Optional<PrimaryKeyScan> findScan(Table table, List<Column> columns) {
    return table
        .findGroupingKey()
        .map(
            key ->
                new PrimaryKeyScan(
                    table.findColumnIndexes(key).stream().map(columns::get).toList(), columns));
  }

  /**
   * Returns {@code sets} with the columns that they determine and that {@code outputs} read, which
   * divide no group.
   */
  static List<List<Expression>> addDependentKeys(
      List<List<Expression>> sets,
      List<PrimaryKeyScan> scans,
      List<Expression> outputs,
      PlanContext plans) {
    List<Column> dependents =
        scans.stream()
            .filter(scan -> sets.stream().allMatch(set -> set.containsAll(scan.key)))
            .flatMap(scan -> scan.columns.stream())
            .toList();
    if (dependents.isEmpty()) {
      return sets;
    }
    Set<Column> readColumns = new HashSet<>();
    outputs.forEach(output -> collectColumns(output, plans, readColumns));
    // A column that only some sets have is NULL in the groups of the others.
    sets.forEach(set -> set.forEach(readColumns::remove));
    List<Expression> added =
        List.copyOf(dependents.stream().filter(readColumns::contains).toList());
    return sets.stream().map(set -> Plans.concatenate(set, added)).toList();
  }

  private static void collectColumns(
      Expression expression, PlanContext plans, Set<Column> columns) {
    for (Column column : Expressions.findColumns(expression)) {
      Subquery subquery = plans.findSubquery(column);
      if (columns.add(column) && subquery != null) {
        PlanNode _ =
            ColumnRenamer.rename(
                subquery.plan(),
                read -> {
                  columns.add(read);
                  return read;
                });
        collectColumns(subquery.expression(), plans, columns);
      }
    }
  }
}
