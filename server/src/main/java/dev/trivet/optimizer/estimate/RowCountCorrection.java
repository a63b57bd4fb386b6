package dev.trivet.optimizer.estimate;

import dev.trivet.plan.PlanNode;
import java.util.Set;

/**
 * What a run has shown about the rows of a join.
 *
 * @param inputs the join's inputs, from {@link JoinGraph#identifyInputs}; one for a single input
 * @param keyInputs those of them that the last join's condition reads
 */
public record RowCountCorrection(
    Set<PlanNode> inputs, Set<PlanNode> keyInputs, double rowCount, boolean isLowerBound) {
  /** Returns the row count to assume in place of {@code estimate}. */
  public double correct(double estimate) {
    return Math.max(isLowerBound ? estimate : 1, rowCount);
  }
}
