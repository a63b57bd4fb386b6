package dev.trivet.sql.planner;

import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Copies logical plans, and checks that a final plan evaluates only one copy of an operator that is
 * not repeatable. Rewrites replace and move operators but keep the columns of leaves, so those
 * columns identify a copy.
 */
public final class PlanCopies {
  private PlanCopies() {}

  /** Returns {@code plan} with each column replaced by {@code mapping}. */
  public static PlanNode copyPlan(
      PlanNode plan, UnaryOperator<Column> mapping, ColumnAllocator allocator) {
    recordExclusiveLeaves(plan, mapping, allocator);
    return ColumnRenamer.rename(plan, mapping);
  }

  /**
   * Detects a rewrite that has omitted or removed a Shared node.
   *
   * @throws IllegalStateException if {@code root} evaluates a non-repeatable operator twice
   */
  public static void checkSingleEvaluation(PlanNode root, ColumnAllocator allocator) {
    Map<Column, Column> evaluatedCopies = new HashMap<>();
    Set<Integer> visitedSharedIds = new HashSet<>();
    Deque<PlanNode> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      PlanNode node = pending.pop();
      // An empty leaf may stand for a pruned subplan, whose columns it then has.
      if (node instanceof PlanNode.Leaf && !PlanProperties.isEmpty(node)) {
        for (Column column : node.outputs()) {
          Column previous = evaluatedCopies.put(allocator.getOriginal(column), column);
          if (previous != null && !previous.equals(column)) {
            throw new IllegalStateException(
                "the plan evaluates a non-repeatable subplan twice, over columns %s and %s"
                    .formatted(previous, column));
          }
        }
      } else if (!(node instanceof PlanNode.Shared shared) || visitedSharedIds.add(shared.id())) {
        pending.addAll(node.children());
      }
    }
  }

  /**
   * Lets a later rewrite evaluate those leaves of shared inputs twice that no non-repeatable
   * operator reads any more, because {@code plan} was pruned.
   */
  public static void releaseRepeatableLeaves(PlanNode plan, ColumnAllocator allocator) {
    releaseRepeatableLeaves(plan, false, allocator);
  }

  private static void releaseRepeatableLeaves(
      PlanNode node, boolean isInSharedInput, ColumnAllocator allocator) {
    if (isInSharedInput && !PlanProperties.isOperatorRepeatable(node)) {
      return;
    }
    if (isInSharedInput && node instanceof PlanNode.Leaf) {
      node.outputs().forEach(allocator::releaseExclusiveCopy);
    }
    for (PlanNode child : node.children()) {
      releaseRepeatableLeaves(child, isInSharedInput || node instanceof PlanNode.Shared, allocator);
    }
  }

  private static void recordExclusiveLeaves(
      PlanNode plan, UnaryOperator<Column> mapping, ColumnAllocator allocator) {
    if (PlanProperties.isOperatorRepeatable(plan)) {
      plan.children().forEach(child -> recordExclusiveLeaves(child, mapping, allocator));
      return;
    }
    for (PlanNode node : Plans.listNodes(plan)) {
      if (node instanceof PlanNode.Leaf) {
        node.outputs()
            .forEach(column -> allocator.recordExclusiveCopy(column, mapping.apply(column)));
      }
    }
  }
}
