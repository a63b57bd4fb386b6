package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import java.util.List;

/** Builds the directories of a {@link JoinTable}, and decides which index each row gets. */
final class RowPlacer {
  final RankDirectory singleRows;
  final OffsetDirectory sharedRows;

  private final JoinSpec spec;
  private final long[] codes;
  private final int[] rows;
  private final int[] ends;
  private final int[] sharedIndexes;

  RowPlacer(JoinSpec spec, List<Batch> chunks, int rowCount) {
    this.spec = spec;
    int capacity = chunks.stream().mapToInt(Batch::rowCount).max().orElse(0);
    codes = new long[capacity];
    rows = new int[capacity];
    ends = new int[capacity];
    sharedIndexes = new int[capacity];
    long minimum = spec.unmatchableCode;
    long maximum = -1;
    for (Batch chunk : chunks) {
      readCodes(chunk);
      minimum = Math.min(minimum, findMinimumCode(chunk.rowCount()));
      maximum = Math.max(maximum, findMaximumCode(chunk.rowCount()));
    }
    long range = Math.max(0, maximum - minimum + 1);
    singleRows = new RankDirectory(rowCount, minimum, range);
    for (Batch chunk : chunks) {
      readCodes(chunk);
      singleRows.markCodes(codes, chunk.rowCount(), rows);
    }
    int singleCount = singleRows.computeRanks();
    sharedRows = new OffsetDirectory(singleCount, rowCount, minimum, range);
    for (int i = 0; singleCount < rowCount && i < chunks.size(); i++) {
      sharedRows.countCodes(codes, splitRows(chunks.get(i)), ends);
    }
    sharedRows.computeOffsets();
  }

  /** Returns the table index of each row, until the next call. Call it once for each chunk. */
  int[] assignRows(Batch chunk) {
    int sharedCount = splitRows(chunk);
    sharedRows.assignRows(codes, sharedCount, ends);
    for (int i = 0; i < sharedCount; i++) {
      rows[sharedIndexes[i]] = ends[i];
    }
    return rows;
  }

  /**
   * Sets {@link #rows} for the rows that are alone in their slot. Moves the other rows' codes to
   * the front of {@link #codes}, lists them in {@link #sharedIndexes}, and returns their number.
   */
  private int splitRows(Batch chunk) {
    int count = chunk.rowCount();
    readCodes(chunk);
    singleRows.findRanges(codes, count, rows, ends, sharedIndexes);
    for (int i = 0; i < count; i++) {
      sharedIndexes[i] = 1 + rows[i] - ends[i];
    }
    int sharedCount = RowFinder.compactFlags(sharedIndexes, count);
    for (int i = 0; i < sharedCount; i++) {
      codes[i] = codes[sharedIndexes[i]];
    }
    return sharedCount;
  }

  /** Extracts the codes. That of a row that matches nothing is negative. */
  private void readCodes(Batch chunk) {
    long[] firstWords = ((LongVector) chunk.getColumn(0)).values();
    int shift = Long.numberOfLeadingZeros(spec.codeMask);
    for (int i = 0; i < chunk.rowCount(); i++) {
      codes[i] = (firstWords[i] << shift) >> shift;
    }
  }

  private long findMinimumCode(int count) {
    long minimum = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, codes[i] & Long.MAX_VALUE);
    }
    return minimum;
  }

  private long findMaximumCode(int count) {
    long maximum = -1;
    for (int i = 0; i < count; i++) {
      maximum = Math.max(maximum, codes[i]);
    }
    return maximum;
  }
}
