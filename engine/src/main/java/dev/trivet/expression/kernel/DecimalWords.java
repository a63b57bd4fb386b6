package dev.trivet.expression.kernel;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a wide DECIMAL to two BIGINT words and back. Only the optimizer creates these calls. */
public final class DecimalWords {
  private static final String HIGH_WORD = "decimal_high_word";
  private static final String LOW_WORD = "decimal_low_word";
  private static final String FROM_WORDS = "decimal_from_words";

  private DecimalWords() {}

  /** Returns the high and the low word of the unscaled value. */
  public static List<Expression> splitValue(Expression value) {
    return List.of(
        new Call(HIGH_WORD, List.of(value), DataType.BIGINT),
        new Call(LOW_WORD, List.of(value), DataType.BIGINT));
  }

  /** Inverts {@link #splitValue}. */
  public static Expression combineWords(List<Column> words, DataType type) {
    return new Call(FROM_WORDS, List.copyOf(words), type);
  }

  /** Returns null if {@code call} is none of these conversions. */
  public static @Nullable CompiledExpression findKernel(
      Call call, List<CompiledExpression> arguments) {
    return switch (call.function()) {
      case HIGH_WORD, LOW_WORD -> {
        WideOperand words = new WideOperand();
        boolean isHigh = call.function().equals(HIGH_WORD);
        yield batch -> {
          Vector values = arguments.getFirst().evaluate(batch);
          words.load(values, batch.rowCount());
          return new LongVector(isHigh ? words.highWords : words.lowWords, values.nulls());
        };
      }
      case FROM_WORDS -> {
        BytesVectorBuilder output = new BytesVectorBuilder();
        yield batch -> {
          LongVector high = (LongVector) arguments.getFirst().evaluate(batch);
          LongVector low = (LongVector) arguments.getLast().evaluate(batch);
          output.clear();
          for (int row = 0; row < batch.rowCount(); row++) {
            if (low.isNull(row)) {
              output.appendNull();
            } else {
              output.appendTwosComplement(high.values()[row], low.values()[row]);
            }
          }
          return output.build();
        };
      }
      default -> null;
    };
  }
}
