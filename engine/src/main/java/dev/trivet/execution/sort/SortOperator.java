package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** The operator of a {@link PlanNode.Sort} with one input. */
public final class SortOperator implements BatchSink {
  private final ParallelSort sort;
  private final BatchSink input;
  private final BatchSink downstream;

  private SortOperator(ParallelSort sort, BatchSink downstream) {
    this.sort = sort;
    this.downstream = downstream;
    input = sort.openInput();
  }

  public static BatchSink create(
      PlanNode.Sort node, List<Field> inputFields, OperatorContext context, BatchSink downstream) {
    return comparesRows(node)
        ? new SortOperator(new ParallelSort(node, inputFields, context), downstream)
        : new LimitSink(node.offset(), node.limit(), downstream);
  }

  /** Returns whether {@code node} does more than skip and count rows. */
  public static boolean comparesRows(PlanNode.Sort node) {
    return !node.keys().isEmpty() && node.limit() > 0;
  }

  @Override
  public void accept(Batch batch) {
    input.accept(batch);
  }

  @Override
  public void finish() {
    input.finish();
    sort.emitRows(downstream, Runnable::run);
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }
}
