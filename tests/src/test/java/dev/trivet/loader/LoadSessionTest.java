package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadSessionTest extends LoadTestBase {
  @Test
  void connectTimeoutSkipsHostThatAcceptsButNeverReplies() throws IOException, SQLException {
    try (ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      String url = cluster.getUrl().replace("@", "@127.0.0.1:" + frozen.getLocalPort() + ",");
      try (Connection connection =
          SqlUrl.parse(url + "?connect_timeout=5&sslmode=disable&loginTimeout=25").connect()) {
        assertThat(connection.getNetworkTimeout()).isZero();
      }
    }
  }

  @Test
  void secondHostHasTimeForItsHandshake() throws IOException, SQLException {
    try (ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      assertConnectsAfter(frozen);
    }
  }

  @Test
  void hostThatDropsHandshakesLeavesTheNextItsTimeout() throws IOException, SQLException {
    // Linux queues backlog + 1 connections, and drops later SYN packets.
    try (ServerSocket full = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket _ = new Socket(full.getInetAddress(), full.getLocalPort());
        Socket _ = new Socket(full.getInetAddress(), full.getLocalPort())) {
      assertConnectsAfter(full);
    }
  }

  private void assertConnectsAfter(ServerSocket silentHost) throws SQLException {
    String url =
        cluster.getUrl().replace("@", "@127.0.0.1:" + silentHost.getLocalPort() + ",")
            + "?connect_timeout=5&sslmode=disable&socketFactory="
            + DistantSocketFactory.class.getName();
    try (Connection connection = SqlUrl.parse(url).connect()) {
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  /** Simulates a network on which a TCP handshake takes 10 ms. */
  public static final class DistantSocketFactory extends SocketFactory {
    @Override
    public Socket createSocket() {
      return new Socket() {
        @Override
        public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
          if (timeoutMillis < 10) {
            throw new SocketTimeoutException("timeoutMillis=" + timeoutMillis);
          }
          super.connect(endpoint, timeoutMillis);
        }
      };
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException("pgjdbc creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException("pgjdbc creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException("pgjdbc creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException("pgjdbc creates only unconnected sockets");
    }
  }

  @Test
  void refusesOtherRowsUnderACommittedLabel() throws IOException {
    loadFiles("--create", "--label=monday", "relabeled", writeFile("a.csv", "id\n1\n2\n"));
    assertThat(loadFiles("--label=monday", "relabeled", writeFile("b.csv", "id\n2\n1\n")))
        .contains("nothing was loaded again");
    assertThat(failLoad("--label=monday", "relabeled", writeFile("c.csv", "id\n1\n3\n")))
        .contains("already committed with other rows");
  }

  @Test
  void reportsLoadThatAnOverlappingAttemptHasMadeRedundant() throws IOException, SQLException {
    client.execute("CREATE TABLE overlapped_files (id int)");
    Path file = writeFile("rows.csv", "id\n1\n");
    LoadRequest request =
        new LoadRequest(
            cluster.getUrl(),
            "overlapped_files",
            List.of(file),
            "overlap",
            false,
            FileOptions.DEFAULT,
            1);
    assertThat(loadAfterAction(request, () -> FileLoader.load(request)))
        .isEqualTo(new LoadResult(0, 1, true));
    client.assertRows("SELECT * FROM overlapped_files", "1");
  }

  @Test
  void typeInferenceHasNoIdleTimeout() throws IOException {
    Path file = writeFile("rows.csv", "id\n1\n");
    String url = cluster.getUrl() + "?options=-c%20idle_in_transaction_session_timeout=1";
    LoadListener slowListener =
        new LoadListener() {
          @Override
          public void reportNotice(String message) {
            // The header's notice ends the inference, while the session is idle.
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
          }
        };
    LoadRequest request =
        new LoadRequest(url, "slow_inference", List.of(file), null, true, FileOptions.DEFAULT, 1);
    assertThat(FileLoader.load(request, slowListener).rowCount()).isEqualTo(1);
  }

  @Test
  void timeoutOfTheCommitGrowsWithTheLoad() throws SQLException {
    try (LoadSession session =
        new LoadSession(LoadRequest.of(cluster.getUrl(), "large", List.of()))) {
      session.extendStatementTimeout(Duration.ofHours(2));
      assertThat(session.getStatementTimeout()).isEqualTo(Duration.ofHours(20).plusMinutes(30));
    }
  }

  @ParameterizedTest
  @CsvSource({"ssl, true, prefer", "ssl, true, disable", "sslmode, require, disable"})
  void urlParameterOverridesWeakerVariable(String name, String value, String variable) {
    assertThat(
            LibpqSettings.requiresTls(
                LibpqSettings.translate(Map.of(name, value), Map.of("PGSSLMODE", variable))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=",
        "channel_binding=",
        "gssencmode=",
        "ssl=1",
        "ssl=true&sslmode=prefer",
        "sslnegotiation=direct"
      })
  void refusesSettingThatWouldAllowPlaintext(String query) {
    assertThatThrownBy(() -> SqlUrl.parse(cluster.getUrl() + "?" + query))
        .hasMessageContaining(query.substring(0, query.indexOf('=')));
  }
}
