package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.LongVector;
import dev.trivet.expression.kernel.LongKernels;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.RowFilter;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.expression.value.Comparison;

/** Compares ordered longs. Two branch-free loops serve all six operators. */
final class LongComparisonFilter implements RowFilter {
  private final Comparison comparison;
  private final Operand left;
  private final Operand right;
  private final FlagSelector selector = new FlagSelector();
  private final ResultBuffer buffer = new ResultBuffer();

  LongComparisonFilter(Comparison comparison, Operand left, Operand right) {
    this.comparison = comparison;
    this.left = left;
    this.right = right;
  }

  @Override
  public int refine(Batch batch, int[] selection, int count) {
    LongVector leftVector = (LongVector) left.evaluate(batch, selection, count);
    LongVector rightVector = (LongVector) right.evaluate(batch, selection, count);
    long[] a = leftVector.values();
    long[] b = rightVector.values();
    int kept;
    if (count == batch.rowCount()) {
      long[] flags = buffer.getValues(count);
      LongKernels.compareRows(comparison, a, b, flags, count);
      kept = LongKernels.retainFlaggedRows(flags, selection, count, selector);
    } else {
      kept = retainRows(a, b, selection, count);
    }
    kept = Selections.retainByNull(leftVector, false, selection, kept);
    return Selections.retainByNull(rightVector, false, selection, kept);
  }

  private int retainRows(long[] a, long[] b, int[] selection, int count) {
    return switch (comparison) {
      case EQUAL -> retainEqual(a, b, 0, selection, count);
      case NOT_EQUAL -> retainEqual(a, b, 1, selection, count);
      case LESS -> retainLess(a, b, 0, selection, count);
      case GREATER_OR_EQUAL -> retainLess(a, b, 1, selection, count);
      case GREATER -> retainLess(b, a, 0, selection, count);
      case LESS_OR_EQUAL -> retainLess(b, a, 1, selection, count);
    };
  }

  private static int retainEqual(long[] a, long[] b, int negation, int[] selection, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      selection[kept] = row;
      kept += (int) LongKernels.testEqual(a[row], b[row]) ^ negation;
    }
    return kept;
  }

  private static int retainLess(long[] a, long[] b, int negation, int[] selection, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      selection[kept] = row;
      kept += (int) LongKernels.testLess(a[row], b[row]) ^ negation;
    }
    return kept;
  }
}
