package dev.trivet.exchange;

import dev.trivet.columnar.RowLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The block format. A payload is one or more blocks, each of them, in little-endian order:
 *
 * <ol>
 *   <li>its length, its row count, and its address, as ints. The address is the worker that wrote
 *       it in a broadcast, and its receiving task otherwise;
 *   <li>for each row, the used bits of its words, rounded up to whole bytes;
 *   <li>padding, so that a reader may load a long at any byte of a row;
 *   <li>the {@link StringSection}, which has the first row's strings at its end.
 * </ol>
 *
 * <p>A negative row count marks the form of {@link BlockCompression}.
 */
final class Blocks {
  static final int HEADER_BYTES = 3 * Integer.BYTES;
  static final int PADDING_BYTES = Long.BYTES;
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Blocks() {}

  static ByteBuffer wrap(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
  }

  static void writeHeader(byte[] block, int length, int rowCount, int address) {
    INT_VIEW.set(block, 0, length);
    INT_VIEW.set(block, Integer.BYTES, rowCount);
    setAddress(block, address);
  }

  static int getLength(byte[] payload, int blockOffset) {
    return (int) INT_VIEW.get(payload, blockOffset);
  }

  static int getRowCount(byte[] payload, int blockOffset) {
    return (int) INT_VIEW.get(payload, blockOffset + Integer.BYTES);
  }

  static void setAddress(byte[] block, int address) {
    INT_VIEW.set(block, 2 * Integer.BYTES, address);
  }

  static int getAddress(byte[] payload, int blockOffset) {
    return (int) INT_VIEW.get(payload, blockOffset + 2 * Integer.BYTES);
  }

  /** Returns the bytes from one row to the next; at least 1, so that a block's rows are bounded. */
  static int getRowBytes(RowLayout layout) {
    return Math.max(1, Math.ceilDiv(layout.getBitCount(), Byte.SIZE));
  }
}
