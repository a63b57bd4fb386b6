package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One side's spill files, a file for each hash partition that is not resident. */
final class SpillPartitions implements AutoCloseable {
  static final int COUNT = 8;

  private final OperatorContext context;
  private final List<DataType> types;
  private final long seed;
  private final MemoryReservation bufferMemory;
  private final BatchGatherer gatherer;
  private final @Nullable SpillFile[] files = new SpillFile[COUNT];
  private final int[][] rows = new int[COUNT + 1][0];
  private int fileCount;

  /** Both sides of a join must use the same {@code depth}, which selects the hash function. */
  SpillPartitions(OperatorContext context, List<DataType> types, int depth) {
    this.context = context;
    this.types = types;
    seed = KeyHasher.mix(depth + 1L);
    bufferMemory = context.createReservation();
    gatherer = new BatchGatherer(types.size());
  }

  /**
   * Writes the rows of partitions from {@code residentCount} up, and returns the number of others,
   * whose indexes {@link #getResidentRows} gives. Rows with a negative code count as resident.
   */
  int spillRows(Batch batch, long[] codes, int residentCount) {
    int[] counts = new int[COUNT + 1];
    if (rows[0].length < batch.rowCount()) {
      for (int partition = 0; partition <= COUNT; partition++) {
        rows[partition] = new int[batch.rowCount()];
      }
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      int partition = (int) KeyHasher.mix(codes[row] + seed) & (COUNT - 1);
      int target = codes[row] < 0 || partition < residentCount ? COUNT : partition;
      rows[target][counts[target]++] = row;
    }
    for (int partition = residentCount; partition < COUNT; partition++) {
      if (counts[partition] > 0) {
        openFile(partition).accept(gatherer.filter(batch, rows[partition], counts[partition]));
      }
    }
    return counts[COUNT];
  }

  int[] getResidentRows() {
    return rows[COUNT];
  }

  void finish() {
    for (SpillFile file : files) {
      if (file != null) {
        file.finish();
      }
    }
    bufferMemory.close();
  }

  /** Returns a partition's file, or null if it has no rows. */
  @Nullable SpillFile getFile(int partition) {
    return files[partition];
  }

  @Override
  public void close() {
    for (SpillFile file : files) {
      if (file != null) {
        file.close();
      }
    }
    bufferMemory.close();
  }

  private SpillFile openFile(int partition) {
    SpillFile file = files[partition];
    if (file == null) {
      bufferMemory.resize((long) ++fileCount * SpillFile.BUFFER_BYTES);
      file = context.createSpillFile(types);
      files[partition] = file;
    }
    return file;
  }
}
