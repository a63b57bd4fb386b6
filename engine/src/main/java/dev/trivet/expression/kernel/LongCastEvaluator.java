package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.NumericMath;
import java.math.BigDecimal;

/** Casts integers and long DECIMALs to DOUBLE PRECISION or NUMERIC, which cannot fail. */
public final class LongCastEvaluator implements CompiledExpression {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private final CompiledExpression argument;
  private final int scale;
  private final boolean isNumeric;
  private final ResultBuffer buffer = new ResultBuffer();
  private final BytesVectorBuilder numerics = new BytesVectorBuilder();

  public LongCastEvaluator(CompiledExpression argument, DataType source, DataType target) {
    this.argument = argument;
    scale = source.scale();
    isNumeric = target.kind() == DataType.Kind.NUMERIC;
  }

  @Override
  public Vector evaluate(Batch batch) {
    LongVector input = (LongVector) argument.evaluate(batch);
    return isNumeric
        ? convertToNumerics(input, batch.rowCount())
        : convertToDoubles(input, batch.rowCount());
  }

  private Vector convertToNumerics(LongVector input, int rowCount) {
    numerics.clear();
    for (int row = 0; row < rowCount; row++) {
      if (input.isNull(row)) {
        numerics.appendNull();
      } else {
        numerics.appendNumeric(input.values()[row], scale);
      }
    }
    return numerics.build();
  }

  /** The quotient of two exact doubles is correctly rounded, and powers of ten to 22 are exact. */
  private Vector convertToDoubles(LongVector input, int rowCount) {
    long[] values = input.values();
    long[] output = buffer.getValues(rowCount);
    double divisor = (double) NumericMath.getPowerOfTen(scale);
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      boolean isExact = value >= -MAX_EXACT_DOUBLE && value <= MAX_EXACT_DOUBLE;
      output[row] =
          Double.doubleToRawLongBits(
              isExact ? (double) value / divisor : BigDecimal.valueOf(value, scale).doubleValue());
    }
    return new LongVector(output, input.nulls());
  }
}
