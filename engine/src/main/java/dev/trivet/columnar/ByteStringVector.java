package dev.trivet.columnar;

import java.util.Arrays;

/** Byte strings, flat or dictionary-encoded. A row is a range of {@link #data}. */
public sealed interface ByteStringVector extends Vector permits BytesVector, DictionaryVector {
  byte[] data();

  int getStart(int row);

  int getEnd(int row);

  default byte[] copyValue(int row) {
    return Arrays.copyOfRange(data(), getStart(row), getEnd(row));
  }
}
