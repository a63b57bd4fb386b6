package dev.trivet.session;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.storage.LoadWriter;

/**
 * A load that still takes rows. Drivers send a batch as one INSERT for each row, and a load for
 * each would cost two catalog entries and a flush on two workers.
 */
final class OpenLoad implements AutoCloseable {
  /** A smaller buffer only sends smaller messages, so it shrinks as more loads are open. */
  private static final int MAX_BUFFER_BYTES = 16 << 20;

  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int SPARE_BYTES_PER_BUFFER_BYTE = 24;

  /** The sketches of a column's statistics. */
  private static final int BYTES_PER_COLUMN = 32 << 10;

  /** The writer's arrays double as they grow, and it copies their rows into bucket order. */
  private static final int BUFFER_COPY_COUNT = 3;

  /** The source, the buffer and the messages may each hold a batch. */
  private static final int BATCH_COPY_COUNT = 6;

  private final String label;
  private final Load load;
  private final LoadWriter writer;
  private final long writerBytes;
  private final MemoryReservation memory;

  OpenLoad(SessionState session, String label, Load load) {
    this.label = label;
    this.load = load;
    long bufferBytes =
        Math.clamp(
            session.memory().getSpareBytes() / SPARE_BYTES_PER_BUFFER_BYTE,
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    long columnCount = load.getTarget().layout().columns().size();
    writerBytes = BUFFER_COPY_COUNT * bufferBytes + BYTES_PER_COLUMN * columnCount;
    memory = session.memory().reserveBytes(writerBytes, "a load");
    writer = new LoadWriter(session.getServices().transport(), load.getTarget(), bufferBytes);
  }

  boolean matchesTarget(long tableId, String otherLabel) {
    return load.getTarget().tableId() == tableId && label.equals(otherLabel);
  }

  void writeRows(Batch batch) {
    long batchBytes =
        BatchSizes.getMaxStringBytes(batch)
            + (long) batch.rowCount() * batch.columns().length * Long.BYTES;
    memory.resize(Math.max(memory.getBytes(), writerBytes + BATCH_COPY_COUNT * batchBytes));
    writer.accept(batch);
  }

  /** Makes the rows durable, and visible to the transaction. */
  void finish() {
    writer.finish();
    load.finish(writer.getSummary());
  }

  @Override
  public void close() {
    memory.close();
  }
}
