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
  /**
   * @param scope the root of the plan, or of the shared subplan, that contains {@code node}
   * @param isExclusive whether a non-repeatable operator of that scope reads {@code node}
   */
  private record Visit(PlanNode node, PlanNode scope, boolean isExclusive) {}

  private PlanCopies() {}

  /** Returns {@code plan} and its shared subplans with each column replaced by {@code mapping}. */
  public static PlanNode copyPlan(
      PlanNode plan, UnaryOperator<Column> mapping, ColumnAllocator allocator) {
    recordExclusiveLeaves(plan, mapping, allocator, true, false);
    return ColumnRenamer.rename(plan, mapping);
  }

  /** Like {@link #copyPlan}, but the copy refers to the same shared subplans. */
  public static PlanNode copyUpToReferences(
      PlanNode plan, UnaryOperator<Column> mapping, ColumnAllocator allocator) {
    recordExclusiveLeaves(plan, mapping, allocator, false, false);
    return ColumnRenamer.renameUpToReferences(plan, mapping);
  }

  /**
   * Detects a rewrite that has omitted or removed a Shared node.
   *
   * @throws IllegalStateException if {@code root} evaluates a non-repeatable operator twice
   */
  public static void checkSingleEvaluation(PlanNode root, ColumnAllocator allocator) {
    Map<Column, Column> evaluatedCopies = new HashMap<>();
    Map<Column, PlanNode> exclusiveScopes = new HashMap<>();
    Set<Integer> visitedSharedIds = new HashSet<>();
    Deque<Visit> pending = new ArrayDeque<>(List.of(new Visit(root, root, false)));
    while (!pending.isEmpty()) {
      Visit visit = pending.pop();
      PlanNode node = visit.node();
      // An empty leaf may stand for a pruned subplan, whose columns it then has.
      if (node instanceof PlanNode.Leaf && !PlanProperties.isEmpty(node)) {
        for (Column column : node.outputs()) {
          Column previous =
              evaluatedCopies.computeIfAbsent(allocator.getOriginal(column), _ -> column);
          if (!previous.equals(column)
              || (visit.isExclusive()
                  && !exclusiveScopes
                      .computeIfAbsent(column, _ -> visit.scope())
                      .equals(visit.scope()))) {
            throw new IllegalStateException(
                "the plan evaluates a non-repeatable subplan twice, over columns %s and %s"
                    .formatted(previous, column));
          }
        }
      } else if (!(node instanceof PlanNode.Shared shared)) {
        boolean isExclusive = visit.isExclusive() || !PlanProperties.isOperatorRepeatable(node);
        node.children().forEach(child -> pending.add(new Visit(child, visit.scope(), isExclusive)));
      } else if (visitedSharedIds.add(shared.id())) {
        pending.add(new Visit(shared.input(), shared.input(), false));
      }
    }
  }

  private static void recordExclusiveLeaves(
      PlanNode node,
      UnaryOperator<Column> mapping,
      ColumnAllocator allocator,
      boolean copiesSharedInputs,
      boolean isAlreadyExclusive) {
    boolean isExclusive = isAlreadyExclusive || !PlanProperties.isOperatorRepeatable(node);
    if (isExclusive && node instanceof PlanNode.Leaf) {
      node.outputs()
          .forEach(column -> allocator.recordExclusiveCopy(column, mapping.apply(column)));
    } else if (copiesSharedInputs || !(node instanceof PlanNode.Shared)) {
      for (PlanNode child : node.children()) {
        recordExclusiveLeaves(child, mapping, allocator, copiesSharedInputs, isExclusive);
      }
    }
  }
}
