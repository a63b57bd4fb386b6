package dev.trivet.storage.file;

/** The bytes from {@code start} up to {@code end} of a file. */
public record ByteRange(long start, long end) {
  int getLength() {
    return Math.toIntExact(end - start);
  }
}
