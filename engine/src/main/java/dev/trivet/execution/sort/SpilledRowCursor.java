package dev.trivet.execution.sort;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a spill file. It takes a buffer and reads only for a batch that no other cursor of
 * the file has decoded recently. The calls of a window mostly move together, and would otherwise
 * each decode the columns of all.
 */
final class SpilledRowCursor implements RowCursor {
  private static final int MAX_SHARED_BATCH_COUNT = 1024;

  private final SpillFile file;
  private final OperatorContext context;
  private final MemoryReservation memory;

  /** By the position of their first row. They own their arrays, and one thread uses them all. */
  private final NavigableMap<Long, WeakReference<Batch>> sharedBatches;

  private @Nullable BatchReader reader;
  private long readerPosition;
  private Batch batch = new Batch(0);
  private long batchStart;

  private SpilledRowCursor(
      SpillFile file,
      OperatorContext context,
      NavigableMap<Long, WeakReference<Batch>> sharedBatches) {
    this.file = file;
    this.context = context;
    this.sharedBatches = sharedBatches;
    memory = context.createReservation();
  }

  static Supplier<RowCursor> createFactory(SpillFile file, OperatorContext context) {
    NavigableMap<Long, WeakReference<Batch>> sharedBatches = new TreeMap<>();
    return () -> new SpilledRowCursor(file, context, sharedBatches);
  }

  @Override
  public int seek(long position) {
    if (!isBuffered(position) && !tryShareBatch(position)) {
      readBatch(position);
    }
    return (int) (position - batchStart);
  }

  @Override
  public boolean isBuffered(long position) {
    return position >= batchStart && position < batchStart + batch.rowCount();
  }

  @Override
  public Batch getBatch() {
    return batch;
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
    memory.close();
  }

  private boolean tryShareBatch(long position) {
    Map.Entry<Long, WeakReference<Batch>> entry = sharedBatches.floorEntry(position);
    Batch shared = entry == null ? null : entry.getValue().get();
    if (entry != null && shared != null) {
      batch = shared;
      batchStart = entry.getKey();
    }
    return isBuffered(position);
  }

  private void readBatch(long position) {
    if (reader == null || position < readerPosition) {
      close();
      memory.resize(SpillFile.BUFFER_BYTES);
      reader = file.openReader();
      readerPosition = 0;
    }
    while (position >= readerPosition) {
      context.checkpoint();
      batch = requireNonNull(reader.read(), "position is past the end of the sorted rows");
      batchStart = readerPosition;
      readerPosition += batch.rowCount();
    }
    if (sharedBatches.size() == MAX_SHARED_BATCH_COUNT) {
      sharedBatches.clear();
    }
    sharedBatches.put(batchStart, new WeakReference<>(batch));
  }
}
