package dev.trivet.execution.partition;

import static dev.trivet.execution.partition.PartitionRun.PARTITION_COUNT;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;

/** Collects as many packed rows as stay in a core's cache, and sorts them into a run. */
final class RunBuilder {
  /** With one more batch, the rows still fit arrays of 16 batches. */
  static final int RUN_BATCH_COUNT = 15;

  private static final int MAX_STRING_BYTES = 1 << 20;

  private final BatchBuilder rows;
  private final int maxRowCount;
  private final boolean hasStrings;

  /** Each row's partition in the low byte, and its subpartition in the high one. */
  private char[] digits = new char[0];

  private int[] sortedRows = new int[0];

  /** For each packed word, the array that holds the last run. */
  private final long[][] pages;

  private int pageLength;
  private int pageRowCount;
  private long builtRowCount;

  RunBuilder(List<DataType> packedTypes, int batchRowCount) {
    rows = new BatchBuilder(packedTypes);
    pages = new long[(int) packedTypes.stream().filter(DataType::isLong).count()][0];
    hasStrings = pages.length < packedTypes.size();
    maxRowCount = RUN_BATCH_COUNT * batchRowCount;
  }

  void appendRows(Batch packed, long[] hashes) {
    int offset = reserveDigits(packed.rowCount());
    char[] output = digits;
    for (int row = 0; row < packed.rowCount(); row++) {
      output[offset + row] = (char) hashes[row];
    }
    rows.append(packed);
  }

  /** Appends one partition of {@code run}, to be sorted by subpartition. */
  void appendPartition(PartitionRun run, int partition) {
    int start = run.starts()[partition];
    int rowCount = run.getRowCount(partition);
    int offset = reserveDigits(rowCount);
    for (int row = 0; row < rowCount; row++) {
      digits[offset + row] = (char) run.subpartitions()[start - run.starts()[0] + row];
    }
    rows.appendRange(run.rows(), start, start + rowCount);
  }

  boolean isFull() {
    return rows.getRowCount() >= maxRowCount || rows.getStringBytes() >= MAX_STRING_BYTES;
  }

  /** Returns the rows that are in no run yet, in order of arrival. */
  Batch getRows() {
    return rows.build();
  }

  long getRetainedBytes() {
    return rows.getRetainedBytes() + (long) digits.length * (Character.BYTES + Integer.BYTES);
  }

  /** Returns a bound of the memory that the next run allocates. */
  long getNextRunBytes() {
    return Math.max(getRetainedBytes(), getPageBytes(digits.length));
  }

  /** Moves all rows into a run, with a counting sort. */
  PartitionRun buildRun() {
    Batch unsorted = rows.build();
    int rowCount = unsorted.rowCount();
    if (sortedRows.length < rowCount) {
      sortedRows = new int[digits.length];
    }
    int[] starts = findStarts(digits, rowCount);
    byte[] subpartitions = new byte[rowCount];
    sortRows(digits, starts.clone(), sortedRows, subpartitions);
    long allocatedBytes = HeapFootprint.getArrayBytes(starts) + rowCount + reservePages(rowCount);
    Vector[] columns = new Vector[unsorted.columns().length];
    for (int index = 0; index < columns.length; index++) {
      if (unsorted.getColumn(index) instanceof BytesVector strings) {
        // The spare bytes keep the last rows on the path that copies whole words.
        BytesVectorBuilder builder =
            new BytesVectorBuilder(rowCount, strings.offsets()[rowCount] + 2 * Long.BYTES);
        builder.appendRows(strings, sortedRows, 0, rowCount);
        columns[index] = builder.build();
        allocatedBytes += builder.getRetainedBytes();
      } else {
        long[] words = ((LongVector) unsorted.getColumn(index)).values();
        gatherWords(words, sortedRows, rowCount, pages[index], pageRowCount);
        columns[index] = new LongVector(pages[index], null);
      }
    }
    Arrays.setAll(starts, partition -> starts[partition] + pageRowCount);
    pageRowCount += rowCount;
    builtRowCount += rowCount;
    rows.clear();
    return new PartitionRun(
        new Batch(pageRowCount, columns), starts, subpartitions, allocatedBytes);
  }

  /** Returns the memory that the words of a run of {@code rowCount} rows would allocate. */
  private long getPageBytes(int rowCount) {
    return pages.length * HeapFootprint.getArrayBytes(getNewPageLength(rowCount), Long.BYTES);
  }

  /** Returns 0 if {@code rowCount} more rows fit the current pages. */
  private int getNewPageLength(int rowCount) {
    if (hasStrings) {
      return Math.max(1, rowCount);
    }
    if (pageRowCount + rowCount <= pageLength) {
      return 0;
    }
    int sharedLength = HeapFootprint.getUnmovedLongCount();
    return builtRowCount < sharedLength / 4 ? rowCount : Math.max(rowCount, sharedLength);
  }

  /** Lets the next runs overwrite the earlier ones. */
  void discardRuns() {
    pageRowCount = 0;
    builtRowCount = 0;
  }

  /**
   * Makes room for {@code rowCount} rows, and returns the bytes that it allocated. The runs of a
   * large input share arrays that the garbage collector does not copy.
   */
  private long reservePages(int rowCount) {
    int newLength = getNewPageLength(rowCount);
    if (newLength == 0) {
      return 0;
    }
    pageLength = newLength;
    pageRowCount = 0;
    Arrays.setAll(pages, _ -> new long[pageLength]);
    return pages.length * HeapFootprint.getArrayBytes(pageLength, Long.BYTES);
  }

  /** Returns the index of the first of {@code rowCount} new digits. */
  private int reserveDigits(int rowCount) {
    int offset = rows.getRowCount();
    if (digits.length < offset + rowCount) {
      digits = Arrays.copyOf(digits, Math.max(offset + rowCount, 2 * digits.length));
    }
    return offset;
  }

  private static int[] findStarts(char[] digits, int rowCount) {
    int[] starts = new int[PARTITION_COUNT + 1];
    for (int row = 0; row < rowCount; row++) {
      starts[(digits[row] & (PARTITION_COUNT - 1)) + 1]++;
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      starts[partition + 1] += starts[partition];
    }
    return starts;
  }

  private static void sortRows(char[] digits, int[] ends, int[] output, byte[] subpartitions) {
    for (int row = 0; row < subpartitions.length; row++) {
      int position = ends[digits[row] & (PARTITION_COUNT - 1)]++;
      output[position] = row;
      subpartitions[position] = (byte) (digits[row] >>> Byte.SIZE);
    }
  }

  private static void gatherWords(
      long[] words, int[] indexes, int count, long[] output, int offset) {
    for (int i = 0; i < count; i++) {
      output[offset + i] = words[indexes[i]];
    }
  }
}
