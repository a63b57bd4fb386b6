package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.RowLayout;
import java.util.Arrays;

/**
 * Encodes the strings of {@link Blocks blocks}. They are written from high offsets to low, so that
 * they and the rows fill one region from its two ends. A string is its bytes and then a code: 0 for
 * NULL, or its length plus 1, or {@link #LONG_CODE} after an 8-byte length.
 */
final class StringSection {
  /** A write may overwrite this many bytes below its string. */
  static final int OVERRUN_BYTES = 4 * Long.BYTES;

  private static final int LONG_CODE = 0xFF;
  private static final int NULL_LENGTH = -1;

  private final int firstColumn;
  private final byte[][] data;
  private int[][] ends;
  private int[][] lengths;
  private int[] rowSizes = new int[0];

  StringSection(RowLayout layout) {
    firstColumn = layout.getWordCount();
    data = new byte[layout.getStringCount()][];
    ends = new int[data.length][0];
    lengths = new int[data.length][0];
  }

  /** Reads the strings that end at {@code end}, and returns the end of the next row's. */
  static int readRows(byte[] input, int end, int rowCount, BytesVectorBuilder[] columns) {
    int offset = end;
    for (int row = 0; row < rowCount; row++) {
      for (BytesVectorBuilder column : columns) {
        int length = Byte.toUnsignedInt(input[--offset]) - 1;
        if (length == LONG_CODE - 1) {
          offset -= Long.BYTES;
          length = (int) (long) Blocks.LONG_VIEW.get(input, offset);
        }
        if (length == NULL_LENGTH) {
          column.appendNull();
        } else {
          column.append(input, offset - length, offset);
          offset -= length;
        }
      }
    }
    return offset;
  }

  /** Selects the batch of {@link #writeRow}, and returns the encoded size of each row's strings. */
  int[] measureRows(Batch packed) {
    int rowCount = packed.rowCount();
    if (rowSizes.length < rowCount) {
      rowSizes = new int[Math.max(rowCount, 2 * rowSizes.length)];
      ends = new int[data.length][rowSizes.length];
      lengths = new int[data.length][rowSizes.length];
    }
    Arrays.fill(rowSizes, 0, data.length == 0 ? 0 : rowCount, data.length);
    for (int column = 0; column < data.length; column++) {
      ByteStringVector strings = (ByteStringVector) packed.getColumn(firstColumn + column);
      data[column] = strings.data();
      locateStrings(strings, ends[column], lengths[column], rowCount);
      addSizes(lengths[column], rowSizes, rowCount);
    }
    return rowSizes;
  }

  /** Writes one row's strings so that they end at {@code end}, and returns their start. */
  int writeRow(int row, byte[] output, int end) {
    int offset = end;
    for (int column = 0; column < data.length; column++) {
      int length = lengths[column][row];
      output[--offset] = (byte) Math.min(length + 1, LONG_CODE);
      if (length + 1 >= LONG_CODE) {
        offset -= Long.BYTES;
        Blocks.LONG_VIEW.set(output, offset, (long) length);
      }
      if (length > 0) {
        copyBytesByEnd(data[column], ends[column][row], output, offset, length);
        offset -= length;
      }
    }
    return offset;
  }

  /** A fixed number of words is faster than a branch on the length of a short string. */
  private static void copyBytesByEnd(
      byte[] input, int inputEnd, byte[] output, int outputEnd, int length) {
    if (length <= OVERRUN_BYTES && inputEnd >= OVERRUN_BYTES) {
      for (int distance = OVERRUN_BYTES; distance > 0; distance -= Long.BYTES) {
        Blocks.LONG_VIEW.set(
            output, outputEnd - distance, (long) Blocks.LONG_VIEW.get(input, inputEnd - distance));
      }
    } else {
      System.arraycopy(input, inputEnd - length, output, outputEnd - length, length);
    }
  }

  private static void locateStrings(
      ByteStringVector strings, int[] ends, int[] lengths, int rowCount) {
    if (strings instanceof BytesVector flat) {
      int[] offsets = flat.offsets();
      System.arraycopy(offsets, 1, ends, 0, rowCount);
      for (int row = 0; row < rowCount; row++) {
        lengths[row] = ends[row] - offsets[row];
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        ends[row] = strings.getEnd(row);
        lengths[row] = ends[row] - strings.getStart(row);
      }
    }
    boolean[] nulls = strings.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      lengths[row] |= nulls[row] ? NULL_LENGTH : 0;
    }
  }

  private static void addSizes(int[] lengths, int[] sizes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sizes[row] += Math.max(0, lengths[row]) + (lengths[row] + 1 >= LONG_CODE ? Long.BYTES : 0);
    }
  }
}
