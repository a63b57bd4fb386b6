package dev.trivet.execution.remote;

/** Finds the rows whose first build word has the match bit. */
final class MatchSelector {
  private final int matchBit;
  private int[] rows = new int[0];

  MatchSelector(LookupSpec spec) {
    matchBit = spec.buildRowCodec.skippedBitCount();
  }

  int countMatches(long[] firstWords, int rowCount) {
    long count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (firstWords[row] >>> matchBit) & 1;
    }
    return (int) count;
  }

  /** Returns the ascending indexes of the matches, which are valid until the next call. */
  int[] selectMatches(long[] firstWords, int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[firstWords.length];
    }
    int[] selection = rows;
    for (int row = 0, count = 0; row < rowCount; row++) {
      selection[count] = row;
      count += (int) (firstWords[row] >>> matchBit) & 1;
    }
    return selection;
  }
}
