package dev.trivet.execution.partition;

import dev.trivet.columnar.BatchSink;

/** An operator that combines only rows with equal keys. */
public interface PartitionSink extends BatchSink {
  /** Emits the results of the rows so far. No later row has the key of one of them. */
  void endPartition();
}
