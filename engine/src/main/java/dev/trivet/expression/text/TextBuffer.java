package dev.trivet.expression.text;

import dev.trivet.columnar.ByteRanges;
import java.util.Arrays;

/** A growing sequence of bytes, to which values are printed without an object for each. */
public final class TextBuffer {
  /** The array has at least this many bytes after the text, so that it can be read by words. */
  private static final int PADDING_BYTES = 3 * Long.BYTES;

  private byte[] data = new byte[2 * PADDING_BYTES];
  private int length;

  /** Returns the array that starts with the text. It is valid until the text grows. */
  public byte[] getData() {
    return data;
  }

  public int getLength() {
    return length;
  }

  /** Removes the bytes from {@code start} on, and returns them. */
  public byte[] removeSuffix(int start) {
    byte[] suffix = Arrays.copyOfRange(data, start, length);
    length = start;
    return suffix;
  }

  public void clear() {
    length = 0;
  }

  public void appendByte(int value) {
    int offset = extend(1);
    data[offset] = (byte) value;
  }

  public void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  void appendBytes(byte[] source, int start, int end) {
    int offset = extend(end - start);
    ByteRanges.copyWithOverrun(source, start, data, offset, end - start);
  }

  /**
   * Appends {@code byteCount} bytes for the caller to fill, and returns the offset of the first.
   */
  int extend(int byteCount) {
    if (byteCount > data.length - PADDING_BYTES - length) {
      int minCapacity = Math.addExact(Math.addExact(length, byteCount), PADDING_BYTES);
      data = Arrays.copyOf(data, Math.max(minCapacity, 2 * data.length));
    }
    length += byteCount;
    return length - byteCount;
  }
}
