package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;

/** Decodes what a {@link ValueEncoder} wrote, into reused arrays. A NULL row's value is 0. */
sealed interface ValueDecoder permits BinDecoder, RankDecoder {
  void readModel(ByteInput input, boolean hasNulls);

  boolean isConstant();

  /** Returns the values of {@code rows}, valid until the next call. */
  LongVector readValues(ByteInput input, PageRows rows);
}
