package dev.trivet.execution.partition;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/** The rows that one lane has buffered. */
final class LaneBuffer {
  final Queue<PartitionRun> runs = new ArrayDeque<>();
  final KeyCounter keyCounter = new KeyCounter();
  final MemoryReservation memory;

  private final List<DataType> types;
  private final RowLayout layout;
  private final OperatorContext context;
  private final KeyHasher hasher;
  private final RowPacker packer;
  private final RunBuilder builder;
  private long runBytes;

  LaneBuffer(List<Field> fields, RowLayout layout, int[] keyIndexes, OperatorContext context) {
    this.layout = layout;
    this.context = context;
    types = Field.getTypes(fields);
    hasher =
        new KeyHasher(
            Arrays.stream(keyIndexes).mapToObj(index -> fields.get(index).type()).toList(),
            keyIndexes);
    packer = new RowPacker(layout);
    builder = new RunBuilder(layout.getPackedTypes(), context.getBatchRowCount());
    memory = context.createReservation();
  }

  /** Returns whether the rows now fill a run. */
  boolean addRows(Batch batch) {
    long[] hashes = hasher.hash(batch);
    remixHashes(hashes, batch.rowCount());
    keyCounter.addHashes(hashes, batch.rowCount());
    builder.appendRows(packer.pack(batch), hashes);
    return builder.isFull();
  }

  void endRun() {
    if (builder.getRows().rowCount() > 0) {
      PartitionRun run = builder.buildRun();
      runs.add(run);
      runBytes += run.allocatedBytes();
    }
  }

  /** Also frees the memory in which runs are sorted, for the operator that reads them. */
  void endLastRun() {
    endRun();
    memory.resize(Math.min(memory.getBytes(), runBytes));
  }

  /** Returns the memory of the rows, including that of the next run. */
  long getRequiredBytes() {
    return runBytes + builder.getRetainedBytes() + builder.getNextRunBytes();
  }

  boolean tryReserveRequiredBytes() {
    long bytes = getRequiredBytes();
    return bytes <= memory.getBytes() || memory.tryResize(bytes);
  }

  /** Moves all rows to {@code sink}, and releases their memory. Rows of a key keep their order. */
  void drainRows(BatchSink sink) {
    RunReader reader = new RunReader(layout, context, sink);
    readRuns(runs.size(), reader, () -> runBytes);
    memory.close();
    Batch lastRows = builder.getRows();
    reader.readRows(lastRows, 0, lastRows.rowCount());
    reader.flushRows();
  }

  /** Like {@link #drainRows}, for the first {@code runCount} runs. More rows may be added later. */
  void drainOldestRuns(int runCount, BatchSink sink) {
    RunReader reader = new RunReader(layout, context, sink);
    readRuns(runCount, reader, this::getRequiredBytes);
    reader.flushRows();
  }

  private void readRuns(int runCount, RunReader reader, LongSupplier remainingBytes) {
    for (int index = 0; index < runCount; index++) {
      PartitionRun run = runs.remove();
      runBytes -= run.allocatedBytes();
      memory.resize(Math.min(memory.getBytes(), remainingBytes.getAsLong()));
      reader.readRows(run.rows(), run.starts()[0], run.rows().rowCount());
    }
  }

  /**
   * Like {@link #drainRows}, but first bit-packs all rows, which frees about half of their memory.
   * An aggregate whose first reservation is refused would spill nearly all of its input.
   */
  void compactAndDrainRows(BatchSink sink) {
    Queue<byte[]> blocks = new ArrayDeque<>();
    try (MemoryReservation blockMemory = context.createReservation()) {
      drainRows(
          new BatchSink() {
            @Override
            public void accept(Batch batch) {
              byte[] block = BatchCodec.encode(types, batch);
              if (blockMemory.tryResize(blockMemory.getBytes() + getBytes(block))) {
                blocks.add(block);
              } else {
                drainBlocks(blocks, blockMemory, sink);
                sink.accept(batch);
              }
            }

            @Override
            public void finish() {}
          });
      drainBlocks(blocks, blockMemory, sink);
    }
  }

  private void drainBlocks(Queue<byte[]> blocks, MemoryReservation blockMemory, BatchSink sink) {
    for (byte[] block; (block = blocks.poll()) != null; ) {
      context.checkpoint();
      blockMemory.resize(blockMemory.getBytes() - getBytes(block));
      sink.accept(BatchCodec.decode(types, block));
    }
  }

  private static long getBytes(byte[] block) {
    return HeapFootprint.getArrayBytes(block.length, Byte.BYTES);
  }

  /** All rows of a task agree in the bits of their hashes that routed them to it. */
  private static void remixHashes(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      hashes[i] = KeyHasher.mix(hashes[i]);
    }
  }
}
