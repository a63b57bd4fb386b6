package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.DictionaryBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies some rows of a large batch, and gives repetitive strings a dictionary of their own. */
final class StagingSlicer {
  private static final int MIN_ROWS_PER_DICTIONARY_ENTRY = 8;

  private static final boolean[] NO_NULLS = new boolean[AppendRows.MAX_BATCH_ROW_COUNT];

  private final long[][] values;
  private final @Nullable BytesVectorBuilder[] builders;
  private int savedBytes;

  StagingSlicer(int columnCount) {
    values = new long[columnCount][0];
    builders = new BytesVectorBuilder[columnCount];
  }

  /** Returns the total length of the strings from row {@code start} up to {@code end}. */
  static long countStringBytes(Batch batch, int start, int end) {
    long bytes = 0;
    for (Vector vector : batch.columns()) {
      if (vector instanceof DictionaryVector coded) {
        bytes += countEntryBytes(coded, start, end);
      } else if (vector instanceof BytesVector flat) {
        bytes += flat.offsets()[end] - flat.offsets()[start];
      }
    }
    return bytes;
  }

  /** Returns the rows from {@code start} up to {@code end}, valid until the next call. */
  Batch sliceRows(Batch batch, int start, int end) {
    savedBytes = 0;
    Vector[] vectors = new Vector[values.length];
    for (int column = 0; column < vectors.length; column++) {
      Vector vector = batch.getColumn(column);
      vectors[column] =
          vector instanceof LongVector longs
              ? new LongVector(
                  sliceLongs(column, longs.values(), start, end), sliceNulls(vector, start, end))
              : sliceStrings(column, (ByteStringVector) vector, start, end);
    }
    return new Batch(end - start, vectors);
  }

  /** Returns the bytes that the dictionaries of the last slice have saved. */
  int getSavedBytes() {
    return savedBytes;
  }

  static long countEntryBytes(DictionaryVector coded, int start, int end) {
    int[] offsets = coded.dictionary().entries().offsets();
    long[] codes = coded.codes();
    long bytes = 0;
    for (int row = start; row < end; row++) {
      int code = (int) codes[row];
      bytes += coded.isNull(row) ? 0 : offsets[code + 1] - offsets[code];
    }
    return bytes;
  }

  private long[] sliceLongs(int column, long[] source, int start, int end) {
    if (values[column].length < end - start) {
      values[column] = new long[Math.max(end - start, values[column].length * 3 / 2)];
    }
    System.arraycopy(source, start, values[column], 0, end - start);
    return values[column];
  }

  private static boolean @Nullable [] sliceNulls(Vector vector, int start, int end) {
    boolean[] nulls = vector.nulls();
    return nulls == null || Arrays.equals(nulls, start, end, NO_NULLS, 0, end - start)
        ? null
        : Arrays.copyOfRange(nulls, start, end);
  }

  private ByteStringVector sliceStrings(int column, ByteStringVector strings, int start, int end) {
    int rowCount = end - start;
    boolean[] nulls = sliceNulls(strings, start, end);
    ByteStringVector slice =
        switch (strings) {
          case BytesVector flat ->
              new BytesVector(
                  flat.data(), Arrays.copyOfRange(flat.offsets(), start, end + 1), nulls);
          case DictionaryVector source ->
              new DictionaryVector(
                  sliceLongs(column, source.codes(), start, end), source.dictionary(), nulls);
        };
    DictionaryVector coded =
        DictionaryBuilder.encodeStrings(
            slice, rowCount, rowCount / MIN_ROWS_PER_DICTIONARY_ENTRY, Integer.MAX_VALUE);
    if (coded == null) {
      return slice instanceof BytesVector ? slice : copyStrings(column, slice, rowCount);
    }
    savedBytes +=
        (int) countEntryBytes(coded, 0, rowCount)
            - coded.dictionary().entries().offsets()[coded.dictionary().size()];
    return coded;
  }

  private BytesVector copyStrings(int column, ByteStringVector strings, int rowCount) {
    BytesVectorBuilder builder = builders[column];
    if (builder == null) {
      builder = new BytesVectorBuilder();
      builders[column] = builder;
    }
    builder.clear();
    builder.appendRange(strings, 0, rowCount);
    return builder.build();
  }
}
