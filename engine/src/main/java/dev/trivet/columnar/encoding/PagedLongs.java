package dev.trivet.columnar.encoding;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An encoder's input: at least one value, cut into non-empty pages.
 *
 * @param pageStarts the first row of each page, and then the row count
 */
record PagedLongs(long[] values, boolean @Nullable [] nulls, int[] pageStarts) {
  private static final int SAMPLE_SIZE = 1024;

  /** Runs of equal values, or of NULLs, none of which crosses a page boundary. */
  record Runs(PagedLongs values, long[] lengths) {}

  static PagedLongs of(long[] values, boolean @Nullable [] nulls, int rowCount, int pageRowCount) {
    int[] pageStarts = new int[Math.ceilDiv(rowCount, pageRowCount) + 1];
    Arrays.setAll(pageStarts, page -> Math.min(page * pageRowCount, rowCount));
    return new PagedLongs(values, nulls, pageStarts);
  }

  int getPageCount() {
    return pageStarts.length - 1;
  }

  int getRowCount() {
    return pageStarts[getPageCount()];
  }

  boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  /** Divides the values by their greatest common divisor, and returns it; 0 if all are 0. */
  long removeDivisor() {
    long divisor = 0;
    for (int row = 0; row < getRowCount() && divisor != 1; row++) {
      long remainder = divisor;
      long dividend = isNull(row) ? 0 : values[row];
      while (remainder != 0) {
        long next = dividend % remainder;
        dividend = remainder;
        remainder = next;
      }
      divisor = dividend == Long.MIN_VALUE ? 1 : Math.abs(dividend);
    }
    for (int row = 0; divisor > 1 && row < getRowCount(); row++) {
      values[row] /= divisor;
    }
    return divisor;
  }

  /** Returns the runs, or null if there are more than {@code maxRunCount}. */
  @Nullable Runs findRuns(int maxRunCount) {
    int[] runStarts = new int[maxRunCount + pageStarts[1] + 1];
    int[] firstRuns = new int[pageStarts.length];
    for (int page = 0; page < getPageCount(); page++) {
      firstRuns[page + 1] = findRunStarts(page, runStarts, firstRuns[page]);
      if (firstRuns[page + 1] > maxRunCount) {
        return null;
      }
    }
    int runCount = firstRuns[getPageCount()];
    runStarts[runCount] = getRowCount();
    long[] runValues = new long[runCount];
    boolean[] runNulls = new boolean[runCount];
    long[] lengths = new long[runCount];
    for (int run = 0; run < runCount; run++) {
      runValues[run] = values[runStarts[run]];
      runNulls[run] = isNull(runStarts[run]);
      lengths[run] = (long) runStarts[run + 1] - runStarts[run];
    }
    return new Runs(new PagedLongs(runValues, nulls == null ? null : runNulls, firstRuns), lengths);
  }

  /** Returns how many rows each of {@link #sampleRows} stands for. */
  int getSampleStride() {
    return Math.ceilDiv(getRowCount(), SAMPLE_SIZE);
  }

  /** Returns about one non-NULL row from each of equal intervals, the same ones on every node. */
  int[] sampleRows() {
    SplittableRandom random = new SplittableRandom(0);
    int stride = getSampleStride();
    int[] rows = new int[getRowCount() / stride];
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      rows[count] = i * stride + random.nextInt(stride);
      count += isNull(rows[count]) ? 0 : 1;
    }
    return Arrays.copyOf(rows, count);
  }

  private int findRunStarts(int page, int[] runStarts, int firstRun) {
    runStarts[firstRun] = pageStarts[page];
    int runCount = firstRun + 1;
    for (int row = pageStarts[page] + 1; row < pageStarts[page + 1]; row++) {
      boolean continuesRun =
          isNull(row) ? isNull(row - 1) : !isNull(row - 1) && values[row] == values[row - 1];
      runStarts[runCount] = row;
      runCount += continuesRun ? 0 : 1;
    }
    return runCount;
  }
}
