package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.WideDecimals;

/** Compares values of any type and yields booleans. Filters on longs have kernels of their own. */
public final class ComparisonEvaluator implements CompiledExpression {
  private final Comparison comparison;
  private final boolean nullSafe;
  private final DataType type;
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final ResultBuffer buffer = new ResultBuffer();

  /** If {@code nullSafe}, the result is that of IS NOT DISTINCT FROM. */
  public ComparisonEvaluator(
      Comparison comparison,
      boolean nullSafe,
      DataType type,
      CompiledExpression left,
      CompiledExpression right) {
    this.comparison = comparison;
    this.nullSafe = nullSafe;
    this.type = type;
    this.left = left;
    this.right = right;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Vector a = left.evaluate(batch);
    Vector b = right.evaluate(batch);
    long[] output = buffer.getValues(rowCount);
    boolean[] nulls = buffer.mergeNulls(a, b, rowCount);
    if (type.isOrderedLong()
        && (!nullSafe || nulls == null)
        && a instanceof LongVector leftLongs
        && b instanceof LongVector rightLongs) {
      LongKernels.compareRows(
          comparison, leftLongs.values(), rightLongs.values(), output, rowCount);
      return new LongVector(output, nulls);
    }
    boolean isDecimal = type.kind() == Kind.DECIMAL;
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        output[row] = a.isNull(row) && b.isNull(row) ? 1 : 0;
      } else {
        int order =
            isDecimal ? WideDecimals.compare(a, b, row) : Keys.compare(type, a, row, b, row);
        output[row] = comparison.accepts(order) ? 1 : 0;
      }
    }
    return new LongVector(output, nullSafe ? null : nulls);
  }
}
