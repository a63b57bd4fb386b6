package dev.trivet.columnar;

import java.util.function.IntToLongFunction;

/** Measures the strings of batches, in order to keep them within {@link Batch#MAX_STRING_BYTES}. */
public final class BatchSizes {
  private BatchSizes() {}

  /** Returns an upper bound of the string bytes with dictionaries expanded. It reads no row. */
  public static long getMaxStringBytes(Batch batch) {
    long bytes = 0;
    for (Vector column : batch.columns()) {
      if (column instanceof BytesVector flat) {
        bytes += flat.getMaxBytes(batch.rowCount());
      } else if (column instanceof DictionaryVector coded) {
        bytes += (long) batch.rowCount() * coded.dictionary().maxEntryBytes();
      }
    }
    return bytes;
  }

  /** Returns the string bytes of one row. */
  public static long getStringBytes(Batch batch, int row) {
    long bytes = 0;
    for (Vector column : batch.columns()) {
      if (column instanceof ByteStringVector strings) {
        bytes += strings.getEnd(row) - strings.getStart(row);
      }
    }
    return bytes;
  }

  /**
   * Returns the end of the longest range from {@code start}, up to {@code end}, whose {@code
   * rowBytes} add up to at most {@code maxBytes}. The range has at least one row.
   */
  public static int findEnd(IntToLongFunction rowBytes, int start, int end, long maxBytes) {
    long bytes = 0;
    for (int index = start; index < end; index++) {
      bytes += rowBytes.applyAsLong(index);
      if (bytes > maxBytes) {
        return Math.max(index, start + 1);
      }
    }
    return end;
  }

  /** Returns the end of the batch that starts at {@code rows[start]} of {@code source}. */
  public static int findEnd(Batch source, int[] rows, int start, int end) {
    return getMaxStringBytes(source) <= Batch.MAX_STRING_BYTES
        ? end
        : findEnd(index -> getStringBytes(source, rows[index]), start, end);
  }

  /** Like {@link #findEnd(IntToLongFunction, int, int, long)}, with the limit of one batch. */
  public static int findEnd(IntToLongFunction rowBytes, int start, int end) {
    return findEnd(rowBytes, start, end, Batch.MAX_STRING_BYTES);
  }
}
