package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two loopback addresses stand in for two machines. */
@Timeout(300)
class MultiHostClusterTest {
  private static final List<String> HOSTS = List.of("127.0.0.2", "127.0.0.3");
  private static final Profile PROFILE =
      new Profile(
          1,
          1,
          List.of(
              new Profile.WorkerGroup(2, 2, Throttles.NONE, 512_000_000),
              new Profile.WorkerGroup(2, 1, Throttles.NONE, 512_000_000)));

  @TempDir private Path directory;

  @Test
  void eachKindOfWorkerIsSpreadOverTheHostsAndSharesTheirCores() {
    LocalCluster.initialize(
        directory, PROFILE, new Hosts(HOSTS, HOSTS.subList(0, 1), 6, false, false), 7000);
    ClusterDirectory files = ClusterDirectory.open(directory);
    ClusterLayout layout = new ClusterLayout(files, files.readSettings());
    assertThat(layout.createNodes().subList(1, 5))
        .map(
            node ->
                node.address().host()
                    + " "
                    + node.hardware().diskCount()
                    + " "
                    + layout.getLaneCount(node))
        .containsExactly("127.0.0.2 2 3", "127.0.0.3 2 3", "127.0.0.2 1 3", "127.0.0.3 1 3");
    assertThatThrownBy(() -> LocalCluster.start(directory, null, null, "127.0.0.4"))
        .hasMessageContaining("--host must be one of " + HOSTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesObeyFaultsOnlyOnRequest(boolean faultInjection) throws IOException {
    LocalCluster.initialize(
        directory, PROFILE, new Hosts(HOSTS, HOSTS.subList(0, 1), 1, false, faultInjection), 7000);
    assertThat(formatFirstConfig()).contains("fault_injection = " + faultInjection);

    Path settings = directory.resolve("cluster.json");
    Files.writeString(
        settings, Files.readString(settings).replaceAll(",\\s*\"fault_injection\" : \\w+", ""));
    assertThat(formatFirstConfig()).contains("fault_injection = false");
  }

  private String formatFirstConfig() {
    ClusterDirectory files = ClusterDirectory.open(directory);
    ClusterLayout layout = new ClusterLayout(files, files.readSettings());
    return layout.formatConfig(layout.createNodes().getFirst(), List.of());
  }

  @Test
  void moreHostsThanNodesAreRefused() {
    assertThatThrownBy(
            () ->
                LocalCluster.initialize(
                    directory, PROFILE, new Hosts(HOSTS, HOSTS, 1, false, false), 7000))
        .hasMessageContaining("1 coordinators, so it needs 1 to 1 hosts for them, not 2");
  }

  @Test
  @Tag("external")
  @EnabledOnOs(OS.LINUX)
  void hostsStartOneAfterAnotherAndServeSqlOverTls() throws IOException, SQLException {
    Path first = directory.resolve("first");
    Path second = Files.createDirectory(directory.resolve("second"));
    LocalCluster.initialize(
        first,
        PROFILE,
        new Hosts(HOSTS, HOSTS.subList(1, 2), 2, true, false),
        FreePorts.findBasePort());
    try (Stream<Path> files = Files.list(first)) {
      for (Path file : files.toList()) {
        Files.copy(file, second.resolve(file.getFileName()));
      }
    }
    try (LocalCluster workers = LocalCluster.start(first, null, null, HOSTS.getFirst());
        AutoStop _ = workers::stop;
        LocalCluster rest = LocalCluster.start(second, null, null, HOSTS.getLast());
        AutoStop _ = rest::stop) {
      workers.awaitReady();
      assertThat(workers.getUrl()).endsWith("?sslmode=require");
      try (Connection connection = SqlUrl.parse(workers.getUrl()).connect()) {
        Jdbc.execute(
            connection, "CREATE TABLE items AS SELECT i FROM generate_series(1, 1000) AS i");
        assertThatThrownBy(() -> workers.getNode("worker-1").kill())
            .hasMessageContaining("belongs to host 127.0.0.3");
        // Every bucket has a copy on each host.
        workers.stop();
        assertThat(Jdbc.queryStrings(connection, "SELECT count(*) FROM items"))
            .containsExactly("1000");
      }
    }
  }

  private interface AutoStop extends AutoCloseable {
    @Override
    void close();
  }
}
