package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;

/** Evaluates {@code greatest} or {@code least} of ordered longs. */
public final class LongExtremeEvaluator implements CompiledExpression {
  private final boolean isGreatest;
  private final List<CompiledExpression> arguments;
  private final ResultBuffer buffer = new ResultBuffer();

  public LongExtremeEvaluator(boolean isGreatest, List<CompiledExpression> arguments) {
    this.isGreatest = isGreatest;
    this.arguments = arguments;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    long[] output = buffer.getValues(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    Arrays.fill(output, 0, rowCount, isGreatest ? Long.MIN_VALUE : Long.MAX_VALUE);
    Arrays.fill(nulls, 0, rowCount, true);
    boolean isNullable = true;
    for (CompiledExpression argument : arguments) {
      LongVector input = (LongVector) argument.evaluate(batch);
      long[] values = input.values();
      isNullable &= input.nulls() != null;
      for (int row = 0; row < rowCount; row++) {
        if (!input.isNull(row)) {
          output[row] =
              isGreatest ? Math.max(output[row], values[row]) : Math.min(output[row], values[row]);
          nulls[row] = false;
        }
      }
    }
    for (int row = 0; isNullable && row < rowCount; row++) {
      output[row] = nulls[row] ? 0 : output[row];
    }
    return new LongVector(output, isNullable ? nulls : null);
  }
}
