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
    ByteInput input = new ByteInput(bytes, 0);
    int rowCount = input.readVarInt();
    for (int column = 0; column < columnIndex; column++) {
      input.skipBytes(input.readInt());
    }
    return new Batch(rowCount, readVector(type, rowCount, input));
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
      for (int row = 0; row < rowCount; row++) {
        output.writeBits(nulls[row] ? 1 : 0, 1);
      }
      output.flushBits();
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
    for (int row = 0; row < rowCount; row++) {
      lengths[row] = strings.isNull(row) ? 0 : strings.getEnd(row) - strings.getStart(row);
    }
    BitPacking.writeFrame(lengths, rowCount, output);
    byte[] data = strings.data();
    for (int row = 0; row < rowCount; row++) {
      output.writeBytes(data, strings.getStart(row), (int) lengths[row]);
    }
  }

  private static Vector readVector(DataType type, int rowCount, ByteInput input) {
    input.skipBytes(Integer.BYTES);
    int flags = input.readByte();
    boolean[] nulls = (flags & HAS_NULLS) == 0 ? null : readNulls(rowCount, input);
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

  private static boolean[] readNulls(int rowCount, ByteInput input) {
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = ((input.data[input.position + (row >>> 3)] >>> (row & 7)) & 1) != 0;
    }
    input.skipBytes(Math.ceilDiv(rowCount, Byte.SIZE));
    return nulls;
  }

  private static long[] readLongs(boolean @Nullable [] nulls, int rowCount, ByteInput input) {
    long[] values = new long[rowCount];
    int nullCount = 0;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nullCount += nulls[row] ? 1 : 0;
    }
    // The values go to the end of the array, so that they can spread forward in place.
    BitPacking.readFrame(input, values, nullCount, rowCount - nullCount);
    for (int row = 0, next = nullCount; nulls != null && row < next && next < rowCount; row++) {
      values[row] = values[next];
      next += nulls[row] ? 0 : 1;
    }
    return values;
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
