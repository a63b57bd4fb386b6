package dev.trivet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.FreePorts;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.disk.Disk;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.FileSystemId;
import dev.trivet.node.NodeState;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, with {@code /dev/shm} as a second file system. */
@Timeout(240)
@EnabledOnOs(OS.LINUX)
class FormatCommandTest {
  @Test
  void clusterStartsWithoutAReplacedDiskAndUsesItOnceFormatted(@TempDir Path directory)
      throws Exception {
    Path profile =
        Files.writeString(
            directory.resolve("profile.toml"),
            "coordinator_count = 1\n[[workers]]\ncount = 3\nmemory_bytes = 48_000_000\n");
    String location = "--directory=" + directory;
    Disk original = new Disk(Files.createTempDirectory(Path.of("/dev/shm"), "trivet"));
    Path root = Files.createDirectories(directory.resolve("nodes/worker-0")).resolve("disk-0");
    Files.createSymbolicLink(root, original.getRoot());
    runCommand(
        0,
        "cluster",
        "up",
        location,
        "--profile=" + profile,
        "--base-port=" + FreePorts.findBasePort());
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      assertThat(cluster.getNode("worker-0").getDataDirectories()).containsExactly(root);
      String config = "--config=" + directory.resolve("nodes/worker-0/config.toml");
      cluster.stop();
      // In the opposite direction, a disk mounted on the recorded file system needs no format.
      Files.delete(root);
      Disk replacement = new Disk(Files.createDirectory(root));

      runCommand(0, "cluster", "up", location);
      assertThat(cluster.getStatus().countNodes(NodeState.UNREACHABLE)).isOne();
      try (Connection connection = SqlUrl.parse(cluster.getUrl()).connect()) {
        Jdbc.execute(connection, "CREATE TABLE t AS SELECT * FROM generate_series(1, 1000)");
      }
      assertThat(replacement.list("loads")).isEmpty();

      assertThat(runCommand(1, "format", config, directory.toString()))
          .contains("expected one of the data_directories");
      assertThat(runCommand(0, "format", config))
          .contains("Formatted " + root, FileSystemId.readId(root));
      InProcessCluster.waitUntil(
          "worker-0 has caught up", () -> cluster.getStatus().countNodes(NodeState.READY) == 4);
      assertThat(replacement.list("loads")).isNotEmpty();
      assertThat(runCommand(1, "format", config)).contains("are not empty");
      assertThat(runCommand(0, "format", config, "--keep-data")).contains("Formatted " + root);
      assertThat(replacement.list("loads")).isNotEmpty();
    } finally {
      runCommand(0, "cluster", "down", location);
      original.deleteDirectory("");
    }
  }

  private static String runCommand(int expectedStatus, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = TrivetCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }
}
