package dev.trivet.benchmark.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AllToAllBenchmarkTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.1");

  @Test
  void reportsEachProcessOfEachHost() {
    // The block is larger than the read buffer, and no multiple of it.
    var options = new AllToAllOptions(HOSTS, 2, findFreePorts(4), 300_001, 3, 0, 0.2, 2, 60);
    var second =
        CompletableFuture.supplyAsync(() -> runHost(options, 1), Thread.ofPlatform()::start);
    assertThat(runHost(options, 0)).contains("| 0 | ", "| 1 | ", "Host 0 sent");
    assertThat(second.join()).contains("| 2 | ", "| 3 | ").doesNotContain("Infinity", "NaN");
  }

  @Test
  void namesTheProcessesThatDoNotConnect() {
    var options = new AllToAllOptions(HOSTS, 1, findFreePorts(1), 1, 1, 0, 0, 1, 0.1);
    assertThatThrownBy(() -> new SocketMesh(options, 0).connectAll())
        .hasMessage("no connection within the timeout from the processes [1]");
  }

  private static String runHost(AllToAllOptions options, int hostIndex) {
    StringWriter output = new StringWriter();
    try {
      assertThat(new AllToAllBenchmark(options, hostIndex).runProcesses(new PrintWriter(output)))
          .isTrue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  /** Returns the first of consecutive ports, below those that the kernel assigns to connections. */
  private static int findFreePorts(int count) {
    int freeCount = 0;
    int port = 17_000;
    for (; freeCount < count; port++) {
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        freeCount++;
      } catch (IOException _) {
        freeCount = 0;
      }
    }
    return port - count;
  }
}
