package dev.trivet.optimizer.estimate;

import dev.trivet.plan.PlanNode;
import java.util.Set;

/**
 * What a run has shown about the rows of a join.
 *
 * @param join also a single input
 * @param keyInputs those of its inputs that the last join's condition reads
 */
public record RowCountCorrection(
    JoinSignature join, Set<PlanNode> keyInputs, double rowCount, boolean isLowerBound) {
  /** Returns a correction of the set {@code mask}, whose last join reads {@code keyMask}. */
  public static RowCountCorrection of(
      JoinGraph graph, long mask, long keyMask, double rowCount, boolean isLowerBound) {
    return new RowCountCorrection(
        JoinSignature.of(graph, mask),
        JoinSignature.of(graph, keyMask).inputs(),
        rowCount,
        isLowerBound);
  }

  /** Returns the row count to assume in place of {@code estimate}. */
  public double correct(double estimate) {
    return Math.max(isLowerBound ? estimate : 1, rowCount);
  }
}
