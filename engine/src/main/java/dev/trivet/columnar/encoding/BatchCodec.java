package dev.trivet.columnar.encoding;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fast, bit-packed form of one batch. A dictionary that is smaller than the batch is kept.
 *
 * <p>Layout: the row count, then for each column its byte length, flags, a NULL bitmap if flagged
 * and its values, then padding.
 */
public final class BatchCodec {
  private static final int HAS_NULLS = 1;
  private static final int HAS_DICTIONARY = 2;
  private static final boolean[] FLAGS = {false, true};

  private BatchCodec() {}

  public static byte[] encode(List<DataType> types, Batch batch) {
    ByteOutput output = new ByteOutput();
    encode(types, batch, output);
    return output.toByteArray();
  }

  /** Appends {@code batch} to {@code output}. */
  public static void encode(List<DataType> types, Batch batch, ByteOutput output) {
    long[] scratch = new long[batch.rowCount()];
    output.writeVarLong(batch.rowCount());
    for (int column = 0; column < types.size(); column++) {
      int start = output.getSize();
      output.writeInt(0);
      writeVector(batch.getColumn(column), batch.rowCount(), scratch, output);
      output.setInt(start, output.getSize() - start - Integer.BYTES);
    }
    output.writePadding();
  }

  /** Returns a batch that owns its arrays. */
  public static Batch decode(List<DataType> types, byte[] bytes) {
    return decode(types, new ByteInput(bytes, 0));
  }

  /** Returns a batch that owns its arrays, and leaves {@code input} at the next batch. */
  public static Batch decode(List<DataType> types, ByteInput input) {
    int rowCount = input.readVarInt();
    Vector[] columns = new Vector[types.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = readVector(types.get(column), rowCount, input);
    }
    input.skipBytes(ByteInput.PADDING_BYTES);
    return new Batch(rowCount, columns);
  }

  /** Returns a batch of only the column at {@code columnIndex}, which has {@code type}. */
  public static Batch decodeColumn(DataType type, int columnIndex, byte[] bytes) {
    int rowCount = getRowCount(bytes);
    return new Batch(rowCount, readVector(type, rowCount, findColumn(columnIndex, bytes)));
  }

  /**
   * Decodes a column of longs into {@code values} and {@code nulls}, from index {@code offset}.
   * Returns false if no row is NULL.
   */
  public static boolean decodeLongs(
      int columnIndex, byte[] bytes, long[] values, boolean[] nulls, int offset) {
    int rowCount = getRowCount(bytes);
    ByteInput input = findColumn(columnIndex, bytes);
    input.skipBytes(Integer.BYTES);
    if ((input.readByte() & HAS_NULLS) == 0) {
      Arrays.fill(nulls, offset, offset + rowCount, false);
      BitPacking.readFrame(input, values, offset, rowCount);
      return false;
    }
    readNulls(rowCount, input, nulls, offset);
    readNullableLongs(nulls, rowCount, input, values, offset);
    return true;
  }

  public static int getRowCount(byte[] bytes) {
    return new ByteInput(bytes, 0).readVarInt();
  }

  private static ByteInput findColumn(int columnIndex, byte[] bytes) {
    ByteInput input = new ByteInput(bytes, 0);
    int _ = input.readVarInt();
    for (int column = 0; column < columnIndex; column++) {
      input.skipBytes(input.readInt());
    }
    return input;
  }

  /** Returns a reader of the columns {@code columnIndexes} of consecutive batches. */
  public static BatchReader openReader(List<DataType> types, int[] columnIndexes, byte[] bytes) {
    ByteInput input = new ByteInput(bytes, 0);
    int[] columnOffsets = new int[types.size()];
    return () -> {
      if (input.getPosition() == bytes.length) {
        return null;
      }
      int rowCount = input.readVarInt();
      for (int column = 0; column < columnOffsets.length; column++) {
        columnOffsets[column] = input.getPosition();
        input.skipBytes(input.readInt());
      }
      input.skipBytes(ByteInput.PADDING_BYTES);
      Vector[] columns = new Vector[columnIndexes.length];
      for (int i = 0; i < columns.length; i++) {
        int column = columnIndexes[i];
        columns[i] =
            readVector(types.get(column), rowCount, new ByteInput(bytes, columnOffsets[column]));
      }
      return new Batch(rowCount, columns);
    };
  }

