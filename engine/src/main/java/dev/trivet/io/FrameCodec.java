package dev.trivet.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** Encodes frames, and decodes those of one connection. */
final class FrameCodec extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;
  private static final Frame.Type[] TYPES = Frame.Type.values();

  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;

  static ByteBuf encode(Frame frame, ByteBufAllocator allocator) {
    byte[] name = frame.name().getBytes(UTF_8);
    int length = Frame.HEADER_BYTES + name.length + frame.body().length + frame.payload().length;
    return allocator
        .ioBuffer(length)
        .writeInt(length)
        .writeByte(frame.type().ordinal())
        .writeLong(frame.id())
        .writeLong(frame.accountId())
        .writeFloat(frame.prioritySeconds())
        .writeShort(name.length)
        .writeInt(frame.body().length)
        .writeBytes(name)
        .writeBytes(frame.body())
        .writeBytes(frame.payload());
  }

  /** Raises the size limit, which is small until the peer has authenticated. */
  void allowLargeFrames() {
    maxFrameBytes = Transport.MAX_FRAME_BYTES;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    if (length < Frame.HEADER_BYTES || length > maxFrameBytes) {
      throw discardInput(
          input, "frame length " + length + " is outside the limit " + maxFrameBytes);
    }
    if (input.readableBytes() >= length) {
      output.add(readFrame(input.skipBytes(Integer.BYTES), length));
    }
  }

  private static Frame readFrame(ByteBuf input, int length) {
    int typeIndex = input.readUnsignedByte();
    long id = input.readLong();
    long accountId = input.readLong();
    float prioritySeconds = input.readFloat();
    int nameLength = input.readUnsignedShort();
    int bodyLength = input.readInt();
    long payloadLength = (long) length - Frame.HEADER_BYTES - nameLength - bodyLength;
    if (typeIndex >= TYPES.length || bodyLength < 0 || payloadLength < 0) {
      throw discardInput(
          input,
          "invalid frame: type %d, name length %d, body length %d, frame length %d"
              .formatted(typeIndex, nameLength, bodyLength, length));
    }
    String name = nameLength == 0 ? "" : new String(readBytes(input, nameLength), UTF_8);
    byte[] body = readBytes(input, bodyLength);
    byte[] payload = readBytes(input, (int) payloadLength);
    return new Frame(TYPES[typeIndex], id, accountId, prioritySeconds, name, body, payload);
  }

  private static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  private static CorruptedFrameException discardInput(ByteBuf input, String reason) {
    input.skipBytes(input.readableBytes());
    return new CorruptedFrameException(reason);
  }
}
