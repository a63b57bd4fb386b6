package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.io.Futures;
import dev.trivet.io.cpu.TimeSlice;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Frames outgoing messages and hands them to the event loop. At most one buffer is in flight, so a
 * slow client slows the statement down and costs no memory.
 */
final class MessageBuffer {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Channel channel;
  private ByteBuf buffer;
  private ChannelFuture previousWrite;

  /** The end of the last complete message. Bytes after it belong to one that failed midway. */
  private int completeBytes;

  MessageBuffer(Channel channel) {
    this.channel = channel;
    buffer = channel.alloc().buffer();
    previousWrite = channel.newSucceededFuture();
  }

  /** Starts a message, and returns the buffer to which its body is written. */
  ByteBuf beginMessage(char type) {
    if (completeBytes >= FLUSH_BYTES) {
      TimeSlice.checkpoint();
      flush();
    }
    return buffer.writerIndex(completeBytes).writeByte(type).writeInt(0);
  }

  /** Writes a null-terminated string to the current message. */
  ByteBuf writeString(String text) {
    buffer.writeCharSequence(text.replace('\0', '\uFFFD'), UTF_8);
    return buffer.writeByte(0);
  }

  void endMessage() {
    buffer.setInt(completeBytes + 1, buffer.writerIndex() - completeBytes - 1);
    completeBytes = buffer.writerIndex();
  }

  /** Sends the complete messages. If the wait is interrupted, they stay buffered. */
  void flush() {
    try {
      previousWrite.await();
    } catch (InterruptedException error) {
      throw Futures.restoreInterrupt(error);
    }
    previousWrite = channel.writeAndFlush(buffer.writerIndex(completeBytes));
    buffer = channel.alloc().buffer();
    completeBytes = 0;
  }

  /** Sends the complete messages and closes the connection, without waiting for the client. */
  void close() {
    try {
      channel.eventLoop().execute(this::writeAndClose);
    } catch (RejectedExecutionException _) {
      // The event loop has closed the channel at its shutdown.
      buffer.release();
    }
  }

  /** Runs on the event loop, which therefore cannot terminate between these steps. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a failed close.
  private void writeAndClose() {
    channel
        .writeAndFlush(buffer.writerIndex(completeBytes))
        .addListener(ChannelFutureListener.CLOSE);
    if (channel.isOpen()) {
      Runnable closeChannel = channel::close;
      channel.eventLoop().schedule(closeChannel, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }
}
