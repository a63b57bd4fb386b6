package dev.trivet.execution.partition;

import dev.trivet.columnar.Batch;

/**
 * Packed rows, sorted by partition. The rows of one partition are in order of arrival.
 *
 * @param rows columns whose arrays may hold other runs too
 * @param starts the first row of each partition, and then the end of the last
 * @param subpartitions each row's partition at the next level, from the run's first row on
 * @param allocatedBytes the memory of the arrays that were created for this run
 */
record PartitionRun(Batch rows, int[] starts, byte[] subpartitions, long allocatedBytes) {
  static final int PARTITION_COUNT = 1 << Byte.SIZE;

  int getRowCount(int partition) {
    return starts[partition + 1] - starts[partition];
  }

  int getRowCount() {
    return subpartitions.length;
  }
}
