package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;

/** Access to sorted rows by position. Moving forward is cheap; moving back may reread a file. */
public interface RowCursor extends AutoCloseable {
  /** Returns the index in {@link #getBatch} of the row at {@code position}. */
  int seek(long position);

  /** Returns the batch that holds the row of the last {@link #seek}, valid until the next one. */
  Batch getBatch();

  /**
   * Moves to {@code position}, fills {@code rows} with the indexes of the rows from there on that
   * the batch holds, and returns their number.
   */
  int listRows(long position, int[] rows);

  @Override
  default void close() {}

  /** Unsorted rows and the permutation that sorts them. */
  record InMemory(Batch rows, int[] sortedRows) implements RowCursor {
    @Override
    public int seek(long position) {
      return sortedRows[(int) position];
    }

    @Override
    public int listRows(long position, int[] indexes) {
      int count = Math.min(indexes.length, sortedRows.length - (int) position);
      System.arraycopy(sortedRows, (int) position, indexes, 0, count);
      return count;
    }

    @Override
    public Batch getBatch() {
      return rows;
    }
  }
}
