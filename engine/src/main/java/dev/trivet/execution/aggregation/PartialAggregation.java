package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.function.Supplier;

/** An aggregate that flushes its groups when it is full, and bypasses them if it gains little. */
final class PartialAggregation implements BatchSink {
  private final ReductionPolicy policy = new ReductionPolicy();
  private final Supplier<GroupStates> statesFactory;
  private final BatchSink downstream;
  private GroupStates states;

  PartialAggregation(
      PlanNode.Aggregate node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    this.downstream = downstream;
    statesFactory = () -> new GroupStates(node, fields, ReductionPolicy.MAX_GROUP_COUNT, context);
    states = statesFactory.get();
  }

  @Override
  public void accept(Batch batch) {
    if (policy.shouldFlush(states.getGroupCount()) || !states.tryReserve(batch.rowCount())) {
      flush();
    }
    if (policy.tryBypass(batch.rowCount())) {
      downstream.accept(states.convertRows(batch));
    } else {
      policy.recordRows(states.add(batch), batch.rowCount());
    }
  }

  @Override
  public void finish() {
    try (GroupStates groups = states) {
      groups.emit(downstream);
    }
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void flush() {
    states.emit(downstream);
    if (policy.recordFlush(states.getGroupCount())) {
      states.close();
      states = statesFactory.get();
    } else {
      states.clear();
    }
  }
}
