package dev.trivet.execution.join;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.StringPacker;
import java.util.Arrays;
import java.util.List;

/** Compares the hashed string keys of (probe row, build row) pairs, without copying them. */
final class KeyComparator {
  private final JoinSpec spec;
  private final WordGatherer gatherer;
  private final StringCursor cursor;
  private final PayloadReader payload;
  private final List<StringPacker> packers;
  private long[] lastWords = new long[0];
  private int[] flags = new int[0];

  KeyComparator(JoinSpec spec, JoinTable table) {
    this.spec = spec;
    gatherer = new WordGatherer(table.words);
    cursor = new StringCursor(table.strings);
    payload = new PayloadReader(spec, table);
    packers = spec.patternKeys.stream().map(key -> new StringPacker(key.layout())).toList();
  }

  /** Moves the pairs with equal keys to the front of both arrays, and returns their number. */
  int retainMatches(Batch probe, int[] probeRows, int[] buildRows, int count) {
    if (flags.length < count) {
      flags = new int[probeRows.length];
      lastWords = new long[probeRows.length];
    }
    Arrays.fill(flags, 0, count, 1);
    if (!spec.patternKeys.isEmpty()) {
      comparePatternKeys(probe, probeRows, buildRows, count);
    }
    if (!spec.stringKeys.isEmpty()) {
      compareStringKeys(probe, probeRows, buildRows, count);
    }
    int matchCount = RowFinder.compactFlags(flags, count);
    for (int i = 0; matchCount < count && i < matchCount; i++) {
      probeRows[i] = probeRows[flags[i]];
      buildRows[i] = buildRows[flags[i]];
    }
    return matchCount;
  }

  private void comparePatternKeys(Batch probe, int[] probeRows, int[] buildRows, int count) {
    payload.fetch(buildRows, count, /* mayBeMissing= */ false);
    for (int i = 0; i < packers.size(); i++) {
      JoinSpec.PatternKey key = spec.patternKeys.get(i);
      ByteStringVector strings = (ByteStringVector) probe.getColumn(key.probeIndex());
      long[][] probeWords = packers.get(i).pack(strings, probe.rowCount());
      BytesVector stored = (BytesVector) payload.readColumn(key.payloadIndex());
      long[][] buildWords = requireNonNull(stored.getPacked()).words();
      for (int word = 0; word < probeWords.length; word++) {
        compareWords(probeWords[word], probeRows, buildWords[word], count);
      }
    }
  }

  private void compareWords(long[] probeWords, int[] probeRows, long[] buildWords, int count) {
    for (int i = 0; i < count; i++) {
      if (probeWords[probeRows[i]] != buildWords[i]) {
        flags[i] = 0;
      }
    }
  }

  private void compareStringKeys(Batch probe, int[] probeRows, int[] buildRows, int count) {
    gatherer.selectRows(buildRows, count);
    gatherer.gatherWords(spec.wordCount - 1, lastWords);
    cursor.selectRecords(lastWords, count);
    cursor.prefetchRecords();
    for (JoinSpec.StringKey key : spec.stringKeys) {
      ByteStringVector strings = (ByteStringVector) probe.getColumn(key.probeIndex());
      cursor.compareColumn(key.stringIndex(), strings, probeRows, flags);
    }
  }
}
