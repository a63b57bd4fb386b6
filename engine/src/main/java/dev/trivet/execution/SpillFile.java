package dev.trivet.execution;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;

/**
 * Encoded batches on a throttled disk. Write, {@link #finish}, then read any number of times, from
 * any thread. Small batches are coalesced, in a buffer of about {@link #BUFFER_BYTES} that the
 * owner accounts for, once while writing and once for each open reader.
 */
public interface SpillFile extends BatchSink, AutoCloseable {
  int BUFFER_BYTES = 64 << 10;

  long getRowCount();

  /** Returns the rows in the order in which they were written. */
  BatchReader openReader();

  /** Deletes the file. */
  @Override
  void close();
}
