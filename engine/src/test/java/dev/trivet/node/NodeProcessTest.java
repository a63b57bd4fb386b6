package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

  /** Moves a host name between two lookups, and exits with both results as its error. */
  static final class LookupProbe {
    private LookupProbe() {}

    public static void main(String[] arguments) {
      NodeProcess.runNode(
          arguments,
          _ -> {
            String first = publishAndResolve("127.0.0.2");
            // Only the expiry of the cache is awaited, so a longer delay changes nothing.
            Clock.getSystemClock().sleep(Duration.ofSeconds(2));
            String second = publishAndResolve("127.0.0.3");
            throw new TrivetException(SqlState.SYSTEM_ERROR, first + " then " + second);
          });
    }

    private static String publishAndResolve(String address) {
      try {
        Files.writeString(Path.of(System.getProperty(HOSTS_FILE_PROPERTY)), address + " peer\n");
        return InetAddress.getAllByName("peer")[0].getHostAddress();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Bug 3042. A node has a JVM of its own, which does not run the command line's main method. */
  @Test
  void lookupIsCachedForOneSecond(@TempDir Path directory) throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve("node.toml"),
            """
            node_id = "w"
            data_directories = ["data"]
            secret_file = "secret"
            coordinators = [{node_id = "c", port = 7000}]
            """);

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D%s=%s".formatted(HOSTS_FILE_PROPERTY, directory.resolve("hosts")),
                "-cp",
                System.getProperty("java.class.path"),
                LookupProbe.class.getName(),
                configFile.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("127.0.0.2 then 127.0.0.3");
  }
}
