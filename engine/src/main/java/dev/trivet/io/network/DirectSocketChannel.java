package dev.trivet.io.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A socket whose frames can bypass Netty's pipeline, allocator and outbound buffer, which with cold
 * caches cost as much as the system calls. Netty still handles whatever is not a plain transfer:
 * the bytes that a full socket refuses, the end of the input, and errors.
 */
final class DirectSocketChannel extends NioSocketChannel {
  private static final int BUFFER_BYTES = 256 << 10;

  /** The sockets of an event loop share these, so that they stay in the cache. */
  private static final class Buffers {
    final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);

    /** The socket whose frames {@link #output} holds. Netty then holds none of that socket. */
    @Nullable Bypass writer;
  }

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers();
        }
      };

  /** Accepts connections as {@link DirectSocketChannel}s. */
  static final class Acceptor extends NioServerSocketChannel {
    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        return 0;
      }
      accepted.add(new DirectSocketChannel(this, socket));
      return 1;
    }
  }

  private @Nullable Bypass bypass;

  DirectSocketChannel() {}

  private DirectSocketChannel(Channel parent, SocketChannel socket) {
    super(parent, socket);
  }

  /**
   * Starts to bypass the pipeline, in which no handler may transform bytes. Call on the event loop.
   *
   * @param decoder consumes a whole buffer, and must have the same effect as the pipeline
   */
  FrameOutput bypassPipeline(Consumer<ByteBuffer> decoder) {
    bypass = new Bypass(decoder);
    return bypass;
  }

  @Override
  protected AbstractNioUnsafe newUnsafe() {
    return new NioByteUnsafe() {
      @Override
      public void handle(IoRegistration registration, IoEvent event) {
        if (bypass == null
            || ((NioIoEvent) event).ops().value() != SelectionKey.OP_READ
            || !bypass.tryRead()) {
          super.handle(registration, event);
        }
      }
    };
  }

  private final class Bypass implements FrameOutput {
    private final SocketChannel socket = javaChannel();
    private final Buffers buffers = BUFFERS.get();
    private final FrameOutput pipelineOutput = FrameOutput.ofPipeline(DirectSocketChannel.this);
    private final Consumer<ByteBuffer> decoder;

    Bypass(Consumer<ByteBuffer> decoder) {
      this.decoder = decoder;
    }

    /** Returns false at the end of the input. */
    boolean tryRead() {
      try {
        if (socket.read(buffers.input.clear()) < 0) {
          return false;
        }
        decoder.accept(buffers.input.flip());
      } catch (IOException | RuntimeException | Error e) {
        pipeline().fireExceptionCaught(e);
      }
      return true;
    }

    @Override
    public void writeFrame(Frame frame) {
      byte[] prefix = FrameCodec.encodePrefix(frame);
      int byteCount = prefix.length + frame.payload().length;
      ByteBuffer output = buffers.output;
      Bypass writer = buffers.writer;
      if (writer != null && (!equals(writer) || byteCount > output.remaining())) {
        writer.writeBufferedFrames();
      }
      if (buffers.writer == null) {
        if (byteCount > BUFFER_BYTES || hasQueuedBytes()) {
          pipelineOutput.writeFrame(frame);
          return;
        }
        output.clear();
        buffers.writer = this;
      }
      output.put(prefix).put(frame.payload());
      // Netty does not count these bytes, so only a write shows that the socket is full.
      if (output.position() >= config().getWriteBufferHighWaterMark()) {
        writeBufferedFrames();
      }
    }

    @Override
    public void flushFrames() {
      if (equals(buffers.writer)) {
        writeBufferedFrames();
      } else if (hasQueuedBytes()) {
        pipelineOutput.flushFrames();
      }
    }

    /** Also returns true for a closed channel, whose pipeline discards what it gets. */
    private boolean hasQueuedBytes() {
      ChannelOutboundBuffer queue = unsafe().outboundBuffer();
      return queue == null || queue.totalPendingWriteBytes() > 0;
    }

    private void writeBufferedFrames() {
      ByteBuffer output = buffers.output;
      buffers.writer = null;
      try {
        socket.write(output.flip());
        if (output.hasRemaining()) {
          ByteBuf remainder = alloc().ioBuffer(output.remaining()).writeBytes(output);
          var _ = writeAndFlush(remainder, voidPromise());
        }
      } catch (IOException | RuntimeException | Error e) {
        pipeline().fireExceptionCaught(e);
      }
    }
  }
}
