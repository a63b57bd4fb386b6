package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import java.util.function.Supplier;

/** Access to sorted rows by position. Moving forward is cheap; moving back may reread a file. */
public interface RowCursor extends AutoCloseable {
  /** Returns the index in {@link #getBatch} of the row at {@code position}. */
  int seek(long position);

  /** Returns the batch that holds the row of the last {@link #seek}, valid until the next one. */
  Batch getBatch();

  /** Returns whether the row at {@code position} is in the current batch. */
  boolean isBuffered(long position);

  @Override
  default void close() {}

  /**
   * Unsorted rows and the permutation that sorts them. It has no position, so it supplies itself.
   */
  record InMemory(Batch rows, int[] sortedRows) implements RowCursor, Supplier<RowCursor> {
    @Override
    public RowCursor get() {
      return this;
    }

    @Override
    public int seek(long position) {
      return sortedRows[(int) position];
    }

    @Override
    public boolean isBuffered(long position) {
      return position < sortedRows.length;
    }

    @Override
    public Batch getBatch() {
      return rows;
    }
  }
}
