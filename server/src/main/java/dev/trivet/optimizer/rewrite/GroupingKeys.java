package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import org.jspecify.annotations.Nullable;

/** Follows a column down to the aggregates and windows that group by it. */
public final class GroupingKeys {
  private GroupingKeys() {}

  /**
   * Returns whether {@code value} is an output of {@code node} by which an aggregate or a window in
   * it groups.
   */
  public static boolean isGroupingKey(PlanNode node, Expression value) {
    if (!(value instanceof Column column) || !node.outputs().contains(column)) {
      return false;
    }
    for (PlanNode child : node.children()) {
      Column source =
          node instanceof Join join && join.type() != JoinType.FULL
              ? column
              : findSource(node, child, column);
      if (source != null
          && (node instanceof Aggregate
              || node instanceof Window
              || isGroupingKey(child, source))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the column of {@code child} on which a filter acts like one on {@code column} above
   * {@code node}, or null.
   */
  public static @Nullable Column findSource(PlanNode node, PlanNode child, Column column) {
    return switch (node) {
      case Filter _ -> column;
      case Sort sort when !PlanNodes.dropsRows(sort) -> column;
      case Aggregate aggregate when aggregate.keys().contains(column) -> column;
      case Window window when window.partitionKeys().contains(column) -> column;
      case Project project
          when project.expressions().get(column.findIndex(project.outputs()))
              instanceof Column source ->
          source;
      case Union union -> child.outputs().get(column.findIndex(union.outputs()));
      default -> null;
    };
  }
}
