package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.Expression.Constant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Repeats a constant. The arrays are filled once, so kernels need no variants for constants. */
public final class ConstantEvaluator implements CompiledExpression {
  private final Constant constant;
  private final @Nullable Dictionary dictionary;
  private Vector vector;
  private int capacity;

  public ConstantEvaluator(Constant constant) {
    this.constant = constant;
    Bytes bytes = constant.bytesValue();
    dictionary =
        constant.type().isLong() ? null : Dictionary.of(bytes == null ? List.of() : List.of(bytes));
    vector = new LongVector(new long[0], null);
    capacity = -1;
  }

  @Override
  public Vector evaluate(Batch batch) {
    if (capacity < batch.rowCount()) {
      capacity = Math.max(batch.rowCount(), capacity * 2);
      long[] values = HeapAccount.allocateLongs(capacity);
      Arrays.fill(values, Objects.requireNonNullElse(constant.longValue(), 0L));
      boolean[] nulls = null;
      if (constant.isNull()) {
        nulls = new boolean[capacity];
        Arrays.fill(nulls, true);
      }
      vector =
          dictionary == null
              ? new LongVector(values, nulls)
              : new DictionaryVector(values, dictionary, nulls);
    }
    return vector;
  }
}
