package dev.trivet.expression.kernel;

import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/** One batch of unscaled values as 128-bit integers, each in a high and a low word. */
final class WideOperand {
  private final ResultBuffer highBuffer = new ResultBuffer();
  private final ResultBuffer lowBuffer = new ResultBuffer();
  long[] highWords = new long[0];
  long[] lowWords = new long[0];

  /** Reads {@code vector}. The words of a NULL row are arbitrary. */
  void load(Vector vector, int rowCount) {
    long[] high = highBuffer.getValues(rowCount);
    highWords = high;
    if (vector instanceof LongVector longs) {
      long[] low = longs.values();
      lowWords = low;
      for (int row = 0; row < rowCount; row++) {
        high[row] = low[row] >> 63;
      }
      return;
    }
    lowWords = lowBuffer.getValues(rowCount);
    ByteStringVector strings = (ByteStringVector) vector;
    boolean isConstant =
        vector instanceof DictionaryVector coded && coded.dictionary().size() == 1 && rowCount > 0;
    byte[] data = strings.data();
    for (int row = 0; row < (isConstant ? 1 : rowCount); row++) {
      loadRow(data, strings.getStart(row), strings.getEnd(row), row);
    }
    if (isConstant) {
      Arrays.fill(high, 1, rowCount, high[0]);
      Arrays.fill(lowWords, 1, rowCount, lowWords[0]);
    }
  }

  /** Returns the smallest n for which a row's value lies from -2^n up to 2^n. */
  int countBits(int row) {
    long sign = highWords[row] >> 63;
    return highWords[row] == sign
        ? Long.SIZE - Long.numberOfLeadingZeros(lowWords[row] ^ sign)
        : 2 * Long.SIZE - Long.numberOfLeadingZeros(highWords[row] ^ sign);
  }

  private void loadRow(byte[] data, int start, int end, int row) {
    if (end - start <= Long.BYTES) {
      lowWords[row] = Decimals.readLong(data, start, end - start);
      highWords[row] = lowWords[row] >> 63;
    } else {
      lowWords[row] = ByteRanges.readWord(data, end - Long.BYTES);
      highWords[row] = Decimals.readLong(data, start, end - start - Long.BYTES);
    }
  }
}
