package dev.trivet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.ResourceAudit;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.FreePorts;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.LocalResizer;
import dev.trivet.cluster.ResizeClient;
import dev.trivet.io.Clock;
import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drives one cluster of real processes through the command line. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterCommandTest {
  private static final int ROW_COUNT = 200_000;

  private static final String PROFILE =
      """
      coordinator_count = 1
      rack_count = 3
      [[workers]]
      count = 3
      disk_bytes_per_second = 1_600_000
      seek_bytes = 1_600
      link_bytes_per_second = 2_000_000
      memory_bytes = 48_000_000
      """;

  private record Outcome(int status, String output) {}

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static String upOutput;

  @BeforeAll
  static void startAndLoadCluster() throws IOException, SQLException {
    Path profile = Files.writeString(directory.resolve("profile.toml"), PROFILE);
    upOutput =
        runSuccessfully(
            "up",
            "--profile",
            profile.toString(),
            "--base-port",
            Integer.toString(FreePorts.findBasePort()));
    cluster = LocalCluster.open(directory);
    runSuccessfully("throttle", "off");
    try (Connection connection = connect()) {
      Jdbc.execute(
          connection,
          "CREATE TABLE items AS SELECT i AS id, (random() * 1e9)::bigint AS code FROM generate_series(1, %d) AS i"
              .formatted(ROW_COUNT));
    }
    runSuccessfully("throttle", "on");
  }

  @AfterAll
  static void stopClusterWithAFrozenNode() {
    cluster.getNode("worker-0").freeze();
    runSuccessfully("down");
    assertThat(cluster.getNodes()).allMatch(node -> node.findProcess().isEmpty());
    assertThat(readStatus().findValuesAsString("state")).containsOnly("down");
    cluster.close();
  }

  @Test
  void statusDescribesEveryNodeAndSecretsArePrivate() throws IOException {
    JsonNode status = readStatus();
    assertThat(status.required("url").asString())
        .matches("postgresql://trivet:\\w+@127.0.0.1:\\d+/trivet");
    JsonNode coordinator = status.required("nodes").get(0);
    assertThat(coordinator.required("is_leader").asBoolean()).isTrue();
    JsonNode worker = status.required("nodes").get(1);
    assertThat(worker.propertyNames())
        .containsExactly("node_id", "role", "rack", "pid", "state", "data_directories");
    assertThat(status.findValuesAsString("rack"))
        .containsExactly("rack-0", "rack-0", "rack-1", "rack-2");
    assertThat(status.required("warnings").valueStream().map(JsonNode::asString))
        .singleElement()
        .asString()
        .contains("coordinators are not spread over three racks");
    assertThat(
            ProcessHandle.of(worker.required("pid").asLong())
                .orElseThrow()
                .info()
                .command()
                .orElseThrow())
        .endsWith("java");
    for (String name : List.of("cluster-secret", "admin-password")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void dataAndCatalogFilesArePrivate() throws IOException {
    for (JsonNode node : readStatus().required("nodes")) {
      Path disk = Path.of(node.required("data_directories").get(0).asString());
      for (Path path : List.of(disk.getParent(), disk, disk.resolve("node.toml"))) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .endsWith("------");
      }
    }
  }

  @Test
  void aPartitionedWorkerIsUnreachableUntilHealed() throws SQLException {
    runSuccessfully("partition", "worker-1");
    while (!readStatus().findValuesAsString("state").get(2).equals("unreachable")) {
      Clock.getSystemClock().sleep(Duration.ofMillis(200));
    }
    assertThat(countRows()).isEqualTo(ROW_COUNT);
    runSuccessfully("heal");
    cluster.awaitReady();
  }

  /** The worker stays frozen, with its sockets open, until both statements have returned. */
  @Test
  void timeoutAndCancelEndAQueryThatWaitsForAFrozenWorker() throws SQLException {
    String sql = "SELECT sum(code) FROM items";
    try (SqlClient client = new SqlClient(connect());
        Statement statement = client.connection().createStatement()) {
      cluster.getNode("worker-1").freeze();
      client.assertError("SET statement_timeout = 100; " + sql, "57014", "statement timeout");
      statement.setQueryTimeout(1);
      SqlClient.assertFailure(() -> statement.execute(sql), "57014", "user request");
    } finally {
      cluster.getNode("worker-1").resume();
    }
    cluster.awaitReady();
  }

  @Test
  @Tag("external")
  @Order(Integer.MAX_VALUE) // It changes the profile that the other tests expect.
  void aNewWorkerTakesDataAndRetiresAgain() throws SQLException {
    cluster.getNode("worker-2").kill();
    // Its retirement saves the wait for a substitute. It remains a stopped node of the profile.
    new ResizeClient(cluster.getUrl()).retireWorkers(List.of("worker-2"));
    runSuccessfully("add-workers", "1");
    assertThat(readStatus().findValuesAsString("node_id")).contains("worker-3");
    assertThat(countRows()).isEqualTo(ROW_COUNT);
    runSuccessfully("retire-worker", "worker-3");
    runSuccessfully("up");
    assertThat(readStatus().findValuesAsString("node_id")).doesNotContain("worker-3");
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void upReopensTheDataAfterEveryProcessWasKilled() throws SQLException {
    cluster.getNodes().forEach(ClusterNode::kill);
    runSuccessfully("start-node", "worker-2");
    runSuccessfully("up");
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void explainAnalyzeAgreesWithTheOperatingSystemAndTheRates() throws SQLException {
    try (Connection connection = connect()) {
      ResourceAudit.QueryBytes bytes =
          new ResourceAudit(cluster)
              .measureQuery(
                  connection,
                  "SELECT sum(a.id + b.id) FROM items a JOIN items b ON a.code = b.code");
      assertThat(bytes.reportedBytes()).isGreaterThan(20 * bytes.controlBytes());
      assertThat(bytes).matches(ResourceAudit.QueryBytes::isConsistent);
    }
  }

  @Test
  void misuseGetsAMessageAndANonZeroStatus() throws IOException {
    Path larger =
        Files.writeString(
            directory.resolve("larger.toml"), PROFILE.replace("count = 3", "count = 4"));
    assertFails(1, "1 coordinators and 3 workers", "up", "--profile", larger.toString());
    assertFails(1, "no node \"worker-9\"", "start-node", "worker-9");
    assertFails(1, "running already", "start-node", "worker-0");
    assertFails(2, "a rate needs --node", "throttle", "--disk-bytes-per-second", "5");
  }

  @Test
  void onlyTheJsonStatusHasThePassword() {
    assertThat(upOutput + runSuccessfully("status"))
        .contains("postgresql://trivet@")
        .doesNotContain(SqlUrl.parse(cluster.getUrl()).getPassword());
  }

  @Test
  void upReturnsAfterThePasswordHasChanged() throws SQLException {
    try (SqlClient client = new SqlClient(connect())) {
      client.execute("ALTER USER trivet PASSWORD 'rotated'");
      try {
        runSuccessfully("up");
      } finally {
        client.execute(
            "ALTER USER trivet PASSWORD '%s'"
                .formatted(SqlUrl.parse(cluster.getUrl()).getPassword()));
      }
    }
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void upOfACopyRefusesTheNodesOfTheOriginal(@TempDir Path copy) throws IOException {
    for (String name : List.of("cluster.json", "cluster-secret", "admin-password")) {
      Files.copy(directory.resolve(name), copy.resolve(name));
    }
    assertThatThrownBy(() -> LocalCluster.start(copy, null, null))
        .hasMessageContaining("of another copy of this cluster");
    assertThatThrownBy(() -> LocalResizer.retireWorker(copy, "worker-99", _ -> {}))
        .hasMessageContaining("of another copy of this cluster");
  }

  private static void assertFails(int status, String message, String command, String... arguments) {
    Outcome outcome = runCommand(command, arguments);
    assertThat(outcome.output).contains(message);
    assertThat(outcome.status).isEqualTo(status);
  }

  private static long countRows() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(DISTINCT id) FROM items")) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private static Connection connect() throws SQLException {
    return SqlUrl.parse(cluster.getUrl()).connect();
  }

  private static JsonNode readStatus() {
    return JsonMapper.shared().readTree(runSuccessfully("status", "--json"));
  }

  @Test
  void upPrintsTheAddressOfTheWebPage() {
    int webPort = cluster.getNode("coordinator-0").sqlPort() + 20;
    assertThat(upOutput).contains("http://127.0.0.1:" + webPort + "/");
  }

  private static String runSuccessfully(String command, String... arguments) {
    Outcome outcome = runCommand(command, arguments);
    assertThat(outcome.status).as(outcome.output).isZero();
    return outcome.output;
  }

  private static Outcome runCommand(String command, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] line =
        Stream.concat(
                Stream.of("cluster", command, "--directory", directory.toString()),
                Stream.of(arguments))
            .toArray(String[]::new);
    int status = TrivetCommand.createCommandLine().setOut(writer).setErr(writer).execute(line);
    return new Outcome(status, output.toString());
  }
}
