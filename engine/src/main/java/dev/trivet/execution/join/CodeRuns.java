package dev.trivet.execution.join;

/** Finds runs of equal key codes in a batch, such as those of the lines of one order. */
final class CodeRuns {
  /** Shorter runs save less than it costs to collect and expand them. */
  private static final int MIN_MEAN_LENGTH = 3;

  private static final int SAMPLED_ROW_COUNT = 96;

  private long[] runCodes = new long[0];
  private int[] rowRuns = new int[0];

  /** Returns whether the first of {@code codes} have long runs. */
  static boolean hasLongRuns(long[] codes, int count) {
    int sampledCount = Math.min(count, SAMPLED_ROW_COUNT);
    int runCount = 1;
    for (int row = 1; row < sampledCount; row++) {
      runCount += flagDifference(codes[row - 1], codes[row]);
    }
    return runCount * MIN_MEAN_LENGTH <= sampledCount;
  }

  /** Returns the number of runs, whose codes {@link #getRunCodes} then has. */
  int collectRuns(long[] codes, int count) {
    if (rowRuns.length < count) {
      runCodes = new long[codes.length];
      rowRuns = new int[codes.length];
    }
    long[] outputCodes = runCodes;
    int[] outputRuns = rowRuns;
    int run = 0;
    long previous = codes[0];
    for (int row = 0; row < count; row++) {
      long code = codes[row];
      run += flagDifference(previous, code);
      outputCodes[run] = code;
      outputRuns[row] = run;
      previous = code;
    }
    return run + 1;
  }

  long[] getRunCodes() {
    return runCodes;
  }

  /** Replaces a range for each run with one for each row. */
  void expandRanges(int[] starts, int[] ends, int count) {
    int[] runs = rowRuns;
    for (int row = count - 1; row >= 0; row--) {
      int run = runs[row];
      starts[row] = starts[run];
      ends[row] = ends[run];
    }
  }

  /** Outputs each row's element of {@code runWords}. */
  void expandWords(long[] runWords, int count, long[] output) {
    int[] runs = rowRuns;
    for (int row = 0; row < count; row++) {
      output[row] = runWords[runs[row]];
    }
  }

  private static int flagDifference(long first, long second) {
    long difference = first ^ second;
    return (int) ((difference | -difference) >>> (Long.SIZE - 1));
  }
}
