package dev.trivet.copy;

import org.jspecify.annotations.Nullable;

/** A source of records. */
public interface RecordReader {
  /** Returns the next record, valid until the next call, or null at the end. */
  @Nullable TextRecord read();
}
