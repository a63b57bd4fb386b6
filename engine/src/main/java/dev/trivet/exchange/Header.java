package dev.trivet.exchange;

import dev.trivet.io.network.BigEndian;

/**
 * The header of an exchange message.
 *
 * @param source the sending task, or for a relay or counts the sending worker
 * @param target the receiving task, or for a relay the receiving worker, or for counts their round
 * @param finalCount on the last message of a relay's edge, the edge's message count; for counts,
 *     the worker that added its own last; otherwise 0
 * @param creditBatchSize how many of the stream's credits may wait for a message to ride on; or
 *     {@link #NO_CREDIT} or {@link #GRANTED}
 * @param values see {@link Kind}
 */
record Header(
    Kind kind,
    int channelId,
    int source,
    int target,
    int finalCount,
    int creditBatchSize,
    int[] values) {
  /** The sender does not need this message's credit. */
  static final int NO_CREDIT = 0;

  /** The message uses its receiver's {@link ReceiveReserve}, and no credit. */
  static final int GRANTED = -1;

  private static final Kind[] KINDS = Kind.values();
  private static final int CHANNEL_OFFSET = Byte.BYTES;
  private static final int SOURCE_OFFSET = CHANNEL_OFFSET + Integer.BYTES;
  private static final int TARGET_OFFSET = SOURCE_OFFSET + Integer.BYTES;
  private static final int FINAL_COUNT_OFFSET = TARGET_OFFSET + Integer.BYTES;
  private static final int BATCH_SIZE_OFFSET = FINAL_COUNT_OFFSET + Integer.BYTES;
  private static final int SLICE_OFFSET = BATCH_SIZE_OFFSET + Byte.BYTES;
  private static final int FIXED_BYTES = SLICE_OFFSET + Integer.BYTES;

  enum Kind {
    /** Blocks. The values are credits (see {@link Messenger}). */
    ROWS,
    CREDITS,
    /** The values are the sums of a {@link CountReduction}. */
    COUNTS,
    /**
     * Asks for the {@link ReceiveReserve}. The values are the sending lane and the block's size.
     */
    REQUEST,
    /** Answers a REQUEST, with its fields. */
    GRANT
  }

  static Header decode(byte[] bytes) {
    int[] values = new int[(bytes.length - FIXED_BYTES) / Integer.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = BigEndian.readInt(bytes, FIXED_BYTES + i * Integer.BYTES);
    }
    return new Header(
        KINDS[bytes[0]],
        BigEndian.readInt(bytes, CHANNEL_OFFSET),
        BigEndian.readInt(bytes, SOURCE_OFFSET),
        BigEndian.readInt(bytes, TARGET_OFFSET),
        BigEndian.readInt(bytes, FINAL_COUNT_OFFSET),
        bytes[BATCH_SIZE_OFFSET],
        values);
  }

  /**
   * Returns the number of the slice whose exchanges get the message, or 0 for the attempt's own.
   */
  static int decodeSliceNumber(byte[] bytes) {
    return BigEndian.readInt(bytes, SLICE_OFFSET);
  }

  byte[] encode(int sliceNumber) {
    byte[] bytes = new byte[FIXED_BYTES + values.length * Integer.BYTES];
    bytes[0] = (byte) kind.ordinal();
    BigEndian.writeInt(bytes, CHANNEL_OFFSET, channelId);
    BigEndian.writeInt(bytes, SOURCE_OFFSET, source);
    BigEndian.writeInt(bytes, TARGET_OFFSET, target);
    BigEndian.writeInt(bytes, FINAL_COUNT_OFFSET, finalCount);
    bytes[BATCH_SIZE_OFFSET] = (byte) creditBatchSize;
    BigEndian.writeInt(bytes, SLICE_OFFSET, sliceNumber);
    for (int i = 0; i < values.length; i++) {
      BigEndian.writeInt(bytes, FIXED_BYTES + i * Integer.BYTES, values[i]);
    }
    return bytes;
  }

  boolean hasCredits() {
    return kind == Kind.ROWS || kind == Kind.CREDITS;
  }
}
