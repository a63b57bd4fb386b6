package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.TypeRanges;

/** Evaluates {@link TypeRanges#saturateToTimestamp}. */
public final class SaturatingDateEvaluator implements CompiledExpression {
  private final CompiledExpression argument;
  private final ResultBuffer buffer = new ResultBuffer();

  public SaturatingDateEvaluator(CompiledExpression argument) {
    this.argument = argument;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongVector input = (LongVector) argument.evaluate(batch);
    long[] days = input.values();
    long[] output = buffer.getValues(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = TypeRanges.saturateToTimestamp(days[row]);
    }
    return new LongVector(output, input.nulls());
  }
}
