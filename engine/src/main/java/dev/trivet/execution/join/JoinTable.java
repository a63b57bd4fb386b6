package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable hash table of packed rows, which any number of threads may probe, each with its own
 * {@link RowFinder}.
 *
 * <p>The rows that are alone in their slot of {@link #singleRows} come first. The others, which are
 * duplicates, collisions and rows that match nothing, follow in the order of {@link #sharedRows}.
 * All rows with one code are therefore in one range.
 */
final class JoinTable {
  /** The directory bytes per row of a large table. Dense keys with duplicates take up to 6. */
  static final int DIRECTORY_BYTES_PER_ROW = 4;

  private static final int MAX_COMPARED_SLOT_ROWS = 16;

  final long codeMask;
  final RankDirectory singleRows;
  final OffsetDirectory sharedRows;

  private final int rowCount;
  private final int wordCount;

  /** The rows, after one of zeros for index -1 and before one that an empty table can read. */
  private final long[] words;

  private final BytesVector[] strings;

  /** Each row's index in {@link #strings}, which stay in arrival order. */
  private final int[] stringRows;

  private final boolean hasUniqueCodes;
  private final long maxStringBytes;

  /** Builds a table of {@code chunks}, which are packed by the spec's build layout. */
  JoinTable(JoinSpec spec, List<Batch> chunks) {
    rowCount = Math.toIntExact(chunks.stream().mapToLong(Batch::rowCount).sum());
    wordCount = spec.buildLayout.getWordCount();
    codeMask = spec.codeMask;
    words = new long[Math.multiplyExact(rowCount + 2, wordCount)];
    strings = concatenateStrings(chunks, spec.buildLayout.getStringCount());
    stringRows = new int[strings.length == 0 ? 0 : rowCount];
    maxStringBytes =
        Arrays.stream(strings).mapToLong(column -> column.findMaxLength(rowCount)).sum();
    RowPlacer placer = new RowPlacer(spec, chunks, rowCount);
    singleRows = placer.singleRows;
    sharedRows = placer.sharedRows;
    int firstRow = 0;
    for (Batch chunk : chunks) {
      storeRows(chunk, placer.assignRows(chunk), firstRow);
      firstRow += chunk.rowCount();
    }
    hasUniqueCodes = checkUniqueCodes();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns whether no two matchable rows have the same code. False may be a false negative. */
  boolean hasUniqueCodes() {
    return hasUniqueCodes;
  }

  /** Returns whether a probe can match any row of {@link #sharedRows}. */
  boolean hasSharedRows() {
    return sharedRows.getFirstRow(0) < sharedRows.getFirstRow(sharedRows.getSlotCount());
  }

  long getRetainedBytes() {
    long bytes = 8L * words.length + 4L * stringRows.length;
    for (BytesVector column : strings) {
      bytes += column.data().length + 4L * column.offsets().length;
    }
    return bytes + singleRows.getRetainedBytes() + sharedRows.getRetainedBytes();
  }

  /** Returns an upper bound of {@link #getStringBytes}. */
  long getMaxStringBytes() {
    return maxStringBytes;
  }

  /** Returns the total length of a row's strings. Row -1 has none. */
  long getStringBytes(int row) {
    long bytes = 0;
    for (int i = 0; row >= 0 && i < strings.length; i++) {
      bytes += strings[i].getEnd(stringRows[row]) - strings[i].getStart(stringRows[row]);
    }
    return bytes;
  }

  long getCode(int row) {
    return words[(row + 1) * wordCount] & codeMask;
  }

  /** Copies one word of each of {@code rows}. Row -1 reads as all-zero bits. */
  void gatherWords(int word, int[] rows, int count, long[] output) {
    long[] input = words;
    int stride = wordCount;
    int offset = stride + word;
    for (int i = 0; i < count; i++) {
      output[i] = input[rows[i] * stride + offset];
    }
  }

  /** Copies one string of each of {@code rows}. Row -1 reads as NULL. */
  void gatherStrings(int column, int[] rows, int count, BytesVectorBuilder output) {
    // A pass of its own lets the cache misses of each level of indirection overlap.
    int[] sourceRows = new int[count];
    for (int i = 0; i < count; i++) {
      sourceRows[i] = rows[i] < 0 ? -1 : stringRows[rows[i]];
    }
    int runStart = 0;
    for (int i = 0; i < count; i++) {
      if (rows[i] < 0) {
        output.appendRows(strings[column], sourceRows, runStart, i);
        output.appendNull();
        runStart = i + 1;
      }
    }
    output.appendRows(strings[column], sourceRows, runStart, count);
  }

  private void storeRows(Batch chunk, int[] rows, int firstStringRow) {
    int count = chunk.rowCount();
    for (int word = 0; word < wordCount; word++) {
      long[] values = ((LongVector) chunk.getColumn(word)).values();
      for (int i = 0; i < count; i++) {
        words[(rows[i] + 1) * wordCount + word] = values[i];
      }
    }
    for (int i = 0; stringRows.length > 0 && i < count; i++) {
      stringRows[rows[i]] = firstStringRow + i;
    }
  }

  private boolean checkUniqueCodes() {
    for (int slot = 0; slot < sharedRows.getSlotCount(); slot++) {
      int start = sharedRows.getFirstRow(slot);
      int end = sharedRows.getFirstRow(slot + 1);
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
}
