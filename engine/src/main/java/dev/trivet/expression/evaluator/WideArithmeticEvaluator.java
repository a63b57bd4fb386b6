package dev.trivet.expression.evaluator;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.WideIntegers;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Adds, subtracts or multiplies unscaled values if an operand or the result is a wide DECIMAL. A
 * row is computed in two longs, and as a {@link BigInteger} only if it is near the type's limit.
 */
final class WideArithmeticEvaluator implements CompiledExpression {
  private final LongOperator operator;
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final DataType type;
  private final VectorBuilder output;
  private final WideOperand leftWords = new WideOperand();
  private final WideOperand rightWords = new WideOperand();
  private final ResultBuffer buffer = new ResultBuffer();
  private final ResultBuffer highBuffer = new ResultBuffer();

  /** A result of at most this many bits, without the sign, is within the type. */
  private final int safeBitCount;

  WideArithmeticEvaluator(
      LongOperator operator, CompiledExpression left, CompiledExpression right, DataType type) {
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.type = type;
    output = VectorBuilder.create(type);
    BigInteger limit =
        type.isLong()
            ? BigInteger.valueOf(TypeRanges.getMaximum(type))
            : BigInteger.TEN.pow(type.precision());
    safeBitCount = limit.bitLength() - 1;
  }

  @Override
  public Vector evaluate(Batch batch) {
    Vector a = left.evaluate(batch);
    Vector b = right.evaluate(batch);
    leftWords.fetch(a, batch.rowCount());
    rightWords.fetch(b, batch.rowCount());
    boolean[] nulls = buffer.mergeNulls(a, b, batch.rowCount());
    int rowCount = batch.rowCount();
    long[] high = highBuffer.getValues(rowCount);
    long[] low = buffer.getValues(rowCount);
    computeWords(high, low, rowCount);
    if (isSafe(leftWords.countMaxBits(rowCount), rightWords.countMaxBits(rowCount))) {
      return type.isLong()
          ? new LongVector(low, nulls)
          : new BytesVector(new WideIntegers(high, low, rowCount), nulls);
    }
    output.clear();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (nulls != null && nulls[row]) {
        output.appendNull();
      } else if (!isSafe(leftWords.countBits(row), rightWords.countBits(row))) {
        appendBig(WideDecimals.readBig(a, row), WideDecimals.readBig(b, row));
      } else if (output instanceof BytesVectorBuilder wide) {
        wide.appendTwosComplement(high[row], low[row]);
      } else {
        ((LongVectorBuilder) output).append(low[row]);
      }
    }
    return output.build();
  }

  private boolean isSafe(int leftBits, int rightBits) {
    int resultBits =
        operator == LongOperator.MULTIPLY
            ? leftBits + rightBits
            : Math.max(leftBits, rightBits) + 1;
    return resultBits <= safeBitCount;
  }

  /** Computes each row's result modulo 2^128. */
  private void computeWords(long[] high, long[] low, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long leftHigh = leftWords.highWords[row];
      long leftLow = leftWords.lowWords[row];
      long rightHigh = rightWords.highWords[row];
      long rightLow = rightWords.lowWords[row];
      if (operator == LongOperator.ADD) {
        low[row] = leftLow + rightLow;
        high[row] = leftHigh + rightHigh + (Long.compareUnsigned(low[row], leftLow) < 0 ? 1 : 0);
      } else if (operator == LongOperator.SUBTRACT) {
        low[row] = leftLow - rightLow;
        high[row] = leftHigh - rightHigh - (Long.compareUnsigned(leftLow, rightLow) < 0 ? 1 : 0);
      } else {
        low[row] = leftLow * rightLow;
        high[row] =
            Math.unsignedMultiplyHigh(leftLow, rightLow)
                + leftHigh * rightLow
                + leftLow * rightHigh;
      }
    }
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
