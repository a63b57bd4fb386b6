package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.SelfSignedCertificate;
import dev.trivet.io.network.Tls;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies libpq's TLS settings to the shared cluster, which has no certificate. */
class LoadTlsTest extends LoadTestBase {
  private static final int SSL_REQUEST_BYTES = 8;

  private Path file;

  @BeforeEach
  void createTableAndFile() throws IOException, SQLException {
    client.execute("CREATE TABLE IF NOT EXISTS encrypted (id int)");
    file = writeFile("rows.csv", "id\n1\n");
  }

  @Test
  void honorsOrRefusesUrlParameters() {
    Map.of(
            "sslmode=require", "SSL",
            "channel_binding=require", "Channel Binding",
            "gssencmode=require", "GSS",
            "sslcrl=revoked.pem", "sslcrl (PGSSLCRL) is not supported",
            "ssl_mode=require", "ssl_mode is not supported")
        .forEach(
            (query, expected) ->
                assertThat(runLoad(cluster.getUrl() + "?" + query, 1, "encrypted", file))
                    .containsIgnoringCase(expected));
    runLoad(
        cluster.getUrl() + "?sslmode=prefer&channel_binding=prefer&socketTimeout=60",
        0,
        "encrypted",
        file);
  }

  @Test
  void honorsEnvironmentVariables() throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                TrivetCommand.class.getName(),
                "load",
                "--url",
                cluster.getUrl(),
                "encrypted",
                file.toString())
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("PGSSLMODE", "verify-full");
    Process process = builder.start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("does not support SSL");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void sendsNoRowToAPlaintextWorkerBehindAnEncryptedCoordinator() throws IOException {
    Path certificate = directory.resolve("node.crt");
    Path key = directory.resolve("node.key");
    SelfSignedCertificate.create(List.of("127.0.0.1"), certificate, key);
    SSLSocketFactory factory =
        ((JdkSslContext) Tls.load(certificate, key).getServerContext())
            .context()
            .getSocketFactory();
    int sqlPort = Integer.parseInt(cluster.getUrl().replaceAll(".*:(\\d+)/.*", "$1"));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var _ = threads.submit(() -> terminateTls(proxy, factory, sqlPort, threads));
      String url =
          cluster.getUrl().replaceAll("@.*", "@127.0.0.1:" + proxy.getLocalPort() + "/trivet");
      runLoad(url + "?sslmode=prefer&channel_binding=disable", 0, "encrypted", file);
      assertThat(
              runLoad(
                  url + "?sslmode=verify-full&sslrootcert=" + certificate, 1, "encrypted", file))
          .contains("requires TLS");
      Path otherCertificate = directory.resolve("other.crt");
      SelfSignedCertificate.create(
          List.of("127.0.0.1"), otherCertificate, directory.resolve("other.key"));
      assertThat(
              runLoad(
                  url + "?channel_binding=disable&sslrootcert=" + otherCertificate,
                  1,
                  "encrypted",
                  file))
          .contains("SSL error", "without TLS");
    }
  }

  private static Void terminateTls(
      ServerSocket proxy, SSLSocketFactory factory, int sqlPort, ExecutorService threads)
      throws IOException {
    while (true) {
      Socket plain = proxy.accept();
      plain.getInputStream().skipNBytes(SSL_REQUEST_BYTES);
      plain.getOutputStream().write('S');
      Socket encrypted = factory.createSocket(plain, null, true);
      Socket coordinator = new Socket(InetAddress.getLoopbackAddress(), sqlPort);
      var _ = threads.submit(() -> forwardBytes(encrypted, coordinator));
      var _ = threads.submit(() -> forwardBytes(coordinator, encrypted));
    }
  }

  private static long forwardBytes(Socket source, Socket destination) throws IOException {
    try (destination) {
      return source.getInputStream().transferTo(destination.getOutputStream());
    }
  }
}
