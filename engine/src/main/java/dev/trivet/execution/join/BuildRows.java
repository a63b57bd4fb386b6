package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.ByteStringVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Packed build rows that wait to become a {@link JoinTable}, in chunks so that none is copied. */
final class BuildRows {
  private static final int CHUNK_ROW_COUNT = 2048;

  /** Keeps a table's arrays within Java's array size limit. */
  static final long MAX_TABLE_BYTES = 2_000_000_000L;

  private final JoinSpec spec;
  private List<Batch> chunks = new ArrayList<>();
  private BatchBuilder openChunk;
  private volatile long rowCount;
  private volatile long rowBytes;

  BuildRows(JoinSpec spec) {
    this.spec = spec;
    openChunk = new BatchBuilder(spec.buildLayout.getPackedTypes());
  }

  void add(Batch packed) {
    for (int start = 0; start < packed.rowCount(); ) {
      int end = Math.min(packed.rowCount(), start + CHUNK_ROW_COUNT - openChunk.getRowCount());
      openChunk.appendRange(packed, start, end);
      if (openChunk.isFull(CHUNK_ROW_COUNT)) {
        closeChunk();
      }
      start = end;
    }
    rowCount += packed.rowCount();
    rowBytes += (long) packed.rowCount() * packed.columns().length * Long.BYTES;
    for (int i = spec.buildLayout.getWordCount(); i < packed.columns().length; i++) {
      ByteStringVector strings = (ByteStringVector) packed.getColumn(i);
      for (int row = 0; row < packed.rowCount(); row++) {
        rowBytes += strings.getEnd(row) - strings.getStart(row);
      }
    }
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the table that these rows would make. */
  long getTableBytes() {
    return rowBytes + rowCount * JoinTable.DIRECTORY_BYTES_PER_ROW;
  }

  /** Returns the memory needed while the table is being sorted out of the chunks. */
  long getPeakBytes() {
    return getTableBytes() + rowBytes;
  }

  /** Passes all rows to {@code consumer}, and releases them meanwhile. */
  void drainRows(Consumer<Batch> consumer) {
    for (List<Batch> taken = takeChunks(); !taken.isEmpty(); ) {
      consumer.accept(taken.removeLast());
    }
  }

  /** Removes and returns all rows. */
  List<Batch> takeChunks() {
    if (openChunk.getRowCount() > 0) {
      closeChunk();
    }
    List<Batch> taken = chunks;
    chunks = new ArrayList<>();
    rowCount = 0;
    rowBytes = 0;
    return taken;
  }

  private void closeChunk() {
    chunks.add(openChunk.buildTrimmed());
    openChunk = new BatchBuilder(spec.buildLayout.getPackedTypes());
  }
}
