package dev.trivet.execution.join;

import dev.trivet.columnar.ArrayPool;
import java.util.List;

/** Packed rows, each with adjacent words, that fit the first-level cache together. */
final class RowChunk {
  static final int WORD_CAPACITY = 2048;

  /** Wider rows would leave much of a recycled array unused. */
  private static final int MAX_POOLED_WORD_COUNT = WORD_CAPACITY / 16;

  private static final ArrayPool<long[]> ARRAYS = new ArrayPool<>(() -> new long[WORD_CAPACITY]);

  final long[] words;
  final int wordCount;
  int rowCount;

  /** Bounds of the codes of the rows that can match. They are unknown if the minimum is greater. */
  long minimumCode = Long.MAX_VALUE;

  long maximumCode = -1;

  /** Creates an empty chunk with room for at least one row of {@code wordCount} words. */
  RowChunk(int wordCount) {
    this.wordCount = wordCount;
    words =
        wordCount > MAX_POOLED_WORD_COUNT
            ? new long[getRowCapacity(wordCount) * wordCount]
            : ARRAYS.takeArray();
  }

  static int getRowCapacity(int wordCount) {
    return Math.max(1, WORD_CAPACITY / wordCount);
  }

  /** Returns the last of {@code chunks}, after adding one if none has room. */
  static RowChunk getOpenChunk(List<RowChunk> chunks, int wordCount) {
    if (chunks.isEmpty() || chunks.getLast().getFreeRowCount() == 0) {
      chunks.add(new RowChunk(wordCount));
    }
    return chunks.getLast();
  }

  int getFreeRowCount() {
    return words.length / wordCount - rowCount;
  }

  /** Returns a row's key code, which is negative if the row matches nothing. */
  long getCode(int row, long codeMask) {
    int shift = Long.numberOfLeadingZeros(codeMask);
    return (words[row * wordCount] << shift) >> shift;
  }

  /** Sets {@code codes} to the {@link #getCode} of each row. */
  void readCodes(long codeMask, long[] codes) {
    long[] input = words;
    int stride = wordCount;
    int count = rowCount;
    int shift = Long.numberOfLeadingZeros(codeMask);
    if (stride == 1) {
      // The compiler vectorizes only a constant stride.
      for (int row = 0; row < count; row++) {
        codes[row] = (input[row] << shift) >> shift;
      }
      return;
    }
    for (int row = 0; row < count; row++) {
      codes[row] = (input[row * stride] << shift) >> shift;
    }
  }

  /** Ends the use of this chunk. */
  void recycle() {
    if (words.length == WORD_CAPACITY) {
      ARRAYS.recycleArray(words);
    }
  }
}
