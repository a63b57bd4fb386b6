package dev.trivet.io.network;

import static dev.trivet.io.network.TransportTest.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.message.Serialization;
import dev.trivet.io.network.TransportTest.Item;
import dev.trivet.io.network.TransportTest.Split;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FrameFuzzTest {
  private final Random random = new Random(1);

  @Test
  void aFrameDecodesWhereverItIsSplit() {
    Frame frame = createFrame(Frame.Type.REQUEST);
    byte[] bytes = encodeFrame(frame);
    for (int split = 0; split < bytes.length; split++) {
      EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
      channel.writeInbound(Unpooled.wrappedBuffer(bytes, 0, split));
      channel.writeInbound(Unpooled.wrappedBuffer(bytes, split, bytes.length - split));
      assertThat(channel.<Frame>readInbound()).usingRecursiveComparison().isEqualTo(frame);
    }
  }

  @Test
  void aMutatedFrameIsRefusedOrDecodesWithinItsOwnSize() {
    int refusedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = mutateBytes(encodeFrame(createFrame(Frame.Type.REQUEST)));
      FrameCodec codec = new FrameCodec();
      codec.allowLargeFrames();
      EmbeddedChannel channel = new EmbeddedChannel(codec);
      Throwable error = catchThrowable(() -> channel.writeInbound(Unpooled.wrappedBuffer(bytes)));
      if (error != null) {
        assertThat(error).isExactlyInstanceOf(CorruptedFrameException.class);
        refusedCount++;
      } else if (channel.readInbound() instanceof Frame frame) {
        assertThat(frame.body().length + frame.payload().length).isLessThan(bytes.length);
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void aMutatedBodyDecodesOrIsReportedAsCorrupted() {
    byte[] body =
        Serialization.toBytes(
            new IoControl.SetNetworkFault(NetworkFault.ofPartition(Set.of("a", "b"))));
    for (int i = 0; i < 20_000; i++) {
      byte[] mutated = mutateBytes(body.clone());
      Throwable error =
          catchThrowable(() -> Serialization.fromBytes(mutated, IoControl.SetNetworkFault.class));
      if (error != null) {
        assertThat(TrivetException.from(error).getSqlState())
            .as("%s", error)
            .isEqualTo(SqlState.DATA_CORRUPTED);
      }
    }
    assertFailsWith(
        SqlState.DATA_CORRUPTED, () -> Serialization.fromBytes(new byte[0], Item.class));
  }

  @Test
  void unauthenticatedInputClosesItsOwnConnectionAndRunsNoHandler() throws IOException {
    try (TestNetwork network = new TestNetwork()) {
      Transport server = network.addNode("server");
      Transport client = network.addNode("client");
      AtomicInteger callCount = new AtomicInteger();
      server.register(Split.class, _ -> List.of(new Item("call " + callCount.incrementAndGet())));
      Futures.await(client.call("server", new Split("")));
      for (Frame.Type type : Frame.Type.values()) {
        assertConnectionCloses(server, encodeFrame(createFrame(type)));
      }
      assertConnectionCloses(server, ByteBuffer.allocate(4).putInt(1 << 20).array());
      assertConnectionCloses(server, ByteBuffer.allocate(4).putInt(-1).array());
      assertThat(Futures.await(client.call("server", new Split(""))))
          .containsExactly(new Item("call 2"));
    }
  }

  private static void assertConnectionCloses(Transport server, byte[] input) throws IOException {
    try (Socket socket =
        new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(input);
      assertThat(socket.getInputStream().readAllBytes().length)
          .as("at most the challenge")
          .isLessThan(64);
    } catch (SocketException e) {
      assertThat(e).hasMessageContaining("reset");
    }
  }

  private Frame createFrame(Frame.Type type) {
    byte[] payload = new byte[random.nextInt(40)];
    random.nextBytes(payload);
    return new Frame(
        type,
        random.nextLong(),
        3,
        random.nextInt(),
        Split.class.getName(),
        Serialization.toBytes(new Split("a")),
        payload);
  }

  private byte[] mutateBytes(byte[] bytes) {
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return bytes;
  }

  private static byte[] encodeFrame(Frame frame) {
    ByteBuf buffer = FrameCodec.encode(frame, UnpooledByteBufAllocator.DEFAULT);
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }
}
