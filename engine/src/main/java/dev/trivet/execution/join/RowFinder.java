package dev.trivet.execution.join;

import dev.trivet.columnar.FlagSelector;

/**
 * Looks up batches of key codes in a {@link JoinTable}, for one thread.
 *
 * <p>No loop that reads the table has a branch or a store address that depends on what it read.
 * Either would keep the loop's cache misses from overlapping (journal/hash-join.md).
 */
final class RowFinder {
  private final JoinTable table;
  private final DirectoryReader directory;
  private final WordGatherer gatherer;
  private final CodeRuns runs = new CodeRuns();
  private final FlagSelector selector = new FlagSelector();
  private int[] starts = new int[0];
  private int[] ends = new int[0];
  private long[] scratch = new long[0];

  /** The positions in the batch of the codes that may be among shared rows. */
  private int[] sharedIndexes = new int[0];

  private long[] sharedCodes = new long[0];
  private int[] pendingRows = new int[0];
  private int[] sharedStarts = new int[0];
  private int[] sharedEnds = new int[0];
  private int[] pending = new int[0];

  RowFinder(JoinTable table) {
    this.table = table;
    directory = new DirectoryReader(table.directory);
    gatherer = new WordGatherer(table.words);
  }

  /** Returns the first row that has each code, or {@link #getEnds}'s element if there is none. */
  int[] getStarts() {
    return starts;
  }

  /** Returns the end of each code's range, in which later rows may have other codes. */
  int[] getEnds() {
    return ends;
  }

  /** Unless {@code findsFirstMatch}, a range may also start with rows of other codes. */
  void findRanges(long[] codes, int count, boolean findsFirstMatch) {
    reserveRanges(count);
    if (table.directory.gaplessRowCount == 0 && CodeRuns.hasLongRuns(codes, count)) {
      int runCount = runs.collectRuns(codes, count);
      lookUpCodes(runs.getRunCodes(), runCount, findsFirstMatch);
      runs.expandRanges(starts, ends, count);
    } else {
      lookUpCodes(codes, count, findsFirstMatch);
    }
  }

  private void lookUpCodes(long[] codes, int count, boolean findsFirstMatch) {
    directory.findRanges(codes, count, starts, ends, sharedIndexes, scratch);
    if (findsFirstMatch && !table.directory.isDirect()) {
      readFirstWords(starts, count);
      clearMismatches(scratch, table.codeMask, codes, count, starts, ends);
    }
    if (table.summary.hasSharedRows()) {
      findSharedRanges(codes, selector.compactFlags(sharedIndexes, count), findsFirstMatch);
    }
  }

  /** Outputs the result of {@link WordFinder#findWords}, for a table with unique codes. */
  void findWords(long[] codes, int count, long[][] output) {
    reserveRanges(count);
    directory.findRanges(codes, count, starts, ends, sharedIndexes, scratch);
    if (table.directory.gaplessRowCount > 0) {
      clearEmptyStarts(starts, ends, count);
    }
    long[] firstWords = output[0];
    long matchFlag = 1L << table.getSpec().getMatchBit();
    gatherer.selectRows(starts, count);
    for (int word = 0; word < output.length; word++) {
      gatherer.gatherWords(word, output[word]);
    }
    flagMatches(firstWords, table.codeMask, codes, starts, count, matchFlag);
    if (table.summary.hasSharedRows()) {
      findSharedWords(codes, selector.compactFlags(sharedIndexes, count), matchFlag, output);
    }
  }

  private void findSharedWords(long[] codes, int count, long matchFlag, long[][] output) {
    findSharedRanges(codes, count, /* findsFirstMatch= */ true);
    clearEmptyStarts(sharedStarts, sharedEnds, count);
    gatherer.selectRows(sharedStarts, count);
    for (int word = 0; word < output.length; word++) {
      gatherer.gatherWords(word, scratch);
      long[] words = output[word];
      long flag = word == 0 ? matchFlag : 0;
      for (int i = 0; i < count; i++) {
        words[sharedIndexes[i]] = scratch[i] | (flag & ~(sharedStarts[i] >> (Integer.SIZE - 1)));
      }
    }
  }

  /** Makes each empty range start at row -1. */
  private static void clearEmptyStarts(int[] starts, int[] ends, int count) {
    for (int i = 0; i < count; i++) {
      starts[i] |= ~((starts[i] - ends[i]) >> (Integer.SIZE - 1));
    }
  }

