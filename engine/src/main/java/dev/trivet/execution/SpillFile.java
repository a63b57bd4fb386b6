package dev.trivet.execution;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import java.util.List;

/**
 * Encoded batches on disk. Write, {@link #finish}, then read any number of times, from any thread.
 * Small batches are coalesced, in a buffer of about {@link #BUFFER_BYTES} that the owner accounts
 * for, once for each writer and each open reader.
 */
public interface SpillFile extends BatchSink, AutoCloseable {
  int BUFFER_BYTES = 64 << 10;

  /** A reader that knows where in the file its rows are. */
  interface Reader extends BatchReader {
    /** Returns the number of the file's rows that precede the last batch read. */
    long getFirstRow();
  }

  /** Returns a sink for another thread, which must finish before the file does. */
  BatchSink openWriter();

  long getRowCount();

  /** Returns the encoded size of the rows. */
  long getBytes();

  /** Returns readers, each for one thread, that together emit every row once. */
  List<Reader> openReaders(int readerCount);

  /** Returns all rows. Those of one writer keep their order. */
  default BatchReader openReader() {
    return openReaders(1).getFirst();
  }

  /** Deletes the file. */
  @Override
  void close();
}
