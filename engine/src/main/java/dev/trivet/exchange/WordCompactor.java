package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;

/** Joins the used bits of a packed row's words, so that only the last word has unused ones. */
final class WordCompactor {
  private final RowLayout layout;
  private long[][] denseWords;

  WordCompactor(RowLayout layout) {
    this.layout = layout;
    denseWords = new long[Math.ceilDiv(layout.getBitCount(), Long.SIZE)][0];
  }

  /** Returns one array per dense word, valid until the next call and no longer than the batch. */
  long[][] compactWords(Batch packed) {
    int rowCount = packed.rowCount();
    if (layout.getWordCount() == 1) {
      return new long[][] {((LongVector) packed.getColumn(0)).values()};
    }
    if (denseWords.length > 0 && denseWords[0].length < rowCount) {
      denseWords = new long[denseWords.length][Math.max(rowCount, 2 * denseWords[0].length)];
    }
    for (int word = 0, bit = 0; word < layout.getWordCount(); bit += layout.getWordBits(word++)) {
      long[] values = ((LongVector) packed.getColumn(word)).values();
      int shift = bit % Long.SIZE;
      if (shift == 0) {
        System.arraycopy(values, 0, denseWords[bit / Long.SIZE], 0, rowCount);
        continue;
      }
      mergeLowBits(values, shift, denseWords[bit / Long.SIZE], rowCount);
      if (shift + layout.getWordBits(word) > Long.SIZE) {
        copyHighBits(values, Long.SIZE - shift, denseWords[bit / Long.SIZE + 1], rowCount);
      }
    }
    return denseWords;
  }

  private static void mergeLowBits(long[] values, int shift, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] |= values[row] << shift;
    }
  }

  private static void copyHighBits(long[] values, int shift, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[row] >>> shift;
    }
  }
}
