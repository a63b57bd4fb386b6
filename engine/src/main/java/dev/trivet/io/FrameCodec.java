package dev.trivet.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes frames, and decodes those of one connection. The decoder copies its input straight into
 * the frame's arrays, so it keeps no buffer between reads.
 */
final class FrameCodec extends ChannelInboundHandlerAdapter {
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;
  private static final Frame.Type[] TYPES = Frame.Type.values();
  private static final int TYPE_OFFSET = Integer.BYTES;
  private static final int NAME_LENGTH_OFFSET = Frame.HEADER_BYTES - Integer.BYTES - Short.BYTES;
  private static final int BODY_LENGTH_OFFSET = Frame.HEADER_BYTES - Integer.BYTES;

  /** The parts of the frame that is being read: its header, name, body and payload. */
  private final byte[][] parts = {
    new byte[Frame.HEADER_BYTES], Reply.NO_PAYLOAD, Reply.NO_PAYLOAD, Reply.NO_PAYLOAD
  };

  private final ByteBuffer header = ByteBuffer.wrap(parts[0]);
  private int partIndex;
  private int partOffset;
  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;
  private boolean failed;

  static ByteBuf encode(Frame frame, ByteBufAllocator allocator) {
    byte[] name = frame.name().getBytes(UTF_8);
    int length = Frame.HEADER_BYTES + name.length + frame.body().length + frame.payload().length;
    byte[] prefix = new byte[length - frame.payload().length];
    ByteBuffer.wrap(prefix)
        .putInt(length)
        .put((byte) frame.type().ordinal())
        .putLong(frame.id())
        .putLong(frame.context())
        .putInt(frame.encodedPriority())
        .putShort((short) name.length)
        .putInt(frame.body().length)
        .put(name)
        .put(frame.body());
    return allocator.ioBuffer(length).writeBytes(prefix).writeBytes(frame.payload());
  }

  /** Raises the size limit, which is small until the peer has authenticated. */
  void allowLargeFrames() {
    maxFrameBytes = Transport.MAX_FRAME_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (!failed && fillPart(input)) {
        if (partIndex == 0) {
          allocateParts();
        }
        partOffset = 0;
        if (++partIndex == parts.length) {
          partIndex = 0;
          context.fireChannelRead(takeFrame());
        }
      }
    } finally {
      input.release();
    }
  }

  /** Returns whether the current part is complete. */
  private boolean fillPart(ByteBuf input) {
    byte[] part = parts[partIndex];
    int byteCount = Math.min(input.readableBytes(), part.length - partOffset);
    if (byteCount > 0) {
      input.readBytes(part, partOffset, byteCount);
      partOffset += byteCount;
    }
    if (partIndex == 0 && partOffset >= Integer.BYTES) {
      int length = header.getInt(0);
      check(length >= Frame.HEADER_BYTES && length <= maxFrameBytes, "length", length);
    }
    return partOffset == part.length;
  }

  private void allocateParts() {
    int typeIndex = Byte.toUnsignedInt(header.get(TYPE_OFFSET));
    int nameLength = header.getChar(NAME_LENGTH_OFFSET);
    int bodyLength = header.getInt(BODY_LENGTH_OFFSET);
    int contentLength = header.getInt(0) - Frame.HEADER_BYTES;
    check(typeIndex < TYPES.length, "type", typeIndex);
    check(nameLength <= contentLength, "name length", nameLength);
    check(bodyLength >= 0 && bodyLength <= contentLength - nameLength, "body length", bodyLength);
    parts[1] = new byte[nameLength];
    parts[2] = new byte[bodyLength];
    parts[3] = new byte[contentLength - nameLength - bodyLength];
  }

  private Frame takeFrame() {
    header.position(TYPE_OFFSET);
    Frame frame =
        new Frame(
            TYPES[header.get()],
            header.getLong(),
            header.getLong(),
            header.getInt(),
            parts[1].length == 0 ? "" : new String(parts[1], UTF_8),
            parts[2],
            parts[3]);
    Arrays.fill(parts, 1, parts.length, Reply.NO_PAYLOAD);
    return frame;
  }

  private void check(boolean isValid, String field, int value) {
    if (!isValid) {
      failed = true;
      throw new CorruptedFrameException(
          "invalid frame " + field + " " + value + " (the size limit is " + maxFrameBytes + ")");
    }
  }
}
