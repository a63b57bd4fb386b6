package dev.trivet.execution.join;

import dev.trivet.columnar.FlagSelector;

/** Finds the rows whose first word from a {@link WordFinder} has the match bit, for one thread. */
public final class MatchSelector {
  private final int matchBit;
  private final FlagSelector selector = new FlagSelector();

  public MatchSelector(JoinSpec spec) {
    matchBit = spec.getMatchBit();
  }

  public int countMatches(long[] firstWords, int rowCount) {
    int shift = matchBit;
    long count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (firstWords[row] >>> shift) & 1;
    }
    return (int) count;
  }

  /** Returns the ascending indexes in {@code rows}, or in a new array if that is too short. */
  public int[] selectRows(long[] firstWords, int rowCount, boolean selectsUnmatched, int[] rows) {
    byte[] flags = selector.getFlags(rowCount);
    long inversion = selectsUnmatched ? 1 : 0;
    int shift = matchBit;
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) (((firstWords[row] >>> shift) & 1) ^ inversion);
    }
    int[] selection = rows.length < rowCount ? new int[firstWords.length] : rows;
    int _ = selector.selectRows(rowCount, selection);
    return selection;
  }
}
