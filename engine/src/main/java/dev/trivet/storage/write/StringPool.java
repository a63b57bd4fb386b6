package dev.trivet.storage.write;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.DictionaryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The strings of one column of a {@link StagingBuffer}. While they are few, equal ones share a
 * code. After that, each row has its own. NULL has the code of an empty string.
 */
final class StringPool {
  /** The size of a pool in which equal strings share a code. */
  private static final int MAX_DISTINCT_COUNT = 512;

  private static final int MAX_DISTINCT_BYTES = 64 << 10;

  private final BytesVectorBuilder entries = new BytesVectorBuilder();

  /** Created for the first row, since a table may have many columns and a load few rows. */
  private @Nullable DictionaryBuilder distinct;

  private boolean isFull;
  private byte[] scatteredData = {};
  private int[] scatteredOffsets = {};

  /** Returns whether the rows as flat strings would be no larger than this pool. */
  boolean isMostlyDistinct(long[] codes, int rowCount) {
    return isFull
        && StagingSlicer.countEntryBytes(
                new DictionaryVector(codes, buildDictionary(), null), 0, rowCount)
            <= getUsedBytes();
  }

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

  /**
   * Returns the string of each {@code codes[row]} at {@code destinations[row]}, until the next
   * call.
   */
  BytesVector scatterStrings(long[] codes, int[] destinations, boolean @Nullable [] nulls) {
    int rowCount = destinations.length;
    BytesVector source = entries.build();
    int[] sourceOffsets = source.offsets();
    if (scatteredOffsets.length <= rowCount) {
      scatteredOffsets = new int[rowCount + rowCount / 8 + 1];
    }
    int[] offsets = scatteredOffsets;
    for (int row = 0; row < rowCount; row++) {
      int code = (int) codes[row];
      offsets[destinations[row] + 1] = sourceOffsets[code + 1] - sourceOffsets[code];
    }
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] += offsets[row];
    }
    if (scatteredData.length < offsets[rowCount]) {
      scatteredData = HeapAccount.allocateBytes(offsets[rowCount] + offsets[rowCount] / 8);
    }
    byte[] sourceData = source.data();
    for (int row = 0; row < rowCount; row++) {
      int code = (int) codes[row];
      System.arraycopy(
          sourceData,
          sourceOffsets[code],
          scatteredData,
          offsets[destinations[row]],
          sourceOffsets[code + 1] - sourceOffsets[code]);
    }
    return new BytesVector(scatteredData, offsets, nulls);
  }

  void clear() {
    entries.clear();
    distinct = null;
    isFull = false;
  }
}
