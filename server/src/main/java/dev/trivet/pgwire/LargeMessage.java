package dev.trivet.pgwire;

import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.session.SessionMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A message whose memory is reserved before its body is read. Without room it is skipped. */
sealed interface LargeMessage {
  /** The body, and its text at two bytes a character. */
  int COPY_COUNT = 3;

  static LargeMessage begin(byte type, int bodyBytes, SessionMemory memory, MessageQueue queue) {
    try {
      MemoryReservation reservation =
          memory.reserveBytes((long) COPY_COUNT * bodyBytes, "a message");
      return new Accepted(type, Unpooled.buffer(bodyBytes, bodyBytes), reservation, queue);
    } catch (TrivetException error) {
      return new Skipped(new FrontendMessage.Invalid(type, error), bodyBytes, queue);
    }
  }

  /** Consumes a part of the body. At its end, queues the message or its error, and returns true. */
  boolean readBody(ByteBuf input);

  record Accepted(byte type, ByteBuf body, MemoryReservation reservation, MessageQueue queue)
      implements LargeMessage {
    @Override
    public boolean readBody(ByteBuf input) {
      body.writeBytes(input, Math.min(body.writableBytes(), input.readableBytes()));
      if (body.isWritable()) {
        return false;
      }
      queue.add(MessageParser.parseMessage(type, body), body.capacity(), reservation::close);
      return body.release();
    }
  }

  final class Skipped implements LargeMessage {
    private final FrontendMessage.Invalid refusal;
    private final MessageQueue queue;
    private int remainingBytes;

    Skipped(FrontendMessage.Invalid refusal, int bodyBytes, MessageQueue queue) {
      this.refusal = refusal;
      this.queue = queue;
      remainingBytes = bodyBytes;
    }

    @Override
    public boolean readBody(ByteBuf input) {
      int skippedBytes = Math.min(remainingBytes, input.readableBytes());
      input.skipBytes(skippedBytes);
      remainingBytes -= skippedBytes;
      if (remainingBytes == 0) {
        queue.add(refusal, 0);
      }
      return remainingBytes == 0;
    }
  }
}
