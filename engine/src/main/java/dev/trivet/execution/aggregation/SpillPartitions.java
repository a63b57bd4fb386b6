package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The input rows that one level of a {@link FinalAggregation} has no groups for. */
final class SpillPartitions {
  private static final int MIN_PARTITION_COUNT = 4;
  private static final int MAX_PARTITION_COUNT = 32;

  private final List<DataType> types;
  private final long seed;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final BatchGatherer gatherer;
  private final @Nullable SpillFile[] files;

  /** The write buffers take about an eighth of {@code tableBytes}. */
  SpillPartitions(List<DataType> types, int level, long tableBytes, OperatorContext context) {
    this.types = types;
    this.context = context;
    seed = KeyHasher.mix(level + 1L);
    gatherer = new BatchGatherer(types.size());
    long affordableCount = tableBytes / 8 / SpillFile.BUFFER_BYTES;
    files = new SpillFile[Math.clamp(affordableCount, MIN_PARTITION_COUNT, MAX_PARTITION_COUNT)];
    memory = context.createReservation();
  }

  /** Writes the rows whose group is {@link GroupIndex#ABSENT}, partitioned by their tags. */
  void write(Batch batch, int[] groups, long[] tags) {
    int[] heads = new int[files.length];
    int[] nextRows = new int[batch.rowCount()];
    Arrays.fill(heads, -1);
    for (int row = batch.rowCount() - 1; row >= 0; row--) {
      if (groups[row] == GroupIndex.ABSENT) {
        int partition = KeyHasher.getBucket(KeyHasher.mix(tags[row] + seed), files.length);
        nextRows[row] = heads[partition];
        heads[partition] = row;
      }
    }
    int[] rows = new int[batch.rowCount()];
    for (int partition = 0; partition < files.length; partition++) {
      int count = 0;
      for (int row = heads[partition]; row >= 0; row = nextRows[row]) {
        rows[count++] = row;
      }
      if (count > 0) {
        getFile(partition).accept(gatherer.filter(batch, rows, count));
      }
    }
  }

  /** Returns the non-empty partitions, which the caller closes. */
  List<SpillFile> finish() {
    List<SpillFile> written = Arrays.stream(files).filter(Objects::nonNull).toList();
    written.forEach(SpillFile::finish);
    memory.close();
    return written;
  }

  private SpillFile getFile(int partition) {
    SpillFile file = files[partition];
    if (file == null) {
      memory.resize(memory.getBytes() + SpillFile.BUFFER_BYTES);
      file = context.createSpillFile(types);
      files[partition] = file;
    }
    return file;
  }
}
