package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The input of an aggregate by several grouping sets: {@code expand} repeats each row for each set.
 *
 * @param seeds the rows that give the empty sets a group, or null
 */
record GroupingSetRows(List<Column> outputs, Expand expand, @Nullable Values seeds) {
  /**
   * Returns null unless the input has that form, and each call reads the same values in all sets.
   */
  static @Nullable GroupingSetRows matchInput(Aggregate aggregate) {
    GroupingSetRows rows =
        switch (aggregate.input()) {
          case Expand only -> new GroupingSetRows(only.outputs(), only, null);
          case Union(List<PlanNode> children, List<Column> columns)
              when children.size() == 2
                  && children.getFirst() instanceof Expand first
                  && children.getLast() instanceof Values last ->
              new GroupingSetRows(columns, first, last);
          default -> null;
        };
    return rows != null
            && PlanNodes.findInputColumns(List.of(), aggregate.calls()).stream()
                .allMatch(operand -> !aggregate.keys().contains(operand) && rows.isOperand(operand))
        ? rows
        : null;
  }

  private boolean isOperand(Column output) {
    return Set.copyOf(selectValues(expand.projections(), List.of(output))).size() == 1
        && (seeds == null
            || selectValues(seeds.rows(), List.of(output)).stream()
                .allMatch(List.of(Constant.ofNull(output.type()))::equals));
  }

  /** Returns the columns below the expansion that {@code keys} have in any set. */
  List<Column> findInputKeys(List<Column> keys) {
    return List.copyOf(
        PlanNodes.findColumns(
            selectValues(expand.projections(), keys).stream().flatMap(List::stream).toList()));
  }

  /** Returns the rows below the expansion, with the outputs {@code operands}. */
  PlanNode appendOperands(List<Column> operands) {
    return Terms.appendColumns(
        expand.input(),
        PlanNodes.mapByIndex(operands, selectValues(expand.projections(), operands).getFirst()));
  }

  /**
   * Repeats {@code groups} for each set, with {@code keys} and with {@code values} as {@code
   * copies}.
   */
  PlanNode expandGroups(
      PlanNode groups,
      List<Column> keys,
      List<Column> values,
      List<Column> copies,
      ColumnAllocator allocator) {
    List<Column> columns = LogicalPlans.concatenate(keys, copies);
    List<List<Expression>> projections =
        selectValues(expand.projections(), keys).stream()
            .map(row -> LogicalPlans.concatenate(row, values))
            .toList();
    if (seeds == null) {
      return new Expand(groups, columns, projections);
    }
    List<Expression> nulls = PlanNodes.substituteAll(values, PlanNodes.mapToNulls(values));
    return new Union(
        List.of(
            new Expand(groups, PlanNodes.copyColumns(columns, allocator), projections),
            new Values(
                PlanNodes.copyColumns(columns, allocator),
                selectValues(seeds.rows(), keys).stream()
                    .map(row -> LogicalPlans.concatenate(row, nulls))
                    .toList())),
        columns);
  }

  private List<List<Expression>> selectValues(List<List<Expression>> rows, List<Column> columns) {
    return rows.stream()
        .map(row -> PlanNodes.substituteAll(columns, PlanNodes.mapByIndex(outputs, row)))
        .toList();
  }
}
