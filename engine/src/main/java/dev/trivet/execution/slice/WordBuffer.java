package dev.trivet.execution.slice;

import dev.trivet.columnar.ArrayPool;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;

/** A queue of rows of words, in recycled chunks. */
final class WordBuffer {
  static final int CHUNK_ROW_COUNT = Batch.DEFAULT_ROW_COUNT;

  private static final int SAMPLE_ROW_COUNT = 4;

  private static final ArrayPool<long[]> ARRAYS = new ArrayPool<>(() -> new long[CHUNK_ROW_COUNT]);

  private final int wordCount;
  private final Deque<long[][]> chunks = new ArrayDeque<>();
  private int lastRowCount = CHUNK_ROW_COUNT;

  WordBuffer(int wordCount) {
    this.wordCount = wordCount;
  }

  static long[] getWords(Batch rows, int word) {
    return ((LongVector) rows.getColumn(word)).values();
  }

  int getWordCount() {
    return wordCount;
  }

  long getRowCount() {
    return (chunks.size() - 1L) * CHUNK_ROW_COUNT + lastRowCount;
  }

  long getRetainedBytes() {
    return (long) chunks.size() * wordCount * CHUNK_ROW_COUNT * Long.BYTES;
  }

  /** Copies {@code rows}, which has a {@link LongVector} without NULLs for each word. */
  void appendRows(Batch rows) {
    for (int start = 0, count; start < rows.rowCount(); start += count) {
      if (lastRowCount == CHUNK_ROW_COUNT) {
        long[][] chunk = new long[wordCount][];
        Arrays.setAll(chunk, _ -> ARRAYS.takeArray());
        chunks.add(chunk);
        lastRowCount = 0;
      }
      count = Math.min(rows.rowCount() - start, CHUNK_ROW_COUNT - lastRowCount);
      for (int word = 0; word < wordCount; word++) {
        System.arraycopy(getWords(rows, word), start, chunks.getLast()[word], lastRowCount, count);
      }
      lastRowCount += count;
    }
  }

  /** Orders the full chunks by the {@code mask} bits of the first word of some of their rows. */
  void sortChunks(long mask) {
    long[][] last = chunks.pollLast();
    if (last == null) {
      return;
    }
    long[][][] full = chunks.toArray(long[][][]::new);
    long[] order = new long[full.length];
    for (int chunk = 0; chunk < full.length; chunk++) {
      long minimum = mask;
      for (int row = 0; row < CHUNK_ROW_COUNT; row += CHUNK_ROW_COUNT / SAMPLE_ROW_COUNT) {
        minimum = Math.min(minimum, full[chunk][0][row] & mask);
      }
      order[chunk] = (minimum << Integer.SIZE) | chunk;
    }
    Arrays.sort(order);
    chunks.clear();
    Arrays.stream(order).forEach(entry -> chunks.add(full[(int) entry]));
    chunks.add(last);
  }

  /** Removes all rows, and passes them to {@code consumer}. */
  void drainRows(Consumer<Batch> consumer) {
    for (long[][] chunk; (chunk = chunks.poll()) != null; ) {
      Vector[] columns = new Vector[wordCount];
      for (int word = 0; word < wordCount; word++) {
        columns[word] = new LongVector(chunk[word], null);
      }
      consumer.accept(new Batch(chunks.isEmpty() ? lastRowCount : CHUNK_ROW_COUNT, columns));
      for (long[] words : chunk) {
        ARRAYS.recycleArray(words);
      }
    }
    lastRowCount = CHUNK_ROW_COUNT;
  }
}
