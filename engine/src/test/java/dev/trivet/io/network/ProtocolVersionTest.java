package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class ProtocolVersionTest {
  /** That of the releases 7026cb3 and 259d100. */
  private static final long EARLIER_VERSION = 2;

  @MessageId("test.ping")
  record Ping() implements Request<Boolean> {}

  @Test
  void refusesANodeOfAnEarlierReleaseAndNamesBothVersions() throws IOException {
    try (TestNetwork network = new TestNetwork();
        ServerSocket earlierNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Transport client = network.addNode("client");
      client.setAddress("earlier", (InetSocketAddress) earlierNode.getLocalSocketAddress());
      var call = client.call("earlier", new Ping());
      try (Socket socket = earlierNode.accept()) {
        Frame challenge =
            new Frame(Frame.Type.CHALLENGE, EARLIER_VERSION, new byte[16], Reply.NO_PAYLOAD);
        var encoded = FrameCodec.encode(challenge, UnpooledByteBufAllocator.DEFAULT);
        socket.getOutputStream().write(ByteBufUtil.getBytes(encoded));
        encoded.release();

        assertThatThrownBy(() -> Futures.await(call))
            .hasMessageContaining("protocol version is 2, expected " + Transport.PROTOCOL_VERSION);
      }
    }
  }
}
