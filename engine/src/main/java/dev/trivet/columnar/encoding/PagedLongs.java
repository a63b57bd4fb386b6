package dev.trivet.columnar.encoding;

import dev.trivet.columnar.KeyHasher;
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
    long divisor = CommonDivisor.findDivisor(values, nulls, getRowCount(), 0);
    if (divisor > 1) {
      CommonDivisor.divideValues(values, getRowCount(), 0, divisor, values);
    }
    return divisor;
  }

  /** Returns the runs, or null if there are more than {@code maxRunCount}. */
  @Nullable Runs findRuns(int maxRunCount) {
    if (hasTooManyRuns(maxRunCount)) {
      return null;
    }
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

  /** Returns whether a sample has far more runs than {@code maxRunCount} in all rows would give. */
  private boolean hasTooManyRuns(int maxRunCount) {
    int stride = getSampleStride();
    long runCount = 0;
    for (int row = 1; stride > 1 && row + stride <= getRowCount(); row += stride) {
      // The position within a stride varies, so that periodic data is not sampled in phase.
      runCount += countRunStart(row + Math.floorMod(KeyHasher.mix(row), stride));
    }
    return runCount * stride > maxRunCount * 3L / 2;
  }

  private int findRunStarts(int page, int[] runStarts, int firstRun) {
    runStarts[firstRun] = pageStarts[page];
    int runCount = firstRun + 1;
    int end = pageStarts[page + 1];
    for (int row = pageStarts[page] + 1; row < end; row++) {
      runStarts[runCount] = row;
      runCount += countRunStart(row);
    }
    return runCount;
  }

  /** Returns 1 if {@code row} differs from its predecessor, and otherwise 0, without a branch. */
  private int countRunStart(int row) {
    long difference = values[row] ^ values[row - 1];
    int differs = (int) ((difference | -difference) >>> 63);
    if (nulls == null) {
      return differs;
    }
    int isNull = nulls[row] ? 1 : 0;
    return (isNull ^ (nulls[row - 1] ? 1 : 0)) | (differs & ~isNull);
  }
}
