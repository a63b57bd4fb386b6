package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** Byte strings as indexes into a dictionary. Codes are longs so that they share long kernels. */
public record DictionaryVector(long[] codes, Dictionary dictionary, boolean @Nullable [] nulls)
    implements ByteStringVector {
  @Override
  public byte[] data() {
    return dictionary.entries().data();
  }

  @Override
  public int getStart(int row) {
    return dictionary.entries().offsets()[(int) codes[row]];
  }

  @Override
  public int getEnd(int row) {
    return dictionary.entries().offsets()[(int) codes[row] + 1];
  }
}
