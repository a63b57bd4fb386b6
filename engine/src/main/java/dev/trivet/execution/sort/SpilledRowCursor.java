package dev.trivet.execution.sort;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import org.jspecify.annotations.Nullable;

/** A cursor over a spill file. It takes a buffer and reads only once it is used. */
final class SpilledRowCursor implements RowCursor {
  private final SpillFile file;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private @Nullable BatchReader reader;
  private Batch batch = new Batch(0);
  private long batchStart;

  SpilledRowCursor(SpillFile file, OperatorContext context) {
    this.file = file;
    this.context = context;
    memory = context.createReservation();
  }

  @Override
  public int seek(long position) {
    if (reader == null || position < batchStart) {
      close();
      memory.resize(SpillFile.BUFFER_BYTES);
      reader = file.openReader();
      batch = new Batch(0);
      batchStart = 0;
    }
    while (position >= batchStart + batch.rowCount()) {
      context.checkpoint();
      batchStart += batch.rowCount();
      batch = requireNonNull(reader.read(), "position is past the end of the sorted rows");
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
}
