package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.FlagSelector;
import java.util.Arrays;

/** Compares the hashed string keys of (probe row, build row) pairs, without copying them. */
final class KeyComparator {
  private final FlagSelector selector = new FlagSelector();
  private final JoinSpec spec;
  private final WordGatherer gatherer;
  private final StringCursor cursor;
  private long[] lastWords = new long[0];
  private int[] flags = new int[0];

  KeyComparator(JoinSpec spec, JoinTable table) {
    this.spec = spec;
    gatherer = new WordGatherer(table.words);
    cursor = new StringCursor(table.strings);
  }

  /** Moves the pairs with equal keys to the front of both arrays, and returns their number. */
  int retainMatches(Batch probe, int[] probeRows, int[] buildRows, int count) {
    if (flags.length < count) {
      flags = new int[probeRows.length];
      lastWords = new long[probeRows.length];
    }
    gatherer.selectRows(buildRows, count);
    gatherer.gatherWords(spec.wordCount - 1, lastWords);
    cursor.selectRecords(lastWords, count);
    cursor.prefetchRecords();
    Arrays.fill(flags, 0, count, 1);
    for (JoinSpec.StringKey key : spec.stringKeys) {
      ByteStringVector strings = (ByteStringVector) probe.getColumn(key.probeIndex());
      cursor.compareColumn(key.stringIndex(), strings, probeRows, flags);
    }
    int matchCount = selector.compactFlags(flags, count);
    for (int i = 0; matchCount < count && i < matchCount; i++) {
      probeRows[i] = probeRows[flags[i]];
      buildRows[i] = buildRows[flags[i]];
    }
    return matchCount;
  }
}
