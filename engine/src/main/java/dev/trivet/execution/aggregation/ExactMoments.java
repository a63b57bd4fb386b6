package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.NumericMath;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The state of a variance or standard deviation of exact numbers. */
record ExactMoments(long count, BigDecimal sum, BigDecimal squareSum) {
  static final int SIZE_BYTES = 2 * Reducer.OBJECT_BYTES;

  /** Follows PostgreSQL's numeric_stddev_internal, which also decides the result's scale. */
  @Nullable BigDecimal computeResult(String function) {
    long freedom = function.endsWith("_samp") ? count - 1 : count;
    if (freedom == 0) {
      return null;
    }
    BigDecimal rowCount = BigDecimal.valueOf(count);
    BigDecimal numerator = rowCount.multiply(squareSum).subtract(sum.multiply(sum));
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        NumericMath.divide(numerator, rowCount.multiply(BigDecimal.valueOf(freedom)));
    if (function.startsWith("var_")) {
      return variance;
    }
    MathContext digits =
        new MathContext(variance.precision() + variance.scale() + 2, RoundingMode.DOWN);
    return variance.sqrt(digits).setScale(variance.scale(), RoundingMode.HALF_UP);
  }

  /** Any step of a function (see {@link Decomposer}) whose original argument is exact. */
  static final class MomentReducer implements Reducer<ExactMoments> {
    private final String function;
    private final DataType type;
    private final boolean readsState;

    MomentReducer(String function, DataType type) {
      this.function = function;
      this.type = type;
      readsState = Decomposer.readsState(function);
    }

    @Override
    public ExactMoments read(CallInput input, Batch batch, int row) {
      Vector argument = input.getArgument(batch, 0);
      if (readsState) {
        String[] parts =
            new String(((ByteStringVector) argument).copyValue(row), StandardCharsets.US_ASCII)
                .split(" ", 3);
        return new ExactMoments(
            Long.parseLong(parts[0]), new BigDecimal(parts[1]), new BigDecimal(parts[2]));
      }
      BigDecimal value = Decimals.read(type, argument, row);
      return new ExactMoments(1, value, value.multiply(value));
    }

    @Override
    public ExactMoments combine(ExactMoments first, ExactMoments second) {
      return new ExactMoments(
          first.count + second.count,
          first.sum.add(second.sum),
          first.squareSum.add(second.squareSum));
    }

    @Override
    public void write(ExactMoments state, VectorBuilder results) {
      if (Decomposer.writesState(function)) {
        String text = state.count + " " + state.sum + " " + state.squareSum;
        ((BytesVectorBuilder) results).append(text.getBytes(StandardCharsets.US_ASCII));
        return;
      }
      BigDecimal result = state.computeResult(Decomposer.getBaseFunction(function));
      if (result == null) {
        results.appendNull();
      } else {
        NumericMath.append(DataType.NUMERIC, result, results);
      }
    }

    @Override
    public int getSizeBytes(ExactMoments state) {
      return SIZE_BYTES;
    }
  }
}
