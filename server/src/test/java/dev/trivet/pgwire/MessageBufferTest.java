package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Replaces {@code System.err}, which receives the log. */
@Isolated
class MessageBufferTest {
  /** Bug 2850. */
  @Test
  void closeAfterTheShutdownOfTheEventLoopLogsNoError() {
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    Channel channel = new NioSocketChannel();
    eventLoops.register(channel).syncUninterruptibly();
    MessageBuffer buffer = new MessageBuffer(channel);
    ByteBuf body = buffer.beginMessage('Z').writeByte('I');
    buffer.endMessage();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();

    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      buffer.close();
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8)).doesNotContain("RejectedExecutionException");
    assertThat(body.refCnt()).isZero();
  }
}
