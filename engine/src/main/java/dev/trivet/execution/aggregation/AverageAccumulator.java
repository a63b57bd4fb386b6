package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import java.util.List;

/** {@code avg} in one step: the sum, count and division of its {@link Decomposition}. */
final class AverageAccumulator extends Accumulator {
  private final Accumulator sum;
  private final Accumulator count;
  private final CompiledExpression division;

  AverageAccumulator(CallInput input, AggregateCall call, List<Column> columns) {
    super(input);
    Decomposition steps = new Decomposer(call, new ColumnAllocator()).decompose();
    sum = Accumulators.create(steps.partialCalls().getFirst(), columns);
    count = Accumulators.create(steps.partialCalls().getLast(), columns);
    division =
        ExpressionCompiler.compile(
            steps.result(), steps.finalCalls().stream().map(AggregateCall::output).toList());
  }

  @Override
  public void grow(int capacity) {
    sum.grow(capacity);
    count.grow(capacity);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    sum.add(batch, groups);
    count.add(batch, groups);
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    sum.accumulate(group, batch, row);
    count.accumulate(group, batch, row);
  }

  @Override
  public void merge(int target, int source) {
    sum.merge(target, source);
    count.merge(target, source);
  }

  @Override
  public Vector emit(int start, int end) {
    return division.evaluate(new Batch(end - start, sum.emit(start, end), count.emit(start, end)));
  }

  @Override
  public void reset(int start, int end) {
    sum.reset(start, end);
    count.reset(start, end);
  }

  @Override
  public long getRetainedBytes() {
    return sum.getRetainedBytes() + count.getRetainedBytes();
  }
}
