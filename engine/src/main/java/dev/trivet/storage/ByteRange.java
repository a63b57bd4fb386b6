package dev.trivet.storage;

/** The bytes from {@code start} up to {@code end} of a file. */
record ByteRange(long start, long end) {
  int getLength() {
    return Math.toIntExact(end - start);
  }
}
