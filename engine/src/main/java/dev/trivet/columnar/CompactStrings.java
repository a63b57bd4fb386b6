package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** A form of a {@link BytesVector}'s rows from which their bytes can be computed. */
public sealed interface CompactStrings permits PackedStrings, WideIntegers {
  /** Returns an upper bound of each row's length. */
  int getMaxLength();

  /** Returns the rows as bytes. Those that {@code nulls} flags are empty. */
  BytesVector expand(boolean @Nullable [] nulls);
}
