package dev.trivet.io.network;

import static dev.trivet.io.network.TransportTest.assertFailsWith;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.TransportTest.Echo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TlsTest {
  private static final String ROWS = "confidential rows ".repeat(10_000);

  @TempDir private static Path directory;
  private static Path certificateFile;
  private static Tls tls;

  @AutoClose private final TestNetwork network = new TestNetwork();

  @BeforeAll
  static void createCertificate() throws Exception {
    Path storeFile = directory.resolve("store.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    ProcessBuilder command = new ProcessBuilder(keytool, "-keystore", storeFile.toString());
    command
        .command()
        .addAll(
            List.of(
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                "node",
                "-dname",
                "CN=node",
                "-storepass",
                "password"));
    assertThat(command.start().waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    certificateFile = writePem("CERTIFICATE", store.getCertificate("node").getEncoded());
    tls =
        Tls.load(
            certificateFile, writePem("PRIVATE KEY", store.getKey("node", password).getEncoded()));
  }

  @Test
  void payloadsAreReadableOnTheWireOnlyWithoutTls() throws IOException {
    assertThat(recordEcho(addNode("a", null), addNode("b", null))).contains("confidential rows");
    assertThat(recordEcho(addNode("c", tls), addNode("d", tls))).doesNotContain("confidential");
  }

  @Test
  void aClientWithoutACertificateUsesTheAcceptorsTls() throws IOException {
    assertThat(recordEcho(addNode("loader", null), addNode("worker", tls)))
        .hasSizeGreaterThan(ROWS.length())
        .doesNotContain("confidential");
  }

  @Test
  void aNodeWithTlsRefusesAPeerWithoutIt() {
    addNode("plain", null);
    Transport node = addNode("node", tls);
    assertFailsWith(
            SqlState.CONNECTION_FAILURE, () -> Futures.await(node.call("plain", new Echo())))
        .withMessageContaining("TLS");
  }

  @Test
  void anUnreadableKeyNamesItsFile() {
    Path absent = directory.resolve("absent.pem");
    assertFailsWith(SqlState.CONFIG_FILE_ERROR, () -> Tls.load(absent, absent))
        .withMessageContaining("absent.pem");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA"})
  void refusesAnotherCertificatesKey(String algorithm) throws Exception {
    Path keyFile =
        writePem(
            "PRIVATE KEY",
            KeyPairGenerator.getInstance(algorithm).generateKeyPair().getPrivate().getEncoded());
    assertFailsWith(SqlState.CONFIG_FILE_ERROR, () -> Tls.load(certificateFile, keyFile))
        .withMessageContaining("the key is not the certificate's");
  }

  private Transport addNode(String nodeId, Tls nodeTls) {
    TransportConfig config =
        TransportConfig.forLoopback(nodeId, TestNetwork.SECRET).withTls(nodeTls);
    Transport node = network.addNode(config, new Link(new ManualClock(), TokenBucket.UNLIMITED));
    node.registerWithPayload(Echo.class, call -> Reply.ofPayload(call.payload()));
    return node;
  }

  /** Echoes {@link #ROWS} through a relay, and returns the bytes that the caller sent. */
  private static String recordEcho(Transport caller, Transport callee) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    ByteArrayOutputStream recording = new ByteArrayOutputStream();
    try (ServerSocket relay = new ServerSocket(0, 1, loopback)) {
      caller.setAddress(callee.getNodeId(), new InetSocketAddress(loopback, relay.getLocalPort()));
      var reply =
          caller.call(callee.getNodeId(), new Echo(), ROWS.getBytes(ISO_8859_1), new IoAccount());
      try (Socket front = relay.accept();
          Socket back = new Socket(loopback, callee.getAddress().getPort())) {
        Thread.startVirtualThread(() -> relayBytes(front, back, recording));
        Thread.startVirtualThread(() -> relayBytes(back, front, OutputStream.nullOutputStream()));
        assertThat(Futures.await(reply).payload()).asString(ISO_8859_1).isEqualTo(ROWS);
      }
    }
    return recording.toString(ISO_8859_1);
  }

  private static void relayBytes(Socket source, Socket target, OutputStream recording) {
    byte[] buffer = new byte[8192];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        recording.write(buffer, 0, length);
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // The test has closed the sockets.
    }
  }

  private static Path writePem(String label, byte[] contents) throws IOException {
    String encoded = Base64.getMimeEncoder().encodeToString(contents);
    return Files.writeString(
        directory.resolve(label + ".pem"),
        "-----BEGIN " + label + "-----\n" + encoded + "\n-----END " + label + "-----\n");
  }
}
