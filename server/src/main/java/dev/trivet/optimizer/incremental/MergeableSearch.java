package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.Table;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the subplans whose states replace every scan of {@code factTable}. */
record MergeableSearch(
    Table factTable, ColumnAllocator allocator, Predicate<MergeablePlan> isAccepted) {

  List<MergeablePlan> searchPlan(PlanNode plan) {
    List<MergeablePlan> found = coverScans(plan);
    if (found == null) {
      Sort sort = PlanNodes.findResultSort(plan);
      PlanNode rows = sort == null || PlanNodes.dropsRows(sort) ? plan : sort.input();
      found = offerForm(rows, new StateForm.AllRows(rows));
    }
    return found == null ? List.of() : found;
  }

  /** Returns null if a scan of {@code factTable} under {@code node} is in no accepted subplan. */
  private @Nullable List<MergeablePlan> coverScans(PlanNode node) {
    TimeSlice.checkpoint();
    if (Plans.findNodes(node, Scan.class).stream()
        .noneMatch(scan -> scan.tableId() == factTable.id())) {
      return List.of();
    }
    // All uses of a shared input must get the same rows.
    if (node instanceof Scan || (node instanceof Shared && !isRepeatable(node))) {
      return null;
    }
    List<MergeablePlan> found = new ArrayList<>();
    for (PlanNode child : node.children()) {
      List<MergeablePlan> inChild = coverScans(child);
      if (inChild == null) {
        return offerForm(node, findForm(node));
      }
      found.addAll(inChild);
    }
    return found;
  }

  private @Nullable StateForm findForm(PlanNode node) {
    return switch (node) {
      case Aggregate aggregate -> AggregateState.create(aggregate, factTable, allocator);
      case Sort sort when !sort.keys().isEmpty() && sort.limit() < Sort.NO_LIMIT - sort.offset() ->
          new StateForm.TopRows(sort);
      default -> null;
    };
  }

  private @Nullable List<MergeablePlan> offerForm(PlanNode node, @Nullable StateForm form) {
    // The old state and each delta evaluate the input separately.
    if (form == null || !isRepeatable(form.getInput())) {
      return null;
    }
    MergeablePlan subplan = new MergeablePlan(node, form, allocator);
    return isAccepted.test(subplan) ? List.of(subplan) : null;
  }

  private static boolean isRepeatable(PlanNode plan) {
    return Plans.findNodes(plan, PlanNode.class).stream()
        .allMatch(PlanProperties::isOperatorRepeatable);
  }
}
