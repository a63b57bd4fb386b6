package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MessageDecoderTest {
  @Test
  void requestsNoReadWhileTheQueueIsFull() {
    AtomicInteger readCount = new AtomicInteger();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                readCount.incrementAndGet();
              }
            });
    MessageQueue queue = new MessageQueue(channel);
    channel.pipeline().addLast(new MessageDecoder(queue, null));
    channel.writeInbound(Unpooled.buffer().writeInt(9).writeInt(3 << 16).writeByte(0));
    while (channel.config().isAutoRead()) {
      readCount.set(0);
      channel.writeInbound(Unpooled.buffer().writeByte('d').writeInt(8004).writeZero(8000));
    }
    assertThat(readCount).hasValue(0);
    while (queue.awaitMessage(Duration.ZERO)) {
      queue.take();
    }
    assertThat(readCount).hasValue(1);
  }
}
