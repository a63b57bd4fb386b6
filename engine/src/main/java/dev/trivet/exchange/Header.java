package dev.trivet.exchange;

import java.nio.ByteBuffer;

/**
 * The header of an exchange message.
 *
 * @param source the sending task, or for a broadcast or counts the sending worker
 * @param target the receiving task, or for a broadcast the receiving worker
 * @param finalCount on the last message of a stream, the stream's message count; otherwise 0
 * @param values the sums of COUNTS, and otherwise credits (see {@link Messenger})
 */
record Header(Kind kind, int channelId, int source, int target, int finalCount, int[] values) {
  private static final Kind[] KINDS = Kind.values();
  private static final int FIXED_BYTES = 1 + 4 * Integer.BYTES;

  enum Kind {
    ROWS,
    CREDITS,
    COUNTS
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
            values);
    input.asIntBuffer().get(values);
    return header;
  }

  byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + values.length * Integer.BYTES);
    output.put((byte) kind.ordinal());
    output.putInt(channelId).putInt(source).putInt(target).putInt(finalCount);
    output.asIntBuffer().put(values);
    return output.array();
  }
}
