package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.Expression;
import dev.trivet.plan.ExpressionSize;
import java.util.List;

/**
 * Each evaluator's share of the buffer memory of the expressions that it was compiled with.
 *
 * @param rowCount the most rows, or cached results, for which an evaluator keeps buffers
 * @param stringBytes the most bytes that an evaluator's results for several rows may have
 */
public record BufferLimits(int rowCount, int stringBytes) {
  /** Bound by a {@link BatchSlicer} while it evaluates a slice. */
  public static final ScopedValue<BufferLimits> CURRENT = ScopedValue.newInstance();

  private static final int VALUE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 32 << 20);
  private static final int STRING_BYTES = 4 << 20;

  /** Such a buffer is no larger than its evaluator, and fewer rows would not amortize a call. */
  private static final int MIN_ROW_COUNT = 64;

  /** For callers that bound their batches themselves. */
  private static final BufferLimits UNLIMITED =
      new BufferLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Makes the {@link BatchSlicer} repeat the evaluation with fewer rows. */
  public static final class OverflowException extends TrivetException {
    public OverflowException() {
      super(SqlState.OUT_OF_MEMORY, "the results for a batch exceed an expression's buffers");
    }
  }

  public static BufferLimits of(List<Expression> expressions) {
    ExpressionSize size = ExpressionSize.of(expressions);
    long rowBytes = Math.max(1, size.getTermCount()) * ExpressionSize.ROW_BYTES_PER_TERM;
    return new BufferLimits(
        (int) Math.max(MIN_ROW_COUNT, VALUE_BYTES / rowBytes),
        (int) (STRING_BYTES / Math.max(2, size.getStringBufferCount())));
  }

  /**
   * Evaluates the elements of one row. No {@link OverflowException} is thrown, because the {@link
   * BatchSlicer} could not divide them.
   */
  public static Vector evaluateElements(CompiledExpression expression, Batch elements) {
    return ScopedValue.where(CURRENT, new BufferLimits(getCurrent().rowCount, Integer.MAX_VALUE))
        .call(() -> expression.evaluate(elements));
  }

  static BufferLimits getCurrent() {
    return CURRENT.orElse(UNLIMITED);
  }

  /** Returns the limit on one evaluator's results for a batch. A single row has none. */
  public static int getMaxStringBytes(int batchRowCount) {
    return batchRowCount > 1 ? getCurrent().stringBytes : Integer.MAX_VALUE;
  }
}
