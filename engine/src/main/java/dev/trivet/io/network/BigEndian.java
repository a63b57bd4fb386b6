package dev.trivet.io.network;

/**
 * Reads and writes the fields of message headers. Without the optimizing compiler, each access
 * through a {@code ByteBuffer} or a {@code VarHandle} is a chain of calls into cold code.
 */
public final class BigEndian {
  private BigEndian() {}

  public static int readInt(byte[] bytes, int offset) {
    return bytes[offset] << 24
        | (bytes[offset + 1] & 0xff) << 16
        | (bytes[offset + 2] & 0xff) << 8
        | (bytes[offset + 3] & 0xff);
  }

  public static void writeInt(byte[] bytes, int offset, int value) {
    bytes[offset] = (byte) (value >> 24);
    bytes[offset + 1] = (byte) (value >> 16);
    bytes[offset + 2] = (byte) (value >> 8);
    bytes[offset + 3] = (byte) value;
  }

  static long readLong(byte[] bytes, int offset) {
    return (long) readInt(bytes, offset) << Integer.SIZE
        | Integer.toUnsignedLong(readInt(bytes, offset + Integer.BYTES));
  }

  static void writeLong(byte[] bytes, int offset, long value) {
    writeInt(bytes, offset, (int) (value >> Integer.SIZE));
    writeInt(bytes, offset + Integer.BYTES, (int) value);
  }
}
