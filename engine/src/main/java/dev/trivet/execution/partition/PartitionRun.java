package dev.trivet.execution.partition;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;

/**
 * Packed rows, sorted by partition. The rows of one partition are in order of arrival.
 *
 * @param starts the first row of each partition, and then the row count
 * @param subpartitions each row's partition at the next level
 */
record PartitionRun(Batch rows, int[] starts, byte[] subpartitions) {
  static final int PARTITION_COUNT = 1 << Byte.SIZE;

  int getRowCount(int partition) {
    return starts[partition + 1] - starts[partition];
  }

  long getRetainedBytes() {
    long bytes = HeapFootprint.getArrayBytes(starts) + subpartitions.length;
    for (Vector column : rows.columns()) {
      bytes +=
          column instanceof BytesVector strings
              ? HeapFootprint.getArrayBytes(strings.data().length, 1)
                  + HeapFootprint.getArrayBytes(strings.offsets())
                  + rows.rowCount()
              : HeapFootprint.getArrayBytes(((LongVector) column).values());
    }
    return bytes;
  }
}
