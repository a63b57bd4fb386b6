package dev.trivet.copy;

import dev.trivet.columnar.Batch;

/** Formats rows as the data of COPY TO. */
public interface RecordWriter {
  void writeRows(Batch batch);

  /** Writes what follows the last row. */
  default void finish() {}
}
