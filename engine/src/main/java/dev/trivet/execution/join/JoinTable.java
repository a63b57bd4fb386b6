package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import java.util.List;

/**
 * An immutable hash table of packed rows, which any number of threads may probe.
 *
 * <p>Rows are sorted by slot: slot {@code s} holds rows {@code offsets[s]} up to {@code offsets[s +
 * 1]}. After the regular slots come an empty one, for probe rows that match nothing, and one for
 * build rows that match nothing.
 */
final class JoinTable {
  /** The most directory bytes per row of a table with at least {@link #SMALL_RANGE} rows. */
  static final int DIRECTORY_BYTES_PER_ROW = 6;

  private static final int SMALL_RANGE = 1 << 14;
  private static final int MAX_COMPARED_SLOT_ROWS = 16;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int rowCount;
  private final int wordCount;
  private final long codeMask;
  private final long minimumCode;
  private final int slotCount;
  private final boolean isDirect;
  private final int[] offsets;
  private final long[] words;
  private final BytesVector[] strings;

  /** Each row's index in {@link #strings}, which stay in arrival order. */
  private final int[] stringRows;

  private final boolean hasUniqueCodes;

  /** Builds a table of {@code chunks}, which are packed by the spec's build layout. */
  JoinTable(JoinSpec spec, List<Batch> chunks) {
    rowCount = Math.toIntExact(chunks.stream().mapToLong(Batch::rowCount).sum());
    wordCount = spec.buildLayout.getWordCount();
    codeMask = spec.codeMask;
    long minimum = spec.unmatchableCode;
    long maximum = 0;
    for (Batch chunk : chunks) {
      long[] firstWords = getWords(chunk, 0);
      for (int row = 0; row < chunk.rowCount(); row++) {
        long code = firstWords[row] & codeMask;
        minimum = Math.min(minimum, code);
        maximum = Math.max(maximum, code & (codeMask >>> 1));
      }
    }
    long hashSlotCount = (long) rowCount * DIRECTORY_BYTES_PER_ROW / Integer.BYTES + 1;
    long range = Math.max(0, maximum - minimum + 1);
    minimumCode = minimum;
    isDirect = range <= Math.max(hashSlotCount, SMALL_RANGE);
    slotCount = Math.toIntExact(isDirect ? range : Math.max(hashSlotCount, SMALL_RANGE / 4));
    offsets = new int[slotCount + 4];
    words = new long[Math.multiplyExact(rowCount, wordCount) + wordCount];
    strings = concatenateStrings(chunks, spec.buildLayout.getStringCount());
    stringRows = new int[strings.length == 0 ? 0 : rowCount];
    sortRows(chunks, spec.unmatchableCode);
    hasUniqueCodes = checkUniqueCodes();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns whether no two matchable rows have the same code. False may be a false negative. */
  boolean hasUniqueCodes() {
    return hasUniqueCodes;
  }

  long getRetainedBytes() {
    long bytes = 8L * words.length + 4L * offsets.length + 4L * stringRows.length;
    for (BytesVector column : strings) {
      bytes += column.data().length + 4L * column.offsets().length;
    }
    return bytes;
  }

  long getCode(int row) {
    return words[row * wordCount] & codeMask;
  }

  /** Sets the range of rows that may have each code. */
  void findRanges(long[] codes, int count, int[] starts, int[] ends) {
    findSlots(codes, count, starts);
    for (int i = 0; i < count; i++) {
      int slot = starts[i];
      starts[i] = offsets[slot];
      ends[i] = offsets[slot + 1];
    }
  }

  /**
   * Narrows each range to its first row with the code, so that {@code starts[i] == ends[i]} if
   * there is none. Each pass is free of data-dependent branches, so its cache misses overlap.
   */
  void seekCodes(long[] codes, int count, int[] starts, int[] ends, int[] pending) {
    if (isDirect) {
      return;
    }
    int pendingCount = 0;
    for (int i = 0; i < count; i++) {
      pending[pendingCount] = i;
      pendingCount += (starts[i] - ends[i]) >>> (Integer.SIZE - 1);
    }
    while (pendingCount > 0) {
      pendingCount = advancePending(codes, starts, ends, pending, pendingCount);
    }
  }

  private int advancePending(long[] codes, int[] starts, int[] ends, int[] pending, int count) {
    int remaining = 0;
    for (int index = 0; index < count; index++) {
      int i = pending[index];
      int row = starts[i];
      int differs = (int) (-(getCode(row) ^ codes[i]) >>> (Long.SIZE - 1));
      row += differs;
      starts[i] = row;
      pending[remaining] = i;
      remaining += differs & ((row - ends[i]) >>> (Integer.SIZE - 1));
    }
    return remaining;
  }

  /** Copies one word of each of {@code rows}. Row -1 reads as all-zero bits. */
  void gatherWords(int word, int[] rows, int count, long[] output) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      output[i] = words[(row + ((row >> (Integer.SIZE - 1)) & (rowCount + 1))) * wordCount + word];
    }
  }

  /** Copies one string of each of {@code rows}. Row -1 reads as NULL. */
  void gatherStrings(int column, int[] rows, int count, BytesVectorBuilder output) {
    for (int i = 0; i < count; i++) {
      if (rows[i] < 0) {
        output.appendNull();
      } else {
        output.appendRow(strings[column], stringRows[rows[i]]);
      }
    }
  }

  private void findSlots(long[] codes, int count, int[] slots) {
    if (isDirect) {
      for (int i = 0; i < count; i++) {
        long slot = codes[i] - minimumCode;
        long outside = (codes[i] | slot | (slotCount - slot)) >> (Long.SIZE - 1);
        slots[i] = (int) ((slot & ~outside) | (slotCount & outside));
      }
    } else {
      for (int i = 0; i < count; i++) {
        long hash = codes[i] * MULTIPLIER;
        long slot = ((((hash ^ (hash >>> 32)) * MULTIPLIER) >>> 32) * slotCount) >>> 32;
        long outside = codes[i] >> (Long.SIZE - 1);
        slots[i] = (int) ((slot & ~outside) | (slotCount & outside));
      }
    }
  }

  /** A counting sort. Counts are shifted by two, so that placing the rows leaves the offsets. */
  private void sortRows(List<Batch> chunks, long unmatchableCode) {
    int chunkRows = chunks.stream().mapToInt(Batch::rowCount).max().orElse(0);
    long[] codes = new long[chunkRows];
    int[] slots = new int[chunkRows];
    for (Batch chunk : chunks) {
      findBuildSlots(chunk, unmatchableCode, codes, slots);
      for (int i = 0; i < chunk.rowCount(); i++) {
        offsets[slots[i] + 2]++;
      }
    }
    for (int slot = 1; slot < offsets.length; slot++) {
      offsets[slot] += offsets[slot - 1];
    }
    int firstRow = 0;
    for (Batch chunk : chunks) {
      findBuildSlots(chunk, unmatchableCode, codes, slots);
      placeRows(chunk, slots, firstRow);
      firstRow += chunk.rowCount();
    }
  }

  private void findBuildSlots(Batch chunk, long unmatchableCode, long[] codes, int[] slots) {
    long[] firstWords = getWords(chunk, 0);
    for (int i = 0; i < chunk.rowCount(); i++) {
      codes[i] = firstWords[i] & codeMask;
    }
    findSlots(codes, chunk.rowCount(), slots);
    for (int i = 0; i < chunk.rowCount(); i++) {
      slots[i] = codes[i] == unmatchableCode ? slotCount + 1 : slots[i];
    }
  }

  private void placeRows(Batch chunk, int[] slots, int firstRow) {
    int count = chunk.rowCount();
    for (int i = 0; i < count; i++) {
      slots[i] = offsets[slots[i] + 1]++;
    }
    for (int word = 0; word < wordCount; word++) {
      long[] values = getWords(chunk, word);
      for (int i = 0; i < count; i++) {
        words[slots[i] * wordCount + word] = values[i];
      }
    }
    for (int i = 0; stringRows.length > 0 && i < count; i++) {
      stringRows[slots[i]] = firstRow + i;
    }
  }

  private boolean checkUniqueCodes() {
    for (int slot = 0; slot < slotCount; slot++) {
      int start = offsets[slot];
      int end = offsets[slot + 1];
      if (end - start > 1 && (end - start > MAX_COMPARED_SLOT_ROWS || hasDuplicate(start, end))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasDuplicate(int start, int end) {
    for (int row = start + 1; row < end; row++) {
      for (int other = start; other < row; other++) {
        if (getCode(row) == getCode(other)) {
          return true;
        }
      }
    }
    return false;
  }

  private BytesVector[] concatenateStrings(List<Batch> chunks, int stringCount) {
    BytesVector[] columns = new BytesVector[stringCount];
    for (int column = 0; column < stringCount; column++) {
      int index = wordCount + column;
      long byteCount =
          chunks.stream()
              .mapToLong(
                  chunk -> ((BytesVector) chunk.getColumn(index)).offsets()[chunk.rowCount()])
              .sum();
      BytesVectorBuilder builder = new BytesVectorBuilder(rowCount, Math.toIntExact(byteCount));
      for (Batch chunk : chunks) {
        builder.appendRange(chunk.getColumn(index), 0, chunk.rowCount());
      }
      columns[column] = builder.build();
    }
    return columns;
  }

  private static long[] getWords(Batch chunk, int word) {
    return ((LongVector) chunk.getColumn(word)).values();
  }
}
