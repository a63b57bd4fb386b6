package dev.trivet.storage.format;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import java.util.Arrays;
import java.util.List;

/** Decodes one column of many batches in BatchCodec's form as a single vector. */
final class BatchColumns {
  private final List<byte[]> batches;
  private final long[] values;
  private final boolean[] nulls;
  private final BytesVectorBuilder entries = new BytesVectorBuilder();

  BatchColumns(List<byte[]> batches, int rowCount) {
    this.batches = batches;
    values = new long[rowCount];
    nulls = new boolean[rowCount];
  }

  /** The result is valid until the next call. */
  Vector readColumn(DataType type, int column) {
    return type.isLong() ? readLongs(column) : readStrings(type, column);
  }

  private LongVector readLongs(int column) {
    boolean hasNulls = false;
    int offset = 0;
    for (byte[] bytes : batches) {
      hasNulls |= BatchCodec.decodeLongs(column, bytes, values, nulls, offset);
      offset += BatchCodec.getRowCount(bytes);
    }
    return new LongVector(values, hasNulls ? nulls : null);
  }

  /** Concatenates the batches' dictionaries; each row of a flat batch is an entry of its own. */
  private DictionaryVector readStrings(DataType type, int column) {
    entries.clear();
    Arrays.fill(nulls, false);
    boolean hasNulls = false;
    int offset = 0;
    for (byte[] bytes : batches) {
      Batch batch = BatchCodec.decodeColumn(type, column, bytes);
      appendStrings(batch.getColumn(0), batch.rowCount(), offset);
      boolean[] batchNulls = batch.getColumn(0).nulls();
      if (batchNulls != null) {
        hasNulls = true;
        System.arraycopy(batchNulls, 0, nulls, offset, batch.rowCount());
      }
      offset += batch.rowCount();
    }
    return new DictionaryVector(
        values, new Dictionary(entries.build(), entries.getRowCount()), hasNulls ? nulls : null);
  }

  private void appendStrings(Vector strings, int rowCount, int offset) {
    long firstCode = entries.getRowCount();
    if (strings instanceof DictionaryVector coded) {
      entries.appendRange(coded.dictionary().entries(), 0, coded.dictionary().size());
      long[] codes = coded.codes();
      for (int row = 0; row < rowCount; row++) {
        values[offset + row] = firstCode + codes[row];
      }
    } else {
      BytesVector flat = (BytesVector) strings;
      entries.appendRange(new BytesVector(flat.data(), flat.offsets(), null), 0, rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[offset + row] = firstCode + row;
      }
    }
  }
}
