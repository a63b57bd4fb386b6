package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.NullMasks;
import dev.trivet.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** A CASE of longs with one condition, whose results may both be evaluated for all rows. */
public final class BlendEvaluator implements CompiledExpression {
  private final CompiledExpression condition;
  private final CompiledExpression result;
  private final CompiledExpression otherwise;
  private final ResultBuffer buffer = new ResultBuffer();
  private final ResultBuffer flagBuffer = new ResultBuffer();
  private final NullMasks nullMasks = new NullMasks();

  public BlendEvaluator(
      CompiledExpression condition, CompiledExpression result, CompiledExpression otherwise) {
    this.condition = condition;
    this.result = result;
    this.otherwise = otherwise;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    long[] flags = flagTrueRows((LongVector) condition.evaluate(batch), rowCount);
    LongVector values = (LongVector) result.evaluate(batch);
    LongVector others = (LongVector) otherwise.evaluate(batch);
    long[] output = buffer.getValues(rowCount);
    LongKernels.blendRows(flags, values.values(), others.values(), output, rowCount);
    return new LongVector(output, blendNulls(flags, values.nulls(), others.nulls(), rowCount));
  }

  private long[] flagTrueRows(LongVector booleans, int rowCount) {
    long[] values = booleans.values();
    boolean[] nulls = booleans.nulls();
    if (nulls == null) {
      return values;
    }
    long[] flags = nullMasks.computeMasks(nulls, rowCount);
    for (int row = 0; row < rowCount; row++) {
      flags[row] = values[row] & ~flags[row];
    }
    return flags;
  }

  @SuppressWarnings("ShortCircuitBoolean") // The flags are unpredictable.
  private boolean @Nullable [] blendNulls(
      long[] flags, boolean @Nullable [] nulls, boolean @Nullable [] otherNulls, int rowCount) {
    if (nulls == null && otherNulls == null) {
      return null;
    }
    boolean[] noNulls = flagBuffer.getNulls(rowCount);
    boolean[] first = nulls == null ? noNulls : nulls;
    boolean[] second = otherNulls == null ? noNulls : otherNulls;
    boolean[] output = buffer.getNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = second[row] ^ ((first[row] ^ second[row]) & (((int) flags[row] & 1) != 0));
    }
    return output;
  }
}
