package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** The operator of a {@link PlanNode.Sort}. */
public final class SortOperator implements BatchSink {
  private final ExternalSorter sorter;
  private final BatchSink downstream;

  private SortOperator(ExternalSorter sorter, BatchSink downstream) {
    this.sorter = sorter;
    this.downstream = downstream;
  }

  public static BatchSink create(
      PlanNode.Sort node, List<Field> inputFields, OperatorContext context, BatchSink downstream) {
    BatchSink limited = new LimitSink(node.offset(), node.limit(), downstream);
    if (node.keys().isEmpty() || node.limit() == 0) {
      return limited;
    }
    long keptRowCount = node.offset() + Math.min(node.limit(), Long.MAX_VALUE - node.offset());
    RowOrder order = RowOrder.of(node.keys(), node.input().outputs());
    return new SortOperator(
        new ExternalSorter(Field.getTypes(inputFields), order, keptRowCount, context), limited);
  }

  @Override
  public void accept(Batch batch) {
    sorter.add(batch);
  }

  @Override
  public void finish() {
    try (sorter;
        BatchReader reader = sorter.openReader()) {
      reader.transferTo(downstream);
    }
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }
}