  private static void writeVector(Vector vector, int rowCount, long[] scratch, ByteOutput output) {
    boolean[] nulls = vector.nulls();
    boolean keepsDictionary =
        vector instanceof DictionaryVector coded && coded.dictionary().size() < rowCount;
    output.writeByte((nulls == null ? 0 : HAS_NULLS) | (keepsDictionary ? HAS_DICTIONARY : 0));
    if (nulls != null) {
      writeNulls(nulls, rowCount, scratch, output);
    }
    switch (vector) {
      case LongVector longs -> writeLongs(longs.values(), nulls, rowCount, scratch, output);
      case DictionaryVector coded when keepsDictionary -> {
        output.writeVarLong(coded.dictionary().size());
        writeStrings(coded.dictionary().entries(), coded.dictionary().size(), scratch, output);
        writeLongs(coded.codes(), nulls, rowCount, scratch, output);
      }
      case ByteStringVector strings -> writeStrings(strings, rowCount, scratch, output);
    }
  }

  private static void writeNulls(boolean[] nulls, int rowCount, long[] scratch, ByteOutput output) {
    for (int row = 0; row < rowCount; row++) {
      scratch[row] = nulls[row] ? 1 : 0;
    }
    output.writeFields(scratch, 0, rowCount, 0, 1);
  }

  private static void writeLongs(
      long[] values, boolean @Nullable [] nulls, int rowCount, long[] scratch, ByteOutput output) {
    if (nulls == null) {
      BitPacking.writeFrame(values, rowCount, output);
      return;
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      scratch[count] = values[row];
      count += nulls[row] ? 0 : 1;
    }
    BitPacking.writeFrame(scratch, count, output);
  }

  private static void writeStrings(
      ByteStringVector strings, int rowCount, long[] lengths, ByteOutput output) {
    long totalLength = 0;
    for (int row = 0; row < rowCount; row++) {
      lengths[row] = strings.isNull(row) ? 0 : strings.getEnd(row) - strings.getStart(row);
      totalLength += lengths[row];
    }
    BitPacking.writeFrame(lengths, rowCount, output);
    byte[] data = strings.data();
    if (strings instanceof BytesVector flat
        && flat.offsets()[rowCount] - flat.offsets()[0] == totalLength) {
      output.writeBytes(data, flat.offsets()[0], (int) totalLength);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      output.writeBytes(data, strings.getStart(row), (int) lengths[row]);
    }
  }

  private static Vector readVector(DataType type, int rowCount, ByteInput input) {
    input.skipBytes(Integer.BYTES);
    int flags = input.readByte();
    boolean[] nulls = (flags & HAS_NULLS) == 0 ? null : new boolean[rowCount];
    if (nulls != null) {
      readNulls(rowCount, input, nulls, 0);
    }
    if (type.isLong()) {
      return new LongVector(readLongs(nulls, rowCount, input), nulls);
    }
    if ((flags & HAS_DICTIONARY) == 0) {
      return readStrings(nulls, rowCount, input);
    }
    int size = input.readVarInt();
    Dictionary dictionary = new Dictionary(readStrings(null, size, input), size);
    return new DictionaryVector(readLongs(nulls, rowCount, input), dictionary, nulls);
  }

  private static void readNulls(int rowCount, ByteInput input, boolean[] nulls, int offset) {
    byte[] data = input.data;
    int start = input.position;
    for (int row = 0; row < rowCount; row++) {
      // A table, because the compiler turns a comparison into an unpredictable branch.
      nulls[offset + row] = FLAGS[(data[start + (row >>> 3)] >>> (row & 7)) & 1];
    }
    input.skipBytes(Math.ceilDiv(rowCount, Byte.SIZE));
  }

  private static long[] readLongs(boolean @Nullable [] nulls, int rowCount, ByteInput input) {
    long[] values = new long[rowCount];
    if (nulls == null) {
      BitPacking.readFrame(input, values, 0, rowCount);
    } else {
      readNullableLongs(nulls, rowCount, input, values, 0);
    }
    return values;
  }

  private static void readNullableLongs(
      boolean[] nulls, int rowCount, ByteInput input, long[] values, int offset) {
    int end = offset + rowCount;
    int next = offset;
    for (int row = offset; row < end; row++) {
      next += nulls[row] ? 1 : 0;
    }
    // The values go to the end of the range, so that they can spread forward in place.
    BitPacking.readFrame(input, values, next, end - next);
    for (int row = offset; row < next && next < end; row++) {
      values[row] = values[next];
      next += 1 - (nulls[row] ? 1 : 0);
    }
  }

  private static BytesVector readStrings(
      boolean @Nullable [] nulls, int rowCount, ByteInput input) {
    long[] lengths = readLongs(null, rowCount, input);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + (int) lengths[row];
    }
    return new BytesVector(input.readBytes(offsets[rowCount]), offsets, nulls);
  }
}
