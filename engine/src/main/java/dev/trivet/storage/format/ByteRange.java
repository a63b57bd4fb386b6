package dev.trivet.storage.format;

/** The bytes from {@code start} up to {@code end} of a file. */
public record ByteRange(long start, long end) {
  public int getLength() {
    return Math.toIntExact(end - start);
  }
}
