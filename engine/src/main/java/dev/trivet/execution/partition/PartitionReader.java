package dev.trivet.execution.partition;

import static dev.trivet.execution.partition.PartitionRun.PARTITION_COUNT;

import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import java.util.ArrayList;
import java.util.List;

/** Passes partitions to one lane's operator. */
final class PartitionReader {
  private final OperatorContext context;
  private final PartitionSink operator;
  private final RunReader reader;
  private final RunBuilder builder;

  PartitionReader(RowLayout layout, OperatorContext context, PartitionSink operator) {
    this.context = context;
    this.operator = operator;
    reader = new RunReader(layout, context, operator);
    builder = new RunBuilder(layout.getPackedTypes(), context.getBatchRowCount());
  }

  boolean needsInput() {
    return operator.needsInput();
  }

  /** Passes range {@code rangeIndex} of {@code rangeCount} ranges of partitions, as one. */
  void readRange(List<PartitionRun> runs, int rangeIndex, int rangeCount) {
    int start = rangeIndex * PARTITION_COUNT / rangeCount;
    int end = (rangeIndex + 1) * PARTITION_COUNT / rangeCount;
    for (PartitionRun run : runs) {
      reader.readRows(run.rows(), run.starts()[start], run.starts()[end]);
    }
    reader.flushRows();
    operator.endPartition();
  }

  /**
   * Passes {@code partition} as {@code rangeCount} ranges of subpartitions. That needs a copy of
   * its rows, of {@code rowBytes} each. Without memory for the copy, it is passed whole.
   */
  void splitPartition(List<PartitionRun> runs, int partition, int rangeCount, long rowBytes) {
    long rowCount = runs.stream().mapToLong(run -> run.getRowCount(partition)).sum();
    try (MemoryReservation memory = context.createReservation()) {
      if (!memory.tryResize(rowCount * rowBytes + builder.getRetainedBytes())) {
        readRange(runs, partition, PARTITION_COUNT);
        return;
      }
      builder.discardRuns();
      List<PartitionRun> sortedRuns = new ArrayList<>();
      for (PartitionRun run : runs) {
        if (builder.isFull()) {
          context.checkpoint();
          sortedRuns.add(builder.buildRun());
        }
        builder.appendPartition(run, partition);
      }
      sortedRuns.add(builder.buildRun());
      for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
        readRange(sortedRuns, rangeIndex, rangeCount);
      }
    }
  }
}
