package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.User;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.session.Session;
import dev.trivet.session.SessionManager;
import dev.trivet.web.WebServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * TLS, the session limit and draining, on additional listeners. A second {@link SessionManager} or
 * {@link WebServer} replaces the coordinator's request handlers, so the cluster is not shared.
 */
class ListenerTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private static final int SSL_REQUEST_CODE = 80877103;

  private static InProcessCluster cluster;

  private SessionManager sessions;
  private SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSessions() throws SQLException {
    client = new SqlClient(cluster.connect());
    sessions =
        new SessionManager(cluster.getCoordinator("coordinator-0").getSessions().getServices());
  }

  @AfterEach
  void closeSessions() throws SQLException {
    client.close();
    sessions.close();
  }

  @Test
  void requiresTlsIfItHasCertificate(@TempDir Path directory) throws Exception {
    KeyStore store = createKeyStore(directory.resolve("store.p12"));
    X509Certificate certificate = (X509Certificate) store.getCertificate("mykey");
    PrivateKey key = (PrivateKey) store.getKey("mykey", "password".toCharArray());
    SslContext serverContext = SslContextBuilder.forServer(key, certificate).build();
    JdkSslContext clientContext =
        (JdkSslContext) SslContextBuilder.forClient().trustManager(certificate).build();
    try (PgServer server = new PgServer(ANY_PORT, sessions, serverContext);
        WebServer web = new WebServer(ANY_PORT, sessions, serverContext);
        SqlClient encrypted = connectTo(server, "&sslmode=require");
        HttpClient http = HttpClient.newBuilder().sslContext(clientContext.context()).build()) {
      encrypted.assertRows("SELECT 1", "1");
      SqlClient.assertFailure(() -> connectTo(server, "&sslmode=disable"), "28000", "TLS");
      URI health = URI.create("https://127.0.0.1:" + web.getPort() + "/health");
      assertThat(
              http.send(
                      HttpRequest.newBuilder(health).build(), HttpResponse.BodyHandlers.ofString())
                  .body())
          .isEqualTo("alive\n");
    }
  }

  @Test
  void directTlsNeedsTheApplicationProtocol(@TempDir Path directory) throws Exception {
    KeyStore store = createKeyStore(directory.resolve("store.p12"));
    X509Certificate certificate = (X509Certificate) store.getCertificate("mykey");
    PrivateKey key = (PrivateKey) store.getKey("mykey", "password".toCharArray());
    JdkSslContext clientContext =
        (JdkSslContext) SslContextBuilder.forClient().trustManager(certificate).build();
    String options = "&sslmode=require&sslNegotiation=direct";
    try (PgServer server =
            new PgServer(
                ANY_PORT, sessions, SslContextBuilder.forServer(key, certificate).build());
        PgServer plainServer = new PgServer(ANY_PORT, sessions, null);
        SqlClient direct = connectTo(server, options)) {
      direct.assertRows("SELECT count(*) FROM generate_series(1, 3)", "3");
      assertThat(requestTlsInsideTls(server, clientContext, "h2", "postgresql")).isEqualTo('N');
      assertThat(requestTlsInsideTls(server, clientContext)).isEqualTo(-1);
      assertThatThrownBy(() -> requestTlsInsideTls(server, clientContext, "h2"))
          .hasMessageContaining("no_application_protocol");
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), plainServer.getPort())) {
        socket.getOutputStream().write(new byte[] {0x16, 3, 1, 0});
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  /** Returns the first byte of the reply to an SSLRequest after a direct handshake. */
  private static int requestTlsInsideTls(
      PgServer server, JdkSslContext context, String... protocols) throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            context
                .context()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), server.getPort())) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(protocols);
      socket.setSSLParameters(parameters);
      socket.getOutputStream().write(WireClient.encodeFields(8, SSL_REQUEST_CODE));
      return socket.getInputStream().read();
    }
  }

  @Test
  void refusesSessionsBeyondTheLimit() throws SQLException {
    List<Session> opened = new ArrayList<>();
    while (opened.size() < SessionManager.MAX_SESSION_COUNT) {
      opened.add(
          sessions.openSession(
              sessions.findUser(InProcessCluster.USER).orElseThrow(), "trivet", Map.of(), null));
    }
    try (PgServer server = new PgServer(ANY_PORT, sessions, null)) {
      SqlClient.assertFailure(() -> connectTo(server, ""), "53300");
      opened.forEach(Session::close);
      connectTo(server, "").close();
    }
  }

  @Test
  void reservesSessionsForSuperusers() throws SQLException {
    client.execute("CREATE USER many_sessions PASSWORD 'secret' READ ONLY");
    User user = sessions.findUser("many_sessions").orElseThrow();
    while (sessions.getSessionCount()
        < SessionManager.MAX_SESSION_COUNT - SessionManager.RESERVED_SESSION_COUNT) {
      sessions.openSession(user, "trivet", Map.of(), null);
    }
    try (PgServer server = new PgServer(ANY_PORT, sessions, null)) {
      SqlClient.assertFailure(
          () -> connectTo(server, "&user=many_sessions&password=secret"), "53300");
      try (SqlClient superuser = connectTo(server, "")) {
        superuser.execute("DROP USER many_sessions");
      }
    }
  }

  @Test
  void admitsALoginBesideTheMaximumOfSilentConnections() throws IOException, SQLException {
    List<Socket> sockets = new ArrayList<>();
    try (PgServer server = new PgServer(ANY_PORT, sessions, null)) {
      while (sockets.size() < PgServer.MAX_HANDSHAKE_COUNT) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
        sockets.getLast().getOutputStream().write(WireClient.encodeFields(8, SSL_REQUEST_CODE));
        assertThat(sockets.getLast().getInputStream().read()).isEqualTo('N');
      }
      connectTo(server, "").close();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void letsOpenTransactionCommitWhileDraining() throws SQLException {
    try (PgServer server = new PgServer(ANY_PORT, sessions, null);
        SqlClient busy = connectTo(server, "");
        SqlClient idle = connectTo(server, "")) {
      busy.execute("BEGIN; CREATE TABLE drained (id int)");
      CompletableFuture<Void> drain =
          CompletableFuture.runAsync(sessions::drainSessions, Thread::startVirtualThread);
      InProcessCluster.waitUntil("the sessions drain", sessions::isDraining);
      idle.assertError("SELECT 1", "57P01");
      SqlClient.assertFailure(() -> connectTo(server, ""), "57P03");
      busy.execute("INSERT INTO drained VALUES (1); COMMIT");
      Futures.await(drain);
    }
    client.assertRows("SELECT * FROM drained", "1");
  }

  private SqlClient connectTo(PgServer server, String options) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            cluster.getJdbcUrl() + "&PGPORT=" + server.getPort() + options));
  }

  private static KeyStore createKeyStore(Path file) throws Exception {
    String options =
        "-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -storepass password";
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of("-keystore", file.toString()));
    Programs.runProgram(new ProcessBuilder(command));
    return KeyStore.getInstance(file.toFile(), "password".toCharArray());
  }
}
