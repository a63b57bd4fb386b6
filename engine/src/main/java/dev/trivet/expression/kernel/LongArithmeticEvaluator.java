package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.TypeRanges;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on longs. If the operands' magnitudes prove that no row of the batch can overflow, it
 * runs a branch-free loop over all rows. Otherwise it checks each non-NULL row.
 */
public final class LongArithmeticEvaluator implements CompiledExpression {
  private final LongOperator operator;
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final DataType type;
  private final boolean checked;
  private final long minimum;
  private final long maximum;
  private final ResultBuffer buffer = new ResultBuffer();

  /** {@code checked} is false if every result is known to lie within {@code type}. */
  public LongArithmeticEvaluator(
      LongOperator operator,
      CompiledExpression left,
      CompiledExpression right,
      DataType type,
      boolean checked) {
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.type = type;
    this.checked = checked;
    minimum = TypeRanges.getMinimum(type);
    maximum = TypeRanges.getMaximum(type);
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongVector leftVector = (LongVector) left.evaluate(batch);
    LongVector rightVector = (LongVector) right.evaluate(batch);
    long[] a = leftVector.values();
    long[] b = rightVector.values();
    long[] output = buffer.getValues(rowCount);
    boolean[] nulls = buffer.mergeNulls(leftVector, rightVector, rowCount);
    if (!operator.isRingOperator() || (checked && mayOverflow(a, b, rowCount))) {
      applyChecked(a, b, nulls, output, rowCount);
    } else if (operator == LongOperator.ADD) {
      add(a, b, output, rowCount);
    } else if (operator == LongOperator.SUBTRACT) {
      subtract(a, b, output, rowCount);
    } else {
      multiply(a, b, output, rowCount);
    }
    return new LongVector(output, nulls);
  }

  private boolean mayOverflow(long[] a, long[] b, int rowCount) {
    double leftBound = TypeRanges.getMagnitudeBound(a, rowCount);
    double rightBound = TypeRanges.getMagnitudeBound(b, rowCount);
    double bound =
        operator == LongOperator.MULTIPLY ? leftBound * rightBound : leftBound + rightBound;
    // The margin covers the rounding of the doubles.
    return bound * 1.001 >= Math.min((double) maximum, -(double) minimum);
  }

  private void applyChecked(
      long[] a, long[] b, boolean @Nullable [] nulls, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        long result = operator.apply(a[row], b[row]);
        if (operator.overflows(a[row], b[row]) || result < minimum || result > maximum) {
          throw Errors.createOutOfRange(type);
        }
        output[row] = result;
      }
    }
  }

  private static void add(long[] a, long[] b, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = a[row] + b[row];
    }
  }

  private static void subtract(long[] a, long[] b, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = a[row] - b[row];
    }
  }

  private static void multiply(long[] a, long[] b, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = a[row] * b[row];
    }
  }
}
