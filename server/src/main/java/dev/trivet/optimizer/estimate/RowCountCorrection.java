package dev.trivet.optimizer.estimate;

import dev.trivet.plan.PlanNode;
import java.util.List;

/** What a run has shown: the join of {@code inputs} has {@code factor} times the estimated rows. */
public record RowCountCorrection(List<PlanNode> inputs, double factor) {}
