package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SilentPeerTest {
  @MessageId("test.ping")
  record Ping() implements Request<Boolean> {}

  @Test
  void redialOfASilentPeerEndsAfterTheProbeTimeout() throws IOException {
    try (TestNetwork network = new TestNetwork();
        ServerSocket stalledProxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Transport client = network.addNode("client");
      Transport server = network.addNode("server");
      server.register(Ping.class, _ -> true);
      Futures.await(client.call("server", new Ping()));
      server.setFault(NetworkFault.ofPartition(Set.of("client")));
      client.setProbeInterval(Duration.ofMillis(10));
      assertThatThrownBy(() -> Futures.await(client.call("server", new Ping())))
          .hasMessageContaining("does not receive");

      client.setAddress("server", (InetSocketAddress) stalledProxy.getLocalSocketAddress());

      assertThatThrownBy(() -> Futures.await(client.call("server", new Ping())))
          .hasMessageContaining("is still silent");
    }
  }
}
