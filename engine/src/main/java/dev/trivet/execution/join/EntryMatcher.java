package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a dictionary-encoded string key in a table with unique codes. Each entry is hashed,
 * found and compared only when its first row arrives.
 */
final class EntryMatcher {
  private static final int NO_ROW = -1;

  private final KeyCoder coder;
  private final RowFinder finder;
  private final KeyComparator comparator;
  private final Vector[] entryColumns;
  private @Nullable Dictionary dictionary;

  /** Counts the dictionaries, so that a new one need not clear {@link #entryRows}. */
  private int generation;

  private int[] entryGenerations = new int[0];
  private int[] entryRows = new int[0];
  private long[] newEntries = new long[0];

  EntryMatcher(JoinSpec spec, KeyCoder coder, RowFinder finder, KeyComparator comparator) {
    this.coder = coder;
    this.finder = finder;
    this.comparator = comparator;
    entryColumns = new Vector[spec.probeColumns.size()];
  }

  /**
   * Sets the finder's range of each row to the build row with an equal key, or to an empty one.
   * Overwrites {@code probeRows} and {@code buildRows}.
   */
  void findRanges(DictionaryVector keys, int rowCount, int[] probeRows, int[] buildRows) {
    selectDictionary(keys.dictionary());
    int newCount = collectNewEntries(keys.codes(), rowCount);
    if (newCount > 0) {
      Arrays.fill(entryColumns, new DictionaryVector(newEntries, keys.dictionary(), null));
      Batch entries = new Batch(newCount, entryColumns);
      finder.findRanges(coder.encode(entries), newCount, /* findsFirstMatch= */ true);
      int count = finder.collectFirstPairs(newCount, probeRows, buildRows);
      count = comparator.retainMatches(entries, probeRows, buildRows, count);
      for (int i = 0; i < count; i++) {
        entryRows[(int) newEntries[probeRows[i]]] = buildRows[i];
      }
    }
    long[] codes = keys.codes();
    for (int row = 0; row < rowCount; row++) {
      buildRows[row] = entryRows[(int) codes[row]];
    }
    boolean[] nulls = keys.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      buildRows[row] |= nulls[row] ? NO_ROW : 0;
    }
    finder.setRanges(buildRows, rowCount);
  }

  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  private void selectDictionary(Dictionary newDictionary) {
    if (dictionary != newDictionary) {
      dictionary = newDictionary;
      generation++;
      if (entryRows.length < newDictionary.size()) {
        entryRows = new int[Math.max(newDictionary.size(), 2 * entryRows.length)];
        entryGenerations = new int[entryRows.length];
      }
    }
  }

  private int collectNewEntries(long[] codes, int rowCount) {
    if (newEntries.length < rowCount) {
      newEntries = new long[Math.max(rowCount, 2 * newEntries.length)];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int entry = (int) codes[row];
      newEntries[count] = entry;
      count += (entryGenerations[entry] - generation) >>> (Integer.SIZE - 1);
      entryGenerations[entry] = generation;
    }
    for (int i = 0; i < count; i++) {
      entryRows[(int) newEntries[i]] = NO_ROW;
    }
    return count;
  }
}
