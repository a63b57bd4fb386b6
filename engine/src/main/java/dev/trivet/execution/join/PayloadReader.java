package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.join.PayloadDictionaries.CodedColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private List<CodedColumn> codedColumns = List.of();
  private long[] codes = new long[0];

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

  /** Makes later loads return strings as codes of {@code columns}, unless there are none. */
  void setCodedColumns(List<CodedColumn> columns) {
    codedColumns = columns;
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
    if (!codedColumns.isEmpty()) {
      codes = codes.length < count ? new long[words[0].length] : codes;
      computeCodes(newRows, count, codes);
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
    if (stringIndex >= 0 && !codedColumns.isEmpty()) {
      return readCodes(payloadIndex, codedColumns.get(stringIndex));
    }
    if (stringIndex >= 0 && !areStringsCached) {
      cursor.prefetchRecords();
      areStringsCached = true;
    }
    Vector vector =
        stringIndex < 0
            ? unpacker.unpackField(packed, payloadIndex)
            : cursor.readColumn(stringIndex, strings[stringIndex]);
    return hasMissingRows && stringIndex < 0
        ? RowUnpacker.replaceNulls(vector, markMissing(payloadIndex, vector.nulls()))
        : vector;
  }

  private static void computeCodes(int[] rows, int count, long[] codes) {
    for (int i = 0; i < count; i++) {
      codes[i] = rows[i] + 1L;
    }
  }

  private Vector readCodes(int payloadIndex, CodedColumn column) {
    boolean[] entryNulls = column.entryNulls();
    if (!hasMissingRows && entryNulls == null) {
      return new DictionaryVector(codes, column.dictionary(), null);
    }
    boolean[] flags = markMissing(payloadIndex, null);
    for (int i = 0; entryNulls != null && i < packed.rowCount(); i++) {
      flags[i] = entryNulls[rows[i] + 1];
    }
    return new DictionaryVector(codes, column.dictionary(), flags);
  }

  private boolean[] markMissing(int payloadIndex, boolean @Nullable [] stored) {
    int count = packed.rowCount();
    if (nulls[payloadIndex].length < count) {
      nulls[payloadIndex] = new boolean[words[0].length];
    }
    boolean[] output = nulls[payloadIndex];
    for (int i = 0; i < count; i++) {
      output[i] = rows[i] < 0;
    }
    for (int i = 0; stored != null && i < count; i++) {
      output[i] |= stored[i];
    }
    return output;
  }
}
