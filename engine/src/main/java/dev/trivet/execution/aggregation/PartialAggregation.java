package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** An aggregate that flushes its groups when it is full, and bypasses them if it gains little. */
final class PartialAggregation implements BatchSink {
  /** With more groups than this, nearly every lookup misses the processor's caches. */
  private static final int MAX_GROUP_COUNT = 1 << 18;

  /** Enough uniformly random keys to tell whether there are many more than the table can hold. */
  private static final int SAMPLE_GROUP_COUNT = 1 << 15;

  /** The sample's rows per group if the keys are about four times {@link #MAX_GROUP_COUNT}. */
  private static final double MIN_SAMPLE_REDUCTION = 1.015;

  private static final double MIN_REDUCTION = 1.25;

  /** After a useless attempt, this many times its rows bypass the table before the next one. */
  private static final int BYPASS_FACTOR = 32;

  private final GroupStates states;
  private final BatchSink downstream;
  private long aggregatedRowCount;
  private long bypassRowCount;

  PartialAggregation(
      PlanNode.Aggregate node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    this.downstream = downstream;
    states = new GroupStates(node, fields, MAX_GROUP_COUNT, context);
  }

  @Override
  public void accept(Batch batch) {
    if (bypassRowCount <= 0 && (isSampleUnreduced() || !states.tryReserve(batch.rowCount()))) {
      flush();
    }
    if (bypassRowCount > 0) {
      bypassRowCount -= batch.rowCount();
      downstream.accept(states.convertRows(batch));
    } else {
      states.add(batch);
      aggregatedRowCount += batch.rowCount();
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

  private boolean isSampleUnreduced() {
    return states.getGroupCount() >= SAMPLE_GROUP_COUNT
        && aggregatedRowCount < states.getGroupCount() * MIN_SAMPLE_REDUCTION;
  }

  private void flush() {
    if (aggregatedRowCount < states.getGroupCount() * MIN_REDUCTION) {
      bypassRowCount = aggregatedRowCount * BYPASS_FACTOR;
    }
    aggregatedRowCount = 0;
    states.emit(downstream);
    states.clear();
  }
}
