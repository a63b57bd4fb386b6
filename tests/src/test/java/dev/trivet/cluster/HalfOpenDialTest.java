package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.NodeMessages.Ping;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Tag("external")
@EnabledOnOs(OS.LINUX)
class HalfOpenDialTest {
  /** TCP_DEFER_ACCEPT holds the dial in SYN_RECV, in which a closing listener sends no reset. */
  private static final String LISTENER_SCRIPT =
      """
      import socket, time
      listener = socket.create_server(("127.0.0.1", 0))
      listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 60)
      port = listener.getsockname()[1]
      print(port, flush=True)

      def has_pending_dial():
          with open("/proc/net/tcp") as sockets:
              rows = [line.split() for line in sockets]
          return any(row[1].endswith(f":{port:04X}") and row[3] == "03" for row in rows)

      while not has_pending_dial():
          time.sleep(0.01)
      """;

  /** Bug 2821. */
  @Test
  void dialFailsIfItsListenerClosesWithoutAReset() throws IOException {
    Process listener = new ProcessBuilder("python3", "-c", LISTENER_SCRIPT).start();
    try (Transport transport = new Transport(TransportConfig.forLoopback("dialer", "secret"))) {
      int port = Integer.parseInt(listener.inputReader(UTF_8).readLine());
      transport.setAddress("worker", new InetSocketAddress(InetAddress.getLoopbackAddress(), port));

      assertThatThrownBy(() -> Futures.await(transport.call("worker", new Ping())))
          .hasMessageContaining("node worker is unreachable")
          .hasMessageNotContaining("no handshake within");
    } finally {
      listener.destroy();
    }
  }
}
