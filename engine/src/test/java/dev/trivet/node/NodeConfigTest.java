package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.disk.Disk;
import dev.trivet.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @TempDir Path directory;

  @Test
  void minimalWorkerListensOnLoopbackWithoutThrottlesOrFaults() throws IOException {
    NodeConfig config = readConfig("w", "");
    assertThat(config.address()).isEqualTo(new NodeAddress("w", "127.0.0.1", 0));
    assertThat(config.listenHost()).isEqualTo("127.0.0.1");
    assertThat(config.dataDirectories()).containsExactly(directory.resolve("data"));
    assertThat(config.throttles()).isEqualTo(NodeConfig.Throttles.NONE);
    assertThat(config.faultInjection()).isFalse();
    assertThat(config.coordinatorOptions()).isNull();
  }

  @Test
  void listedNodeIsCoordinator() throws IOException {
    NodeConfig config = readConfig("c", "worker_count = 3\nadmin_password_file = 'password'");
    assertThat(config.address().port()).isEqualTo(7000);
    assertThat(config.coordinatorOptions().workerCount()).isEqualTo(3);
    assertThatThrownBy(() -> Worker.start(config, null)).hasMessageContaining("id of a worker");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          w   | port = 70000                | port = 70000; expected an integer from 0 to 65535
          w   | memory_bytes = '1 GB'       | memory_bytes = "1 GB"; expected an integer of at least
          w   | fault_injection = 1         | fault_injection = 1; expected true or false
          w   | lanes = 2                   | lanes = 2; expected one of the keys
          w   | throttles = {seek = 1}      | throttles.seek = 1; expected one of the keys
          w   | listen_host = '0.0.0.0'     | advertised_host is missing; expected an address
          w   | timing = {failure_timeout_millis = 5} | expected at least 3 heartbeat intervals
          w   | listen_host = '192.0.2.1'   | tls.certificate_file is missing; expected a PEM file
          w   | port = = 1                  | line 2: invalid TOML
          c   | admin_password_file = 'p'   | worker_count is missing; expected an integer
          w   | rack = 'row 1'              | rack = "row 1"; expected at most 63 letters
          a/b | port = 1                    | node_id = "a/b"; expected at most 63 letters
          """)
  void errorNamesKeyValueAndExpectation(String nodeId, String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(nodeId, line))
        .hasMessageContainingAll("node.toml", expectedMessage);
  }

  @Test
  void dataDirectoryServesOneNodeAndOneProcess() throws IOException {
    Files.writeString(directory.resolve("secret"), "secret\n");
    NodeConfig config = readConfig("w", "");
    try (Node _ = Node.assemble(config, Function.identity())) {
      assertThatThrownBy(() -> Node.assemble(config, Function.identity()))
          .hasMessageContaining("is in use");
    }
    assertThatThrownBy(() -> Node.assemble(readConfig("other", ""), Function.identity()))
        .hasMessageContaining("node_id = \"w\"; expected a data directory of node other");
  }

  /** Bug 4400. A request's handler may outlive its node, whose successor then has the directory. */
  @Test
  void closedNodeDoesNotChangeItsDataDirectory() throws IOException {
    Files.writeString(directory.resolve("secret"), "secret\n");
    Disk disk;
    try (Node node = Node.assemble(readConfig("w", ""), Function.identity())) {
      disk = node.getDisks().getFirst();
      disk.create("kept").close();
    }
    assertThatThrownBy(() -> disk.create("loads/late").close()).hasMessageContaining("closed");
    assertThatThrownBy(() -> disk.delete("kept")).hasMessageContaining("closed");
    assertThat(directory.resolve("data/loads")).doesNotExist();
    assertThat(directory.resolve("data/kept")).exists();
  }

  private NodeConfig readConfig(String nodeId, String lines) throws IOException {
    String text =
        """
        node_id = "%s"
        %s
        data_directories = ["data"]
        secret_file = "secret"
        coordinators = [{node_id = "c", port = 7000}]
        """
            .formatted(nodeId, lines);
    return NodeConfig.read(Files.writeString(directory.resolve("node.toml"), text));
  }
}
