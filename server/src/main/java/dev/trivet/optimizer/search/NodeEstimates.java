package dev.trivet.optimizer.search;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The estimated output rows of plan nodes. One step may build several, and estimates the last. */
final class NodeEstimates {
  private final IdentityHashMap<PlanNode, Double> stepRowCounts = new IdentityHashMap<>();

  void setRowCount(PlanNode stepOutput, double rowCount) {
    stepRowCounts.put(stepOutput, rowCount);
  }

  /** Returns the rows of each node in the tree of {@code root}, parents first. */
  List<Double> listRowCounts(PlanNode root) {
    List<Double> rowCounts = new ArrayList<>();
    collectRowCounts(root, 0, rowCounts);
    return List.copyOf(rowCounts);
  }

  private void collectRowCounts(PlanNode node, double parentRowCount, List<Double> rowCounts) {
    double rowCount = findRowCount(node, parentRowCount);
    rowCounts.add(rowCount);
    node.children().forEach(child -> collectRowCounts(child, rowCount, rowCounts));
  }

  private double findRowCount(PlanNode node, double parentRowCount) {
    Double rowCount = stepRowCounts.get(node);
    if (rowCount != null) {
      return rowCount;
    }
    return node instanceof Project || node instanceof PlanNode.Exchange
        ? findRowCount(node.children().getFirst(), parentRowCount)
        : parentRowCount;
  }
}
