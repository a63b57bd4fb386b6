package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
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

  /** A result of at most this many bits, without the sign, is within the type. */
  private final int safeBitCount;

  WideArithmeticEvaluator(
      LongOperator operator, CompiledExpression left, CompiledExpression right, DataType type) {
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.type = type;
    output = VectorBuilder.create(type);
    safeBitCount =
        BigInteger.TEN.pow(NumericMath.getIntegerDigits(type) + type.scale()).bitLength() - 1;
  }

  @Override
  public Vector evaluate(Batch batch) {
    Vector a = left.evaluate(batch);
    Vector b = right.evaluate(batch);
    output.clear();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (a.isNull(row) || b.isNull(row)) {
        output.appendNull();
      } else if (!tryAppendLong(a, b, row) && !tryAppendTwoLongs(a, b, row)) {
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

  private boolean tryAppendTwoLongs(Vector leftVector, Vector rightVector, int row) {
    long leftHigh = WideDecimals.readHighWord(leftVector, row);
    long leftLow = WideDecimals.readLowWord(leftVector, row);
    long rightHigh = WideDecimals.readHighWord(rightVector, row);
    long rightLow = WideDecimals.readLowWord(rightVector, row);
    int leftBits = countBits(leftHigh, leftLow);
    int rightBits = countBits(rightHigh, rightLow);
    int resultBits =
        operator == LongOperator.MULTIPLY
            ? leftBits + rightBits
            : Math.max(leftBits, rightBits) + 1;
    if (resultBits > safeBitCount || !(output instanceof BytesVectorBuilder wide)) {
      return false;
    }
    long low = operator.apply(leftLow, rightLow);
    long high =
        switch (operator) {
          case ADD -> leftHigh + rightHigh + (Long.compareUnsigned(low, leftLow) < 0 ? 1 : 0);
          case SUBTRACT ->
              leftHigh - rightHigh - (Long.compareUnsigned(leftLow, rightLow) < 0 ? 1 : 0);
          default ->
              Math.unsignedMultiplyHigh(leftLow, rightLow)
                  + leftHigh * rightLow
                  + leftLow * rightHigh;
        };
    wide.appendTwosComplement(high, low);
    return true;
  }

  /** Returns the smallest n for which a 128-bit value lies from -2^n up to 2^n. */
  private static int countBits(long high, long low) {
    long sign = high >> 63;
    return high == sign
        ? Long.SIZE - Long.numberOfLeadingZeros(low ^ sign)
        : 2 * Long.SIZE - Long.numberOfLeadingZeros(high ^ sign);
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
