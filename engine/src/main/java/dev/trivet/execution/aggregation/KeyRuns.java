package dev.trivet.execution.aggregation;

/** Finds the runs of equal tags in a batch. The results are valid until the next batch. */
final class KeyRuns {
  private int[] runNumbers = new int[0];
  private int[] firstRows = new int[0];

  /** Returns the number of runs in {@code rowCount} rows, which must be positive. */
  int findRuns(long[] tags, int rowCount) {
    if (runNumbers.length < rowCount) {
      runNumbers = new int[Math.max(rowCount, 2 * runNumbers.length)];
      firstRows = new int[runNumbers.length];
    }
    int[] numbers = runNumbers;
    int[] starts = firstRows;
    int runNumber = 0;
    for (int row = 1; row < rowCount; row++) {
      long difference = tags[row] ^ tags[row - 1];
      starts[runNumber + 1] = row;
      runNumber += (int) ((difference | -difference) >>> 63);
      numbers[row] = runNumber;
    }
    return runNumber + 1;
  }

  /** Returns each row's run. */
  int[] getRunNumbers() {
    return runNumbers;
  }

  /** Returns each run's first row. */
  int[] getFirstRows() {
    return firstRows;
  }
}