  private static void flagMatches(
      long[] firstWords, long codeMask, long[] codes, int[] rows, int count, long matchFlag) {
    for (int i = 0; i < count; i++) {
      long difference = ((firstWords[i] & codeMask) ^ codes[i]) | (rows[i] >> (Integer.SIZE - 1));
      firstWords[i] |= matchFlag & ~((difference | -difference) >> (Long.SIZE - 1));
    }
  }

  /** Sets each range to one of {@code rows}. That of row -1 is empty. */
  void setRanges(int[] rows, int count) {
    reserveRanges(count);
    System.arraycopy(rows, 0, starts, 0, count);
    int[] output = ends;
    for (int i = 0; i < count; i++) {
      output[i] = rows[i] + (~rows[i] >>> (Integer.SIZE - 1));
    }
  }

  /** Outputs the index and the first row of each range that has one, and returns their number. */
  int collectFirstPairs(int rangeCount, int[] probeRows, int[] buildRows) {
    int count = selectNonEmptyRanges(starts, ends, rangeCount, probeRows);
    int[] firstRows = starts;
    for (int i = 0; i < count; i++) {
      buildRows[i] = firstRows[probeRows[i]];
    }
    return count;
  }

  private void reserveRanges(int count) {
    if (starts.length < count) {
      int capacity = Math.max(count, starts.length * 2);
      starts = new int[capacity];
      ends = new int[capacity];
      scratch = new long[capacity];
      sharedIndexes = new int[capacity];
    }
  }

  private void readFirstWords(int[] rows, int count) {
    gatherer.selectRows(rows, count);
    gatherer.gatherWords(0, scratch);
  }

  /** Empties each range of at most one row whose first word does not have the code. */
  private static void clearMismatches(
      long[] firstWords, long codeMask, long[] codes, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      long difference = (firstWords[i] & codeMask) ^ codes[i];
      int differs = (int) ((difference | -difference) >> (Long.SIZE - 1));
      ends[i] = (ends[i] & ~differs) | (starts[i] & differs);
    }
  }

  private void findSharedRanges(long[] codes, int count, boolean findsFirstMatch) {
    if (sharedCodes.length < count) {
      int capacity = Math.min(2 * count, starts.length);
      sharedCodes = new long[capacity];
      sharedStarts = new int[capacity];
      sharedEnds = new int[capacity];
      pending = new int[capacity];
      pendingRows = new int[capacity];
    }
    for (int i = 0; i < count; i++) {
      sharedCodes[i] = codes[sharedIndexes[i]];
    }
    directory.findSharedRanges(sharedIndexes, count, sharedStarts, sharedEnds, scratch);
    int pendingCount =
        !findsFirstMatch || table.directory.hasEntryPerCode()
            ? 0
            : selectNonEmptyRanges(sharedStarts, sharedEnds, count, pending);
    while (pendingCount > 0) {
      pendingCount = skipMismatches(pendingCount);
    }
    for (int i = 0; i < count; i++) {
      starts[sharedIndexes[i]] = sharedStarts[i];
      ends[sharedIndexes[i]] = sharedEnds[i];
    }
  }

  /** Outputs the index of each range that has a row, and returns their number. */
  private int selectNonEmptyRanges(int[] starts, int[] ends, int rangeCount, int[] output) {
    for (int i = 0; i < rangeCount; i++) {
      output[i] = (starts[i] - ends[i]) >>> (Integer.SIZE - 1);
    }
    return selector.compactFlags(output, rangeCount);
  }

  /** Advances each pending range by one row unless that has its code. Returns how many go on. */
  private int skipMismatches(int pendingCount) {
    for (int index = 0; index < pendingCount; index++) {
      pendingRows[index] = sharedStarts[pending[index]];
    }
    readFirstWords(pendingRows, pendingCount);
    int remaining = 0;
    for (int index = 0; index < pendingCount; index++) {
      int i = pending[index];
      int differs =
          (int) (-((scratch[index] & table.codeMask) ^ sharedCodes[i]) >>> (Long.SIZE - 1));
      int row = sharedStarts[i] + differs;
      sharedStarts[i] = row;
      pending[remaining] = i;
      remaining += differs & ((row - sharedEnds[i]) >>> (Integer.SIZE - 1));
    }
    return remaining;
  }
}
