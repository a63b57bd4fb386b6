package dev.trivet.execution.sort;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** The operator of a {@link PlanNode.Sort}. */
public final class SortOperator {
  private SortOperator() {}

  @SuppressWarnings("DoNotCallSuggester")
  public static BatchSink create(
      PlanNode.Sort node, List<Field> inputFields, OperatorContext context, BatchSink downstream) {
    throw new UnsupportedOperationException("sort");
  }
}
