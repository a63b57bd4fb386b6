package dev.trivet.io.disk;

/** {@code length} bytes that are at {@code position} in a file and {@code offset} in an array. */
public record FileSpan(long position, int offset, int length) {
  long getEnd() {
    return position + length;
  }
}
