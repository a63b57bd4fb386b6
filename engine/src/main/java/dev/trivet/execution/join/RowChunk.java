package dev.trivet.execution.join;

import java.util.List;
/** Packed rows, each with adjacent words, that fit the first-level cache together. */
final class RowChunk {
  static final int WORD_CAPACITY = 2048;
  private static final ArrayPool<long[]> POOL = new ArrayPool<>(() -> new long[WORD_CAPACITY]);

  final long[] words;
  final int wordCount;
  int rowCount;

  /** Creates an empty chunk with room for at least one row of {@code wordCount} words. */
  RowChunk(int wordCount) {
    this.wordCount = wordCount;
    words = wordCount > WORD_CAPACITY ? new long[wordCount] : POOL.takeArray();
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
    for (int row = 0; row < count; row++) {
      codes[row] = (input[row * stride] << shift) >> shift;
    }
  }

  /** Ends the use of this chunk. */
  void recycle() {
    if (words.length == WORD_CAPACITY) {
      POOL.returnArray(words);
    }
  }
}
