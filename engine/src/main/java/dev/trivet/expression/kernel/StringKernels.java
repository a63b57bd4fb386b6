package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.LetterCase;
import dev.trivet.expression.value.Strings;
import dev.trivet.plan.Expression.Call;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the most common string functions on whole vectors. */
public final class StringKernels {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private StringKernels() {}

  /** Returns null if {@code call} has no kernel. */
  public static @Nullable CompiledExpression findKernel(
      Call call, List<CompiledExpression> arguments) {
    return switch (CharacterType.getBaseFunction(call.function())) {
      case "length", "char_length", "character_length" -> {
        ResultBuffer buffer = new ResultBuffer();
        yield batch ->
            countCharacters(
                (ByteStringVector) arguments.getFirst().evaluate(batch), batch.rowCount(), buffer);
      }
      case "lower", "upper" -> createCaseKernel(call, arguments.getFirst());
      default -> null;
    };
  }

  /** Counts the bytes that do not continue a UTF-8 character, a word at a time. */
  public static int countCharacters(ByteStringVector text, int row) {
    byte[] data = text.data();
    int end = text.getEnd(row);
    int count = end - text.getStart(row);
    for (int offset = end - count; offset < end; offset += Long.BYTES) {
      long word = ByteRanges.readPrefix(data, offset, end - offset);
      count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    return count;
  }

  private static Vector countCharacters(ByteStringVector text, int rowCount, ResultBuffer buffer) {
    long[] counts = buffer.getValues(rowCount);
    for (int row = 0; row < rowCount; row++) {
      counts[row] = text.isNull(row) ? 0 : countCharacters(text, row);
    }
    return new LongVector(counts, text.nulls());
  }

  private static CompiledExpression createCaseKernel(Call call, CompiledExpression argument) {
    BytesVectorBuilder output = new BytesVectorBuilder();
    String function = CharacterType.getBaseFunction(call.function());
    boolean upper = function.equals("upper");
    CharacterType characterType =
        function.equals(call.function()) ? CharacterType.UNICODE : CharacterType.ASCII;
    return batch ->
        changeCase(
            (ByteStringVector) argument.evaluate(batch),
            batch.rowCount(),
            upper,
            characterType,
            output);
  }

  private static Vector changeCase(
      ByteStringVector text,
      int rowCount,
      boolean upper,
      CharacterType characterType,
      BytesVectorBuilder output) {
    if (rowCount > 1
        && BatchSizes.getMaxStringBytes(new Batch(rowCount, text))
            > BufferLimits.getMaxStringBytes(rowCount)) {
      throw new BufferLimits.OverflowException();
    }
    output.clear();
    output.appendRange(text, 0, rowCount);
    BytesVector result = output.build();
    Strings.chargeLongOperation(output.getStringBytes());
    if (LetterCase.tryConvertInPlace(
        result.data(), output.getStringBytes(), upper, characterType)) {
      return result;
    }

    output.clear();
    for (int row = 0; row < rowCount; row++) {
      if (text.isNull(row)) {
        output.appendNull();
      } else {
        byte[] value = Arrays.copyOfRange(text.data(), text.getStart(row), text.getEnd(row));
        output.append(LetterCase.convertBytes(value, upper, characterType));
      }
    }
    return output.build();
  }
}
