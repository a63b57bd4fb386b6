package dev.trivet.exchange;

import dev.trivet.columnar.RowLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The block format. A payload is one or more blocks, each of them, in little-endian order:
 *
 * <ol>
 *   <li>its length in bytes, its row count and the worker (in a broadcast) or lane that wrote it,
 *       as ints;
 *   <li>the used bits of each row's words, row after row, padded to whole longs;
 *   <li>each row's strings: a varint that is 0 for NULL or else the length plus 1, then the bytes.
 * </ol>
 */
final class Blocks {
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  private Blocks() {}

  static ByteBuffer wrap(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
  }

  static int getLength(ByteBuffer payload, int blockOffset) {
    return payload.getInt(blockOffset);
  }

  static int getRowCount(ByteBuffer payload, int blockOffset) {
    return payload.getInt(blockOffset + Integer.BYTES);
  }

  static int getOrigin(ByteBuffer payload, int blockOffset) {
    return payload.getInt(blockOffset + 2 * Integer.BYTES);
  }

  /** Returns the bits from one row to the next; at least 1, so that a block's rows are bounded. */
  static int getRowBits(RowLayout layout) {
    return Math.max(1, layout.getBitCount());
  }
}
