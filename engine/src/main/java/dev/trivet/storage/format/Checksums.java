package dev.trivet.storage.format;

import java.util.zip.CRC32C;

/** The checksum of all stored bytes. */
public final class Checksums {
  private Checksums() {}

  public static int compute(byte[] data, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, start, length);
    return (int) checksum.getValue();
  }
}
