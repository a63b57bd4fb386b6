package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/** Turns rows of a {@link JoinTable} back into columns. Row -1 stands for a row of NULLs. */
final class PayloadReader {
  private final JoinSpec spec;
  private final WordGatherer gatherer;
  private final RowUnpacker unpacker;
  private final long[][] words;
  private final StringCursor cursor;
  private final BytesVectorBuilder[] strings;
  private final boolean[][] nulls;
  private Batch packed = new Batch(0);
  private int[] rows = new int[0];
  private boolean hasMissingRows;
  private boolean areStringsCached;

  PayloadReader(JoinSpec spec, JoinTable table) {
    this.spec = spec;
    gatherer = new WordGatherer(table.words);
    unpacker = new RowUnpacker(spec.buildLayout);
    words = new long[spec.wordCount][0];
    cursor = new StringCursor(table.strings);
    strings = new BytesVectorBuilder[spec.buildLayout.getStringCount()];
    Arrays.setAll(strings, _ -> new BytesVectorBuilder());
    nulls = new boolean[spec.payloadColumns.size()][0];
  }

  /** Selects the rows that {@link #readColumn} returns, and invalidates its earlier results. */
  void load(int[] newRows, int count, boolean mayBeMissing) {
    Vector[] columns = new Vector[words.length];
    gatherer.selectRows(newRows, count);
    // The comparison of string keys has just read the records.
    areStringsCached = !spec.stringKeys.isEmpty();
    for (int word = 0; word < words.length; word++) {
      if (words[word].length < count) {
        words[word] = new long[Math.max(count, words[word].length * 2)];
      }
      gatherer.gatherWords(word, words[word]);
      columns[word] = new LongVector(words[word], null);
    }
    if (strings.length > 0) {
      cursor.selectRecords(words[words.length - 1], count);
    }
    packed = new Batch(count, columns);
    rows = newRows;
    hasMissingRows = mayBeMissing;
  }

  /** Returns the total length of each row's strings, and invalidates earlier results. */
  int[] measureStrings(int[] newRows, int count) {
    int[] totals = new int[count];
    if (strings.length > 0) {
      load(newRows, count, /* mayBeMissing= */ true);
    }
    for (int column = 0; column < strings.length; column++) {
      cursor.addLengths(column, totals);
    }
    return totals;
  }

  Vector readColumn(int payloadIndex) {
    int stringIndex = spec.stringIndexes[payloadIndex];
    if (stringIndex >= 0 && !areStringsCached) {
      cursor.prefetchRecords();
      areStringsCached = true;
    }
    Vector vector =
        stringIndex < 0
            ? unpacker.unpackField(packed, payloadIndex)
            : cursor.readColumn(stringIndex, strings[stringIndex]);
    if (!hasMissingRows) {
      return vector;
    }
    return switch (vector) {
      case LongVector longs -> new LongVector(longs.values(), markMissing(payloadIndex, vector));
      case DictionaryVector coded ->
          new DictionaryVector(
              coded.codes(), coded.dictionary(), markMissing(payloadIndex, vector));
      case BytesVector flat -> flat;
    };
  }

  private boolean[] markMissing(int payloadIndex, Vector vector) {
    int count = packed.rowCount();
    if (nulls[payloadIndex].length < count) {
      nulls[payloadIndex] = new boolean[words[0].length];
    }
    boolean[] output = nulls[payloadIndex];
    for (int i = 0; i < count; i++) {
      output[i] = rows[i] < 0;
    }
    boolean[] stored = vector.nulls();
    for (int i = 0; stored != null && i < count; i++) {
      output[i] |= stored[i];
    }
    return output;
  }
}
