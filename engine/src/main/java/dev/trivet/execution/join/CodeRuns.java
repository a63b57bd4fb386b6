package dev.trivet.execution.join;

import dev.trivet.columnar.FlagSelector;
import java.util.Arrays;

/** Finds runs of equal key codes in a batch, such as those of the lines of one order. */
final class CodeRuns {
  /** Shorter runs save less than it costs to collect and expand them. */
  private static final int MIN_MEAN_LENGTH = 3;

  private static final int SAMPLED_ROW_COUNT = 96;

  private final FlagSelector selector = new FlagSelector();
  private long[] runCodes = new long[0];
  private int[] firstRows = new int[0];
  private int runCount;

  /** Returns whether the first of {@code codes} have long runs. */
  static boolean hasLongRuns(long[] codes, int count) {
    int sampledCount = Math.min(count, SAMPLED_ROW_COUNT);
    int sampledRunCount = 1;
    for (int row = 1; row < sampledCount; row++) {
      sampledRunCount += flagDifference(codes[row - 1], codes[row]);
    }
    return sampledRunCount * MIN_MEAN_LENGTH <= sampledCount;
  }

  /** Returns the number of runs, whose codes {@link #getRunCodes} then has. */
  int collectRuns(long[] codes, int count) {
    if (firstRows.length < count) {
      runCodes = new long[codes.length];
      firstRows = new int[codes.length];
    }
    // The compiler does not vectorize a comparison of adjacent elements of one array.
    System.arraycopy(codes, 0, runCodes, 1, count - 1);
    runCodes[0] = ~codes[0];
    flagChanges(runCodes, codes, count, selector.getFlags(count));
    runCount = selector.selectRows(count, firstRows);
    for (int run = 0; run < runCount; run++) {
      runCodes[run] = codes[firstRows[run]];
    }
    return runCount;
  }

  long[] getRunCodes() {
    return runCodes;
  }

  /** Replaces a range for each run with one for each row. */
  void expandRanges(int[] starts, int[] ends, int count) {
    long[] ranges = runCodes;
    Arrays.fill(ranges, 0, count, 0);
    long previous = 0;
    for (int run = 0; run < runCount; run++) {
      long range = ((long) ends[run] << Integer.SIZE) | Integer.toUnsignedLong(starts[run]);
      ranges[firstRows[run]] = range - previous;
      previous = range;
    }
    sumSteps(ranges, count);
    for (int row = 0; row < count; row++) {
      starts[row] = (int) ranges[row];
      ends[row] = (int) (ranges[row] >>> Integer.SIZE);
    }
  }

  /** Outputs each row's element of {@code runWords}, as a running sum of their differences. */
  void expandWords(long[] runWords, int count, long[] output) {
    Arrays.fill(output, 0, count, 0);
    long previous = 0;
    for (int run = 0; run < runCount; run++) {
      output[firstRows[run]] = runWords[run] - previous;
      previous = runWords[run];
    }
    sumSteps(output, count);
  }

  private static void sumSteps(long[] steps, int count) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += steps[row];
      steps[row] = sum;
    }
  }

  private static void flagChanges(long[] previousCodes, long[] codes, int count, byte[] flags) {
    for (int row = 0; row < count; row++) {
      flags[row] = (byte) flagDifference(previousCodes[row], codes[row]);
    }
  }

  private static int flagDifference(long first, long second) {
    long difference = first ^ second;
    return (int) ((difference | -difference) >>> (Long.SIZE - 1));
  }
}
