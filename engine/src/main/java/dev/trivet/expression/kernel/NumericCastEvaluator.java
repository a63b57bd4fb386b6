package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.NumericMath;

/**
 * Casts NUMERIC to a long DECIMAL. Only a value that is rounded or overflows needs a BigDecimal.
 */
public final class NumericCastEvaluator implements CompiledExpression {
  private final CompiledExpression argument;
  private final DataType target;
  private final LongVectorBuilder output = new LongVectorBuilder();

  public NumericCastEvaluator(CompiledExpression argument, DataType target) {
    this.argument = argument;
    this.target = target;
  }

  @Override
  public Vector evaluate(Batch batch) {
    ByteStringVector input = (ByteStringVector) argument.evaluate(batch);
    output.clear();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (input.isNull(row)) {
        output.appendNull();
      } else if (!tryAppendExact(input, row)) {
        NumericMath.append(target, Decimals.read(DataType.NUMERIC, input, row), output);
      }
    }
    return output.build();
  }

  private boolean tryAppendExact(ByteStringVector input, int row) {
    int start = input.getStart(row);
    int length = input.getEnd(row) - start - 1;
    int shift = target.scale() - Byte.toUnsignedInt(input.data()[start]);
    if (shift < 0 || length > Long.BYTES) {
      return false;
    }
    long unscaled = Decimals.readLong(input.data(), start + 1, length);
    long limit = NumericMath.getPowerOfTen(target.precision() - shift);
    if (unscaled <= -limit || unscaled >= limit) {
      return false;
    }
    output.append(unscaled * NumericMath.getPowerOfTen(shift));
    return true;
  }
}
