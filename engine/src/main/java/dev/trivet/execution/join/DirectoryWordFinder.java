package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;

/** Reads a table that has a directory and unique codes, once for each run of equal codes. */
final class DirectoryWordFinder implements WordFinder {
  /** Outputs the result of {@link WordFinder#findWords} for key codes. */
  interface CodeReader {
    void findWords(long[] codes, int count, long[][] output);
  }

  private final KeyCoder coder;
  private final CodeReader reader;
  private final CodeRuns runs = new CodeRuns();
  private long[][] foundWords;
  private final long[][] expandedWords;

  DirectoryWordFinder(JoinSpec spec, CodeReader reader) {
    this.reader = reader;
    coder = new KeyCoder(spec, spec.probeKeyIndexes);
    foundWords = new long[spec.wordCount][0];
    expandedWords = new long[spec.wordCount][0];
  }

  @Override
  public long[][] findWords(Batch batch) {
    long[] codes = coder.encode(batch);
    int count = batch.rowCount();
    if (!CodeRuns.hasLongRuns(codes, count)) {
      return lookUpCodes(codes, count);
    }
    int runCount = runs.collectRuns(codes, count);
    long[][] runWords = lookUpCodes(runs.getRunCodes(), runCount);
    expandedWords[0] = codes;
    for (int word = 0; word < runWords.length; word++) {
      if (expandedWords[word].length < count) {
        expandedWords[word] = new long[codes.length];
      }
      runs.expandWords(runWords[word], count, expandedWords[word]);
    }
    return expandedWords;
  }

  private long[][] lookUpCodes(long[] codes, int count) {
    if (foundWords[0].length < count) {
      foundWords = new long[foundWords.length][Math.min(2 * count, codes.length)];
    }
    reader.findWords(codes, count, foundWords);
    return foundWords;
  }
}
