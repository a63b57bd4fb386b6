package dev.trivet.expression.value;

/** Reads and writes single characters of valid UTF-8, for kernels that create no String. */
public final class Utf8 {
  private Utf8() {}

  /** Returns the number of bytes that encode {@code codePoint}. */
  public static int getLength(int codePoint) {
    return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
  }

  /** Returns the code point of the character that starts at {@code offset}. */
  public static int readCharacter(byte[] data, int offset) {
    int codePoint = data[offset];
    if (codePoint >= 0) {
      return codePoint;
    }
    int length = Integer.numberOfLeadingZeros(~codePoint << 24);
    codePoint &= 0x7F >> length;
    for (int index = 1; index < length; index++) {
      codePoint = (codePoint << 6) | (data[offset + index] & 0x3F);
    }
    return codePoint;
  }

  /** Replaces the multibyte character at {@code offset} by {@code codePoint}, of equal length. */
  static void replaceCharacter(byte[] data, int offset, int codePoint) {
    int length = getLength(codePoint);
    int remainingBits = codePoint;
    for (int index = length - 1; index > 0; index--) {
      data[offset + index] = (byte) (0x80 | (remainingBits & 0x3F));
      remainingBits >>= 6;
    }
    data[offset] = (byte) ((0xFF00 >> length) | remainingBits);
  }
}
