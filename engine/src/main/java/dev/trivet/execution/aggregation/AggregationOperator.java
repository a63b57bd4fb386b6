package dev.trivet.execution.aggregation;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** Creates the operator of a {@link PlanNode.Aggregate}. */
public final class AggregationOperator {
  private AggregationOperator() {}

  /** Creates the operator of a final aggregate. */
  public static PartitionSink createFinal(
      PlanNode.Aggregate node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    return new FinalAggregation(node, inputFields, context, downstream, 0);
  }

  /** Returns whether keys of {@code keyFields} always index a small array. */
  public static boolean hasFewGroups(List<Field> keyFields) {
    return keyFields.stream().allMatch(RowLayout::isPacked)
        && keyFields.stream().mapToInt(RowLayout::getFieldBits).sum() <= GroupIndex.MIN_DIRECT_BITS;
  }

  /** A final aggregate without keys always emits one row, so only task 0 may run it. */
  public static BatchSink create(
      PlanNode.Aggregate node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    return node.partial()
        ? new PartialAggregation(node, inputFields, context, downstream)
        : createFinal(node, inputFields, context, downstream);
  }
}
