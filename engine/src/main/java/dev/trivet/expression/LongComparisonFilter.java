package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.expression.kernel.RowFilter;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.expression.value.Comparison;

/** Compares ordered longs. Two branch-free loops serve all six operators. */
final class LongComparisonFilter implements RowFilter {
  private final Comparison comparison;
  private final Operand left;
  private final Operand right;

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
    int kept =
        switch (comparison) {
          case EQUAL -> retainEqual(a, b, 0, selection, count);
          case NOT_EQUAL -> retainEqual(a, b, 1, selection, count);
          case LESS -> retainLess(a, b, 0, selection, count);
          case GREATER_OR_EQUAL -> retainLess(a, b, 1, selection, count);
          case GREATER -> retainLess(b, a, 0, selection, count);
          case LESS_OR_EQUAL -> retainLess(b, a, 1, selection, count);
        };
    kept = Selections.retainByNull(leftVector, false, selection, kept);
    return Selections.retainByNull(rightVector, false, selection, kept);
  }

  // The tests are bit arithmetic because the JIT compiles a conditional to a branch if the first
  // queries that it profiles have predictable outcomes.

  private static int retainEqual(long[] a, long[] b, int negation, int[] selection, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      long difference = a[row] ^ b[row];
      selection[kept] = row;
      kept += (int) (((difference - 1) & ~difference) >>> 63) ^ negation;
    }
    return kept;
  }

  private static int retainLess(long[] a, long[] b, int negation, int[] selection, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      long x = a[row];
      long y = b[row];
      long difference = x - y;
      selection[kept] = row;
      // The sign of the difference, inverted if the subtraction overflowed.
      kept += (int) ((difference ^ ((x ^ y) & (difference ^ x))) >>> 63) ^ negation;
    }
    return kept;
  }
}
