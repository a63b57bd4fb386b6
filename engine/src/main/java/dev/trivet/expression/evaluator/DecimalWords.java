package dev.trivet.expression.evaluator;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.WideIntegers;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Intrinsic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a wide DECIMAL to two BIGINT words and back. Only the optimizer creates these calls. */
public final class DecimalWords {

  private DecimalWords() {}

  /** Returns the high and the low word of the unscaled value. */
  public static List<Expression> splitValue(Expression value) {
    return List.of(
        new Call(Intrinsic.DECIMAL_HIGH_WORD, List.of(value), DataType.BIGINT),
        new Call(Intrinsic.DECIMAL_LOW_WORD, List.of(value), DataType.BIGINT));
  }

  /** Inverts {@link #splitValue}. */
  public static Expression combineWords(List<Column> words, DataType type) {
    return new Call(Intrinsic.DECIMAL_FROM_WORDS, List.copyOf(words), type);
  }

  /** Returns null if {@code call} is none of these conversions. */
  static @Nullable CompiledExpression findKernel(Call call, List<CompiledExpression> arguments) {
    return switch (call.function()) {
      case Intrinsic.DECIMAL_HIGH_WORD, Intrinsic.DECIMAL_LOW_WORD -> {
        WideOperand words = new WideOperand();
        boolean isHigh = call.function() == Intrinsic.DECIMAL_HIGH_WORD;
        yield batch -> {
          Vector values = arguments.getFirst().evaluate(batch);
          words.fetch(values, batch.rowCount());
          return new LongVector(isHigh ? words.highWords : words.lowWords, values.nulls());
        };
      }
      case Intrinsic.DECIMAL_FROM_WORDS ->
          batch -> {
            LongVector high = (LongVector) arguments.getFirst().evaluate(batch);
            LongVector low = (LongVector) arguments.getLast().evaluate(batch);
            return new BytesVector(
                new WideIntegers(high.values(), low.values(), batch.rowCount()), low.nulls());
          };
      default -> null;
    };
  }
}
