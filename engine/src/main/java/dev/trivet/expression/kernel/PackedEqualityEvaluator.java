package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.StringPacker;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Comparison;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code =} or {@code <>} on strings, by their words if the right operand is packed. */
public final class PackedEqualityEvaluator implements CompiledExpression {
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final CompiledExpression byteComparison;
  private final long equalResult;
  private final ResultBuffer buffer = new ResultBuffer();
  private @Nullable StringPacker packer;

  /** {@code type} must be canonical. */
  public PackedEqualityEvaluator(
      Comparison comparison, DataType type, CompiledExpression left, CompiledExpression right) {
    this.left = left;
    this.right = right;
    equalResult = comparison.accepts(0) ? 1 : 0;
    byteComparison =
        new ComparisonEvaluator(
            comparison,
            /* nullSafe= */ false,
            type,
            pair -> pair.getColumn(0),
            pair -> pair.getColumn(1));
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Vector first = left.evaluate(batch);
    Vector second = right.evaluate(batch);
    PackedStrings packed = second instanceof BytesVector flat ? flat.getPacked() : null;
    if (packed == null) {
      return byteComparison.evaluate(new Batch(rowCount, first, second));
    }
    if (packer == null || !packer.hasLayout(packed.layout())) {
      packer = new StringPacker(packed.layout());
    }
    long[][] firstWords = packer.pack((ByteStringVector) first, rowCount);
    long[] output = buffer.getValues(rowCount);
    Arrays.fill(output, 0, rowCount, 0);
    for (int word = 0; word < firstWords.length; word++) {
      addDifferences(firstWords[word], packed.words()[word], output, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      output[row] = ((output[row] | -output[row]) >>> (Long.SIZE - 1)) ^ equalResult;
    }
    return new LongVector(output, buffer.mergeNulls(first, second, rowCount));
  }

  private static void addDifferences(long[] first, long[] second, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] |= first[row] ^ second[row];
    }
  }
}
