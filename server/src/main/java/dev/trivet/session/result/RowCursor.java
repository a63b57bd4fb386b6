package dev.trivet.session.result;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A position in the rows of a result. It holds one batch at a time. */
public final class RowCursor implements AutoCloseable {
  /**
   * The rows of one FETCH. They are read on demand, and a portal may be suspended before the last.
   */
  private final class Fetch implements BatchReader {
    private long remainingRowCount;

    Fetch(long rowCount) {
      remainingRowCount = rowCount;
    }

    @Override
    public @Nullable Batch read() {
      if (remainingRowCount > 0 && !equals(lastFetch)) {
        throw createLostRowsError();
      }
      Batch batch = readBatch(remainingRowCount);
      remainingRowCount -= batch == null ? 0 : batch.rowCount();
      return batch;
    }
  }

  /**
   * Only output pads a char(n): in a string, its bytes, a growing line, a growing message, and the
   * previous message.
   */
  private static final int PADDED_ROW_COPY_COUNT = 8;

  private final List<ResultColumn> columns;
  private final BatchReader reader;
  private final long readerBytes;
  private final BatchBuilder slice;
  private @Nullable Batch current;
  private int position;
  private boolean closed;
  private boolean isExhausted;
  private @Nullable Fetch lastFetch;

  public RowCursor(List<ResultColumn> columns, BatchReader reader, long readerBytes) {
    this.readerBytes = readerBytes;
    this.columns = columns;
    this.reader = reader;
    slice = new BatchBuilder(columns.stream().map(ResultColumn::type).toList());
  }

  public static RowCursor ofBatch(List<ResultColumn> columns, Batch batch) {
    Queue<Batch> batches = new ArrayDeque<>(batch.rowCount() == 0 ? List.of() : List.of(batch));
    return new RowCursor(columns, batches::poll, BatchSizes.getMaxStringBytes(batch));
  }

  public List<ResultColumn> getColumns() {
    return columns;
  }

  /** Returns the memory of the current batch, and of its copy on the way to the client. */
  public long getBufferBytes() {
    long paddingBytes =
        columns.stream()
            .map(ResultColumn::type)
            .filter(type -> type.kind() == DataType.Kind.CHAR)
            .mapToLong(DataType::precision)
            .sum();
    return 2 * readerBytes + PADDED_ROW_COPY_COUNT * paddingBytes;
  }

  /** Passes up to {@code rowLimit} rows to {@code consumer}, and returns how many there were. */
  public long transferRows(long rowLimit, Consumer<Batch> consumer) {
    endFetch();
    return readRows(rowLimit, consumer);
  }

  /** Moves past the rows of the previous FETCH that its client did not ask for. */
  private void endFetch() {
    if (lastFetch != null) {
      readRows(lastFetch.remainingRowCount, _ -> {});
      lastFetch = null;
    }
  }

  private long readRows(long rowLimit, Consumer<Batch> consumer) {
    long rowCount = 0;
    for (Batch batch; (batch = readBatch(rowLimit - rowCount)) != null; ) {
      consumer.accept(batch);
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  /**
   * Returns a cursor that takes up to {@code rowLimit} rows from this one. 0 repeats the current
   * row.
   */
  public RowCursor limitRows(long rowLimit) {
    endFetch();
    boolean repeatsRow = rowLimit == 0 && position > 0;
    if (repeatsRow) {
      position--;
    }
    lastFetch = new Fetch(repeatsRow ? 1 : rowLimit);
    return new RowCursor(columns, lastFetch, 0);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      reader.close();
    }
  }

  private @Nullable Batch readBatch(long rowLimit) {
    TimeSlice.checkpoint();
    if (isExhausted || rowLimit == 0) {
      return null;
    }
    if (closed) {
      throw createLostRowsError();
    }
    if (current == null || position == current.rowCount()) {
      current = reader.read();
      position = 0;
    }
    if (current == null) {
      isExhausted = true;
      close();
      return null;
    }
    int start = position;
    position += (int) Math.min(rowLimit, current.rowCount() - start);
    if (position - start == current.rowCount()) {
      return current;
    }
    slice.clear();
    slice.appendRange(current, start, position);
    return slice.build();
  }

  private static TrivetException createLostRowsError() {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "resuming a FETCH after its cursor was moved or closed is not supported");
  }
}
