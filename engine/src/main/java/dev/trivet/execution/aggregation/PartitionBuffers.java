package dev.trivet.execution.aggregation;

import static dev.trivet.execution.aggregation.GroupIndex.PARTITION_COUNT;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.RowUnpacker;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Delays the input of a large aggregate, packed, and passes it on one {@link GroupIndex} partition
 * at a time. A partition's slots and states then fit the processor's cache, and each cache line is
 * loaded once for many rows. The rows of a group keep their order.
 */
final class PartitionBuffers {
  /** A partition is passed on at this size, however few rows it has. */
  private static final long MAX_STRING_BYTES = 32 << 20;

  private final int batchRowCount;
  private final ObjIntConsumer<Batch> consumer;
  private final List<DataType> packedTypes;
  private final RowPacker packer;
  private final RowUnpacker unpacker;
  private final BatchBuilder[] buffers = new BatchBuilder[PARTITION_COUNT];
  private final BatchBuilder output;
  private final int[] ends = new int[PARTITION_COUNT];
  private int[] sortedRows = new int[0];

  PartitionBuffers(List<Field> fields, int batchRowCount, ObjIntConsumer<Batch> consumer) {
    this.batchRowCount = batchRowCount;
    this.consumer = consumer;
    RowLayout layout = new RowLayout(fields);
    packer = new RowPacker(layout);
    unpacker = new RowUnpacker(layout);
    packedTypes = layout.getPackedTypes();
    Arrays.setAll(buffers, _ -> new BatchBuilder(packedTypes));
    output = new BatchBuilder(packedTypes);
  }

  /** Buffers {@code batch}, whose rows have {@code tags}. */
  void add(Batch batch, long[] tags) {
    sortByPartition(tags, batch.rowCount());
    Batch packed = packer.pack(batch);
    for (int partition = 0, start = 0; partition < PARTITION_COUNT; start = ends[partition++]) {
      buffers[partition].appendRows(packed, sortedRows, start, ends[partition]);
    }
  }

  /** Passes on the rows of each partition that has at least {@code minRowCount}. */
  void drain(int minRowCount) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      BatchBuilder buffer = buffers[partition];
      if (buffer.getRowCount() >= minRowCount || buffer.getStringBytes() >= MAX_STRING_BYTES) {
        Batch rows = buffer.build();
        for (int start = 0; start < rows.rowCount(); start += batchRowCount) {
          output.clear();
          output.appendRange(rows, start, Math.min(rows.rowCount(), start + batchRowCount));
          consumer.accept(unpacker.unpack(output.build()), partition);
        }
        buffer.clear();
      }
    }
  }

  /** Frees the capacity of the partitions that have no rows. The consumer may call it. */
  void releaseEmptyBuffers() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      if (buffers[partition].getRowCount() == 0) {
        buffers[partition] = new BatchBuilder(packedTypes);
      }
    }
  }

  long getRetainedBytes() {
    long bytes = 0;
    for (BatchBuilder buffer : buffers) {
      bytes += buffer.getRetainedBytes();
    }
    return bytes;
  }

  /** A counting sort, which leaves each partition's end in {@link #ends}. */
  private void sortByPartition(long[] tags, int rowCount) {
    if (sortedRows.length < rowCount) {
      sortedRows = new int[Math.max(rowCount, 2 * sortedRows.length)];
    }
    Arrays.fill(ends, 0);
    for (int row = 0; row < rowCount; row++) {
      ends[GroupIndex.getPartition(tags[row])]++;
    }
    for (int partition = 0, start = 0; partition < PARTITION_COUNT; partition++) {
      int count = ends[partition];
      ends[partition] = start;
      start += count;
    }
    for (int row = 0; row < rowCount; row++) {
      sortedRows[ends[GroupIndex.getPartition(tags[row])]++] = row;
    }
  }
}
