package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Adds, subtracts or multiplies unscaled values if an operand or the result is a wide DECIMAL. The
 * type is usually far wider than the values, so a row that fits a long avoids {@link BigInteger}.
 */
final class WideArithmeticEvaluator implements CompiledExpression {
  private final LongOperator operator;
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final DataType type;
  private final VectorBuilder output;

  WideArithmeticEvaluator(
      LongOperator operator, CompiledExpression left, CompiledExpression right, DataType type) {
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.type = type;
    output = VectorBuilder.create(type);
  }

  @Override
  public Vector evaluate(Batch batch) {
    Vector a = left.evaluate(batch);
    Vector b = right.evaluate(batch);
    output.clear();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (a.isNull(row) || b.isNull(row)) {
        output.appendNull();
      } else if (!tryAppendLong(a, b, row)) {
        appendBig(WideDecimals.readBig(a, row), WideDecimals.readBig(b, row));
      }
    }
    return output.build();
  }

  private boolean tryAppendLong(Vector leftVector, Vector rightVector, int row) {
    if (!WideDecimals.fitsLong(leftVector, row) || !WideDecimals.fitsLong(rightVector, row)) {
      return false;
    }
    long a = WideDecimals.readLong(leftVector, row);
    long b = WideDecimals.readLong(rightVector, row);
    if (operator.overflows(a, b)) {
      return false;
    }
    WideDecimals.append(TypeRanges.check(type, operator.apply(a, b)), output);
    return true;
  }

  private void appendBig(BigInteger a, BigInteger b) {
    BigInteger result =
        switch (operator) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          default -> a.multiply(b);
        };
    NumericMath.append(type, new BigDecimal(result, type.scale()), output);
  }
}
