package dev.trivet.execution.join;

import dev.trivet.columnar.FlagSelector;

/**
 * Lists all pairs with equal codes in the ranges of a {@link RowFinder}, for one thread. Most
 * ranges are short, so no branch depends on their lengths or on a comparison.
 */
final class PairEnumerator {
  /** This many pairs are written for each range, and the surplus ones are overwritten. */
  static final int UNROLLED_PAIR_COUNT = 4;

  private final JoinTable table;
  private final RowFinder finder;
  private final WordGatherer gatherer;
  private final FlagSelector selector = new FlagSelector();
  private long[] words = new long[0];
  private int[] selection = new int[0];
  private int nextRow;

  PairEnumerator(JoinTable table, RowFinder finder) {
    this.table = table;
    this.finder = finder;
    gatherer = new WordGatherer(table.words);
  }

  /** Returns the first probe row that the last {@link #listPairs} has not finished. */
  int getNextRow() {
    return nextRow;
  }

  /**
   * Removes up to {@code maxCount} rows from the ranges from {@code firstRow} on, outputs those
   * that have their probe row's code, and returns their number. The arrays need room for {@link
   * #UNROLLED_PAIR_COUNT} more.
   */
  int listPairs(
      long[] codes, int firstRow, int rowCount, int maxCount, int[] probeRows, int[] buildRows) {
    int count = listCandidates(firstRow, rowCount, maxCount, probeRows, buildRows);
    return table.directory.hasEntryPerCode()
        ? count
        : retainEqualCodes(codes, count, probeRows, buildRows);
  }

  private int listCandidates(
      int firstRow, int rowCount, int maxCount, int[] probeRows, int[] buildRows) {
    int[] starts = finder.getStarts();
    int[] ends = finder.getEnds();
    int count = 0;
    for (int row = firstRow; row < rowCount; row++) {
      int start = starts[row];
      int length = ends[row] - start;
      if (length > maxCount - count) {
        fillPairs(row, start, count, maxCount, probeRows, buildRows);
        starts[row] = start + (maxCount - count);
        nextRow = row;
        return maxCount;
      }
      if (length > UNROLLED_PAIR_COUNT) {
        fillPairs(row, start, count, count + length, probeRows, buildRows);
      } else {
        for (int i = 0; i < UNROLLED_PAIR_COUNT; i++) {
          probeRows[count + i] = row;
          buildRows[count + i] = start + i;
        }
      }
      count += length;
    }
    nextRow = rowCount;
    return count;
  }

  private static void fillPairs(
      int probeRow, int firstBuildRow, int start, int end, int[] probeRows, int[] buildRows) {
    for (int i = start; i < end; i++) {
      probeRows[i] = probeRow;
      buildRows[i] = i + (firstBuildRow - start);
    }
  }

  private int retainEqualCodes(long[] codes, int count, int[] probeRows, int[] buildRows) {
    if (words.length < count) {
      words = new long[Math.min(2 * count, buildRows.length)];
      selection = new int[words.length];
    }
    gatherer.selectRows(buildRows, count);
    gatherer.gatherWords(0, words);
    flagEqualCodes(words, table.codeMask, codes, probeRows, count, selector.getFlags(count));
    int matchCount = selector.selectRows(count, selection);
    if (matchCount < count) {
      PairFilter.movePairs(selection, matchCount, 0, 0, probeRows, buildRows);
    }
    return matchCount;
  }

  private static void flagEqualCodes(
      long[] words, long codeMask, long[] codes, int[] probeRows, int count, byte[] flags) {
    for (int i = 0; i < count; i++) {
      flags[i] = (byte) ((((words[i] & codeMask) ^ codes[probeRows[i]]) - 1) >>> (Long.SIZE - 1));
    }
  }
}
