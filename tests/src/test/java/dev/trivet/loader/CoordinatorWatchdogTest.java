package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoordinatorWatchdogTest extends LoadTestBase {
  @Test
  void callFailsIfTheCoordinatorAnswersLoginsButHasLostTheSession() throws Exception {
    try (Relay relay = new Relay();
        LoadSession session = relay.openSession("")) {
      relay.dropSessions();
      assertThatThrownBy(session::hasTable).hasMessageContaining("no longer has session");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"socketTimeout=1860", "connect_timeout=0"})
  void probeHasItsOwnTimeout(String parameter) throws Exception {
    try (Relay relay = new Relay();
        LoadSession session = relay.openSession(parameter)) {
      relay.isFrozen = true;
      relay.dropSessions();
      assertThatThrownBy(session::hasTable).hasMessageContaining("has not answered for 1 s");
    }
  }

  /** No read of the probe times out, so only the watchdog's own deadline can end the call. */
  @Test
  void timeoutEndsARunningProbe() throws Exception {
    try (Relay relay = new Relay();
        LoadSession session = relay.openSession("")) {
      relay.isFrozen = true;
      relay.sendsEndlessReplies = true;
      relay.dropSessions();
      assertThatThrownBy(session::hasTable).hasMessageContaining("has not answered for 1 s");
    }
  }

  /** Forwards connections to a coordinator, but not their end, as a machine that loses power. */
  private final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> clientSockets = new CopyOnWriteArrayList<>();
    private final List<Socket> serverSockets = new CopyOnWriteArrayList<>();
    volatile boolean isFrozen;
    volatile boolean sendsEndlessReplies;

    Relay() throws IOException {
      Thread.startVirtualThread(this::acceptConnections);
    }

    LoadSession openSession(String parameter) throws SQLException {
      String url =
          cluster.getUrl().replaceFirst("@[^/]*", "@127.0.0.1:" + listener.getLocalPort())
              + "?sslmode=disable&"
              + parameter;
      return new LoadSession(LoadRequest.of(url, "absent", List.of()), Duration.ofSeconds(1));
    }

    void dropSessions() throws IOException {
      for (Socket socket : serverSockets) {
        socket.close();
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
      dropSessions();
      for (Socket socket : clientSockets) {
        socket.close();
      }
    }

    private void acceptConnections() {
      int port = Integer.parseInt(cluster.getUrl().replaceFirst(".*@[^:]*:(\\d+).*", "$1"));
      try {
        while (true) {
          Socket clientSocket = listener.accept();
          clientSockets.add(clientSocket);
          if (!isFrozen) {
            Socket serverSocket = new Socket(listener.getInetAddress(), port);
            serverSockets.add(serverSocket);
            Thread.startVirtualThread(() -> copyBytes(clientSocket, serverSocket));
            Thread.startVirtualThread(() -> copyBytes(serverSocket, clientSocket));
          } else if (sendsEndlessReplies) {
            Thread.startVirtualThread(() -> sendEndlessReply(clientSocket));
          }
        }
      } catch (IOException _) {
        // The listener is closed.
      }
    }

    /** Sends an error message of 20,480 bytes at 10 bytes per second. */
    private static void sendEndlessReply(Socket socket) {
      try {
        socket.getOutputStream().write(new byte[] {'E', 0, 0, 0x50, 0});
        while (true) {
          Thread.sleep(100);
          socket.getOutputStream().write('x');
        }
      } catch (IOException | InterruptedException _) {
        // The socket is closed.
      }
    }

    private static void copyBytes(Socket source, Socket target) {
      try {
        source.getInputStream().transferTo(target.getOutputStream());
      } catch (IOException _) {
        // The other socket stays open.
      }
    }
  }
}
