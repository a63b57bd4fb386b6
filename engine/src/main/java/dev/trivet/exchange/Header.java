package dev.trivet.exchange;

import java.nio.ByteBuffer;

/**
 * The header of an exchange message.
 *
 * @param source the sending task, or for a relay or counts the sending worker
 * @param target the receiving task, or for a relay the receiving worker, or for counts their round
 * @param finalCount on the last message of a relay's edge, the edge's message count; otherwise 0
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
  private static final int FIXED_BYTES = 2 + 4 * Integer.BYTES;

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
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int[] values = new int[(bytes.length - FIXED_BYTES) / Integer.BYTES];
    Header header =
        new Header(
            KINDS[input.get()],
            input.getInt(),
            input.getInt(),
            input.getInt(),
            input.getInt(),
            input.get(),
            values);
    input.asIntBuffer().get(values);
    return header;
  }

  byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + values.length * Integer.BYTES);
    output.put((byte) kind.ordinal());
    output.putInt(channelId).putInt(source).putInt(target).putInt(finalCount);
    output.put((byte) creditBatchSize).asIntBuffer().put(values);
    return output.array();
  }

  boolean hasCredits() {
    return kind == Kind.ROWS || kind == Kind.CREDITS;
  }
}
