package dev.trivet.io;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/**
 * Gives every read of an event loop the same buffer, which stays in the cache and takes a whole
 * message in one system call. Only for a pipeline that keeps no input between reads.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int CAPACITY_BYTES = 256 << 10;

  private static final FastThreadLocal<ByteBuf> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(CAPACITY_BYTES));
        }
      };

  /** Returns a first handler for a pipeline that does keep input. */
  static ChannelHandler createCopyingHandler() {
    return new SimpleChannelInboundHandler<ByteBuf>() {
      @Override
      protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        context.fireChannelRead(
            context.alloc().heapBuffer(input.readableBytes()).writeBytes(input));
      }
    };
  }

  @Override
  @SuppressWarnings("deprecation") // Netty deprecates Handle, and still declares it as the result.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return BUFFERS.get().clear().retain();
      }

      @Override
      public int guess() {
        return CAPACITY_BYTES;
      }
    };
  }
}
