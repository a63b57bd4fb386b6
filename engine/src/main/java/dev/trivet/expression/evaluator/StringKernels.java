package dev.trivet.expression.evaluator;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Strings;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Intrinsic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the most common string functions on whole vectors. */
final class StringKernels {

  private StringKernels() {}

  /** Returns null if {@code call} has no kernel. */
  static @Nullable CompiledExpression findKernel(Call call, List<CompiledExpression> arguments) {
    return switch (call.function()) {
      case Intrinsic.LENGTH, Intrinsic.CHAR_LENGTH, Intrinsic.CHARACTER_LENGTH -> {
        ResultBuffer buffer = new ResultBuffer();
        yield batch ->
            countCharacters(
                (ByteStringVector) arguments.getFirst().evaluate(batch), batch.rowCount(), buffer);
      }
      case Intrinsic.LOWER, Intrinsic.UPPER -> {
        BytesVectorBuilder output = new BytesVectorBuilder();
        boolean upper = call.function() == Intrinsic.UPPER;
        yield batch ->
            changeCase(arguments.getFirst().evaluate(batch), batch.rowCount(), upper, output);
      }
      case Intrinsic.CONCATENATE -> {
        BytesVectorBuilder output = new BytesVectorBuilder();
        yield batch -> {
          Vector left = arguments.getFirst().evaluate(batch);
          Vector right = arguments.getLast().evaluate(batch);
          checkSize(new Batch(batch.rowCount(), left, right));
          output.clear();
          output.appendPairs((ByteStringVector) left, (ByteStringVector) right, batch.rowCount());
          return output.build();
        };
      }
      default -> null;
    };
  }

  private static void checkSize(Batch strings) {
    if (strings.rowCount() > 1
        && BatchSizes.getMaxStringBytes(strings)
            > BufferLimits.getMaxStringBytes(strings.rowCount())) {
      throw new BufferLimits.OverflowException();
    }
  }

  private static Vector countCharacters(ByteStringVector text, int rowCount, ResultBuffer buffer) {
    long[] counts = buffer.getValues(rowCount);
    for (int row = 0; row < rowCount; row++) {
      counts[row] = text.isNull(row) ? 0 : Strings.countCharacters(text, row);
    }
    return new LongVector(counts, text.nulls());
  }

  private static Vector changeCase(
      Vector text, int rowCount, boolean upper, BytesVectorBuilder output) {
    checkSize(new Batch(rowCount, text));
    output.clear();
    output.appendRange(text, 0, rowCount);
    BytesVector result = output.build();
    Strings.chargeLongOperation(output.getStringBytes());
    Strings.changeCase(result.data(), output.getStringBytes(), upper);
    return result;
  }
}
