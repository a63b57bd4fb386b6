package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** An aggregate that flushes its groups when it is full, and bypasses them if it gains little. */
final class PartialAggregation implements BatchSink {
  private final ReductionPolicy policy = new ReductionPolicy();
  private final GroupStates states;
  private final BatchSink downstream;

  PartialAggregation(
      PlanNode.Aggregate node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    this.downstream = downstream;
    states = new GroupStates(node, fields, ReductionPolicy.MAX_GROUP_COUNT, context);
  }

  @Override
  public void accept(Batch batch) {
    if (policy.isSampleUnreduced(states.getGroupCount()) || !states.tryReserve(batch.rowCount())) {
      policy.recordFlush(states.getGroupCount());
      states.emit(downstream);
      states.clear();
    }
    if (policy.tryBypass(batch.rowCount())) {
      downstream.accept(states.convertRows(batch));
    } else {
      policy.recordRows(states.add(batch), batch.rowCount());
    }
  }

  @Override
  public void finish() {
    try (states) {
      states.emit(downstream);
    }
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }
}
