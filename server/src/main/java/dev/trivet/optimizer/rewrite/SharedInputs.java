package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.sql.planner.PlanCopies;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides which common table expressions are computed once, and which once for each use. */
public final class SharedInputs {
  private SharedInputs() {}

  /**
   * Inlines each input that has one use, or that only scans and filters: predicates then reach its
   * scans, and a second scan costs less than storing the rows.
   */
  public static PlanNode inlineCheapInputs(PlanNode root, RuleContext context) {
    Map<Integer, Integer> useCounts = new HashMap<>();
    countUses(root, useCounts);
    return inlineReferences(
        root,
        shared ->
            useCounts.getOrDefault(shared.id(), 0) == 1 || isCheapAndDeterministic(shared.input()),
        context.getAllocator());
  }

  /**
   * Replaces each reference that {@code isSelected} by a copy of its subplan. That must be
   * repeatable, unless the reference is the only one.
   */
  public static PlanNode inlineReferences(
      PlanNode root, Predicate<Shared> isSelected, ColumnAllocator allocator) {
    return PlanNodes.transformBottomUp(
        root,
        node ->
            node instanceof Shared shared && isSelected.test(shared)
                ? copyInput(shared, allocator)
                : node);
  }

  private static PlanNode copyInput(Shared shared, ColumnAllocator allocator) {
    PlanNode input = shared.input();
    if (PlanProperties.isRepeatable(input)) {
      // Pruning may have removed the operator that was not repeatable when the binder copied it.
      shared.outputs().forEach(allocator::releaseExclusiveCopy);
    }
    if (input.outputs().equals(shared.outputs())) {
      return input;
    }
    return PlanCopies.copyUpToReferences(
        input, PlanNodes.createCopyMapping(mapToOutputs(shared), allocator), allocator);
  }

  /** Maps each output of the subplan to that of the reference. */
  static Map<Column, Column> mapToOutputs(Shared shared) {
    Map<Column, Column> outputs = new HashMap<>();
    List<Column> inputColumns = shared.input().outputs();
    for (int index = 0; index < inputColumns.size(); index++) {
      outputs.put(inputColumns.get(index), shared.outputs().get(index));
    }
    return outputs;
  }

  private static void countUses(PlanNode node, Map<Integer, Integer> useCounts) {
    // The uses inside an input that is computed once count once.
    if (node instanceof Shared shared
        && useCounts.merge(shared.id(), 1, Integer::sum) > 1
        && !isCheapAndDeterministic(shared.input())) {
      return;
    }
    node.children().forEach(child -> countUses(child, useCounts));
  }

  /**
   * Returns whether computing {@code node} again is exact, and costs less than storing its rows.
   */
  public static boolean isCheapAndDeterministic(PlanNode node) {
    return switch (node) {
      case Shared _ -> true;
      case Scan _, Values _, Filter _, Project _, Union _ ->
          PlanProperties.isOperatorRepeatable(node)
              && node.children().stream().allMatch(SharedInputs::isCheapAndDeterministic);
      default -> false;
    };
  }
}
