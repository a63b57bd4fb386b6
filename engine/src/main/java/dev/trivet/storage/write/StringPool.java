package dev.trivet.storage.write;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.encoding.DictionaryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The strings of one column of a {@link RowBuffer}. While they are few, equal ones share a code.
 * After that, each row has its own. NULL has the code of an empty string.
 */
final class StringPool {
  /** The size of a pool in which equal strings share a code. */
  static final int MAX_DISTINCT_COUNT = 512;

  private static final int MAX_DISTINCT_BYTES = 64 << 10;

  private final BytesVectorBuilder entries = new BytesVectorBuilder();

  /** Created for the first row, since a table may have many columns and a load few rows. */
  private @Nullable DictionaryBuilder distinct;

  private boolean isFull;

  long getUsedBytes() {
    return entries.getStringBytes() + (long) entries.getRowCount() * Integer.BYTES;
  }

  /** Stores the code of each row in {@code codes}, from {@code offset}. */
  void addStrings(ByteStringVector strings, int rowCount, long[] codes, int offset) {
    if (distinct == null) {
      entries.append(new byte[0]);
      distinct = new DictionaryBuilder(entries, MAX_DISTINCT_COUNT, MAX_DISTINCT_BYTES);
    }
    int row = isFull ? 0 : distinct.addRows(strings, rowCount, codes, offset);
    if (row == rowCount) {
      return;
    }
    isFull = true;
    long firstCode = entries.getRowCount() - (long) row;
    if (strings instanceof BytesVector flat && flat.nulls() == null) {
      entries.appendRange(flat, row, rowCount);
      for (; row < rowCount; row++) {
        codes[offset + row] = firstCode + row;
      }
      return;
    }
    byte[] data = strings.data();
    for (; row < rowCount; row++) {
      if (strings.isNull(row)) {
        codes[offset + row] = 0;
      } else {
        codes[offset + row] = entries.getRowCount();
        entries.append(data, strings.getStart(row), strings.getEnd(row));
      }
    }
  }

  Dictionary buildDictionary() {
    return new Dictionary(entries.build(), entries.getRowCount());
  }

  void clear() {
    entries.clear();
    distinct = null;
    isFull = false;
  }
}
