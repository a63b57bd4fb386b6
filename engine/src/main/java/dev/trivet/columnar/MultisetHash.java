package dev.trivet.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * A hash of rows that ignores their order. The hashes of disjoint parts add up to the whole's. It
 * covers types and physical values, so it distinguishes equal ones such as 1.0 and 1.00. A NULL
 * contributes nothing, so appending a column of NULLs leaves it unchanged. The catalog stores its
 * results.
 */
public final class MultisetHash {
  private final long[] columnSeeds;
  private long[] rowHashes = new long[0];
  private long sum;

  public MultisetHash(List<DataType> types) {
    columnSeeds = new long[types.size()];
    Arrays.setAll(
        columnSeeds,
        index -> KeyHasher.mix(KeyHasher.mix(index + 1L) + types.get(index).toString().hashCode()));
  }

  public void addRows(Batch batch) {
    int rowCount = batch.rowCount();
    if (rowHashes.length < rowCount) {
      rowHashes = new long[rowCount];
    }
    Arrays.fill(rowHashes, 0, rowCount, 1);
    for (int index = 0; index < columnSeeds.length; index++) {
      addColumn(batch.getColumn(index), columnSeeds[index], rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      sum += KeyHasher.mix(rowHashes[row]);
    }
  }

  public long getSum() {
    return sum;
  }

  private void addColumn(Vector column, long columnSeed, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (!column.isNull(row)) {
        long value =
            column instanceof ByteStringVector strings
                ? KeyHasher.hashBytes(strings.data(), strings.getStart(row), strings.getEnd(row))
                : ((LongVector) column).values()[row];
        rowHashes[row] += KeyHasher.mix(columnSeed + value);
      }
    }
  }
}
