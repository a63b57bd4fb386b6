package dev.trivet.io.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.io.message.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Encodes frames, and decodes those of one connection. The decoder copies its input straight into
 * the frame's arrays, so it keeps no buffer between reads.
 */
final class FrameCodec extends ChannelInboundHandlerAdapter {
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;
  private static final Frame.Type[] TYPES = Frame.Type.values();
  private static final int TYPE_OFFSET = Integer.BYTES;
  private static final int ID_OFFSET = TYPE_OFFSET + Byte.BYTES;
  private static final int CONTEXT_OFFSET = ID_OFFSET + Long.BYTES;
  private static final int PRIORITY_OFFSET = CONTEXT_OFFSET + Long.BYTES;
  private static final int NAME_LENGTH_OFFSET = PRIORITY_OFFSET + Integer.BYTES;
  private static final int BODY_LENGTH_OFFSET = Frame.HEADER_BYTES - Integer.BYTES;

  /** The parts of the frame that is being read: its header, name, body and payload. */
  private final byte[][] parts = {
    new byte[Frame.HEADER_BYTES], Reply.NO_PAYLOAD, Reply.NO_PAYLOAD, Reply.NO_PAYLOAD
  };

  private final byte[] header = parts[0];
  private int partIndex;
  private int partOffset;
  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;
  private boolean failed;

  static ByteBuf encode(Frame frame, ByteBufAllocator allocator) {
    byte[] prefix = encodePrefix(frame);
    return allocator
        .ioBuffer(prefix.length + frame.payload().length)
        .writeBytes(prefix)
        .writeBytes(frame.payload());
  }

  /** Returns the bytes that precede the payload. */
  static byte[] encodePrefix(Frame frame) {
    byte[] name = frame.name().isEmpty() ? Reply.NO_PAYLOAD : frame.name().getBytes(UTF_8);
    byte[] body = frame.body();
    byte[] prefix = new byte[Frame.HEADER_BYTES + name.length + body.length];
    BigEndian.writeInt(prefix, 0, prefix.length + frame.payload().length);
    prefix[TYPE_OFFSET] = (byte) frame.type().ordinal();
    BigEndian.writeLong(prefix, ID_OFFSET, frame.id());
    BigEndian.writeLong(prefix, CONTEXT_OFFSET, frame.context());
    BigEndian.writeInt(prefix, PRIORITY_OFFSET, frame.encodedPriority());
    prefix[NAME_LENGTH_OFFSET] = (byte) (name.length >> Byte.SIZE);
    prefix[NAME_LENGTH_OFFSET + 1] = (byte) name.length;
    BigEndian.writeInt(prefix, BODY_LENGTH_OFFSET, body.length);
    System.arraycopy(name, 0, prefix, Frame.HEADER_BYTES, name.length);
    System.arraycopy(body, 0, prefix, Frame.HEADER_BYTES + name.length, body.length);
    return prefix;
  }

  /** Raises the size limit, which is small until the peer has authenticated. */
  void allowLargeFrames() {
    maxFrameBytes = Transport.MAX_FRAME_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      decodeFrames(input.nioBuffer(), context::fireChannelRead);
    } finally {
      input.release();
    }
  }

  /** Consumes all of {@code input}, and passes on each frame that it completes. */
  void decodeFrames(ByteBuffer input, Consumer<Frame> frameHandler) {
    while (!failed && fillPart(input)) {
      if (partIndex == 0) {
        allocateParts();
      }
      partOffset = 0;
      if (++partIndex == parts.length) {
        partIndex = 0;
        frameHandler.accept(takeFrame());
      }
    }
  }

  /** Returns whether the current part is complete. */
  private boolean fillPart(ByteBuffer input) {
    byte[] part = parts[partIndex];
    int byteCount = Math.min(input.remaining(), part.length - partOffset);
    if (byteCount > 0) {
      input.get(part, partOffset, byteCount);
      partOffset += byteCount;
    }
    if (partIndex == 0 && partOffset >= Integer.BYTES) {
      int length = BigEndian.readInt(header, 0);
      check(length >= Frame.HEADER_BYTES && length <= maxFrameBytes, "length", length);
    }
    return partOffset == part.length;
  }

  private void allocateParts() {
    int typeIndex = Byte.toUnsignedInt(header[TYPE_OFFSET]);
    int nameLength = BigEndian.readInt(header, NAME_LENGTH_OFFSET) >>> Short.SIZE;
    int bodyLength = BigEndian.readInt(header, BODY_LENGTH_OFFSET);
    int contentLength = BigEndian.readInt(header, 0) - Frame.HEADER_BYTES;
    check(typeIndex < TYPES.length, "type", typeIndex);
    check(nameLength <= contentLength, "name length", nameLength);
    check(bodyLength >= 0 && bodyLength <= contentLength - nameLength, "body length", bodyLength);
    parts[1] = new byte[nameLength];
    parts[2] = new byte[bodyLength];
    parts[3] = new byte[contentLength - nameLength - bodyLength];
  }

  private Frame takeFrame() {
    Frame frame =
        new Frame(
            TYPES[header[TYPE_OFFSET]],
            BigEndian.readLong(header, ID_OFFSET),
            BigEndian.readLong(header, CONTEXT_OFFSET),
            BigEndian.readInt(header, PRIORITY_OFFSET),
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
