package dev.trivet.execution.window;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** The operator of a {@link PlanNode.Window}. */
public final class WindowOperator {
  private WindowOperator() {}

  @SuppressWarnings("DoNotCallSuggester")
  public static BatchSink create(
      PlanNode.Window node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    throw new UnsupportedOperationException("window");
  }
}
