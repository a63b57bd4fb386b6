package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.RecursiveTable;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A logical plan without subqueries.
 *
 * @param root a Sort at the root, or directly under a root Project, gives the result's order
 * @param resultColumns the client's columns: distinct outputs of {@code root}
 * @param declaredTypes the type of each result column in PostgreSQL, which omits inferred modifiers
 * @param names the client's name for each result column
 * @param relationIds the tables and views that the text names directly, on which a view depends
 * @param vectorColumns the result columns that hold the text of an {@code int2vector}
 * @param recursiveTables those that {@code root} can scan, each after those that it reads
 * @param guardedQuery if a subquery of {@code root} can raise an error on a row that no outer row
 *     needs, runs slower plans in which it cannot
 * @param isConfidential whether its plan and measurements would reveal rows that a view hides
 */
public record BoundQuery(
    PlanNode root,
    List<Column> resultColumns,
    List<DataType> declaredTypes,
    List<String> names,
    ColumnAllocator allocator,
    Set<Long> relationIds,
    Set<Column> vectorColumns,
    List<RecursiveTable> recursiveTables,
    @Nullable GuardedRetry guardedQuery,
    boolean isConfidential) {
  /** Returns a query of the same statement. {@code plan} must scan no recursive table. */
  public BoundQuery withPlan(PlanNode plan, List<Column> columns) {
    return new BoundQuery(
        plan,
        columns,
        Column.getTypes(columns),
        columns.stream().map(Column::name).toList(),
        allocator,
        relationIds,
        Set.of(),
        List.of(),
        null,
        isConfidential);
  }
}
