package dev.trivet.execution.aggregation;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** Creates the operator of a {@link PlanNode.Aggregate}. */
public final class AggregationOperator {
  private AggregationOperator() {}

  /** A final aggregate without keys always emits one row, so only task 0 may run it. */
  public static BatchSink create(
      PlanNode.Aggregate node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    return node.partial()
        ? new PartialAggregation(node, inputFields, context, downstream)
        : new FinalAggregation(node, inputFields, context, downstream, 0);
  }
}
