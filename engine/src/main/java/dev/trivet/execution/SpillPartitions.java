package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A spill file for each hash partition of an operator's input, shared by all its lanes. */
public final class SpillPartitions implements AutoCloseable {
  /** The partition of a row that is never spilled. */
  public static final int RESIDENT = -1;

  private final OperatorContext context;
  private final List<DataType> types;
  private final long seed;
  private final @Nullable SpillFile[] files;
  private final List<Writer> writers = new ArrayList<>();

  /** {@code depth} is the level of recursion, and selects the hash function. */
  public SpillPartitions(
      OperatorContext context, List<DataType> types, int partitionCount, int depth) {
    this.context = context;
    this.types = types;
    seed = KeyHasher.mix(depth + 1L);
    files = new SpillFile[partitionCount];
  }

  public synchronized Writer openWriter() {
    Writer writer = new Writer();
    writers.add(writer);
    return writer;
  }

  /** Ends all writers, which must be idle, and returns the files that have rows. */
  public synchronized List<SpillFile> finish() {
    writers.forEach(Writer::finish);
    writers.clear();
    List<SpillFile> written = listFiles();
    written.forEach(SpillFile::finish);
    return written;
  }

  /** Returns a partition's file, or null if it has no rows. */
  public synchronized @Nullable SpillFile getFile(int partition) {
    return files[partition];
  }

  @Override
  public synchronized void close() {
    listFiles().forEach(SpillFile::close);
  }

  private List<SpillFile> listFiles() {
    List<SpillFile> present = new ArrayList<>();
    for (SpillFile file : files) {
      if (file != null) {
        present.add(file);
      }
    }
    return present;
  }

  private synchronized SpillFile openFile(int partition) {
    SpillFile file = files[partition];
    if (file == null) {
      file = context.createSpillFile(types);
      files[partition] = file;
    }
    return file;
  }

  /** One lane's access to the files. */
  public final class Writer {
    private final MemoryReservation bufferMemory = context.createReservation();
    private final BatchGatherer gatherer = new BatchGatherer(types.size());
    private final @Nullable BatchSink[] sinks = new BatchSink[files.length];
    private int[] partitions = new int[0];
    private int[] nextRows = new int[0];
    private int[] rows = new int[0];

    private Writer() {}

    /** Returns each key's partition, which the caller may replace with {@link #RESIDENT}. */
    public int[] assignPartitions(long[] keys, int rowCount) {
      if (partitions.length < rowCount) {
        partitions = new int[rowCount];
        nextRows = new int[rowCount];
        rows = new int[rowCount];
      }
      for (int row = 0; row < rowCount; row++) {
        partitions[row] = KeyHasher.getBucket(KeyHasher.mix(keys[row] + seed), sinks.length);
      }
      return partitions;
    }

    /**
     * Writes the rows that were assigned to {@code firstPartition} or above, and returns the number
     * of the others, whose indexes {@link #getResidentRows} gives.
     */
    public int spillRows(Batch batch, int firstPartition) {
      // List 0 has the resident rows, and each further list one spilled partition.
      int[] heads = new int[sinks.length - firstPartition + 1];
      Arrays.fill(heads, -1);
      for (int row = batch.rowCount() - 1; row >= 0; row--) {
        int distance = partitions[row] - firstPartition + 1;
        int list = distance & ~(distance >> (Integer.SIZE - 1));
        nextRows[row] = heads[list];
        heads[list] = row;
      }
      for (int list = 1; list < heads.length; list++) {
        int count = collectRows(heads[list]);
        if (count > 0) {
          openSink(firstPartition + list - 1).accept(gatherer.filter(batch, rows, count));
        }
      }
      return collectRows(heads[0]);
    }

    public int[] getResidentRows() {
      return rows;
    }

    private int collectRows(int head) {
      int count = 0;
      for (int row = head; row >= 0; row = nextRows[row]) {
        rows[count++] = row;
      }
      return count;
    }

    private BatchSink openSink(int partition) {
      BatchSink sink = sinks[partition];
      if (sink == null) {
        bufferMemory.resize(bufferMemory.getBytes() + SpillFile.BUFFER_BYTES);
        sink = openFile(partition).openWriter();
        sinks[partition] = sink;
      }
      return sink;
    }

    private void finish() {
      Arrays.stream(sinks).filter(Objects::nonNull).forEach(BatchSink::finish);
      bufferMemory.close();
    }
  }
}
