package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Batch}. Its arrays may be longer than the batch's row count.
 *
 * <p>The value at a NULL row is arbitrary, but safe to read: a code or offset is within bounds.
 */
public sealed interface Vector permits LongVector, ByteStringVector {
  /** Returns a flag for each NULL row, or null if no row is NULL. */
  boolean @Nullable [] nulls();

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }
}
