package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;

/** One coordinator and, by default, one worker of 512 MB with two lanes, as real processes. */
record ProcessFixture(LocalCluster cluster) implements AutoCloseable {
  static ProcessFixture start(Path directory, String workerOptions) throws Exception {
    return start(directory, 1, 512_000_000, workerOptions);
  }

  static ProcessFixture start(
      Path directory, int workerCount, long memoryBytes, String workerOptions) throws Exception {
    Path profile =
        Files.writeString(
            directory.resolve("profile.toml"),
            """
            coordinator_count = 1
            [[workers]]
            count = %d
            disk_count = 1
            memory_bytes = %d
            """
                .formatted(workerCount, memoryBytes));
    return new ProcessFixture(
        ProcessClusters.startCluster(
            directory.resolve("cluster"),
            Map.of(
                "JAVA_TOOL_OPTIONS",
                "-XX:ActiveProcessorCount=2",
                "TRIVET_WORKER_OPTIONS",
                workerOptions),
            List.of("--profile=" + profile)));
  }

  SqlClient openClient() throws SQLException {
    return new SqlClient(SqlUrl.parse(cluster.getUrl()).connect());
  }

  /** Returns the first row of a query in a new session, or its SQLSTATE. */
  String queryOutcome(String sql) {
    try (SqlClient client = openClient();
        Statement statement = client.connection().createStatement()) {
      return SqlClient.readRows(statement.executeQuery(sql)).getFirst();
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  void assertNodesAreRunning() {
    for (ClusterNode node : cluster.getNodes()) {
      assertThat(node.findProcess()).as("the process of " + node.getNodeId()).isPresent();
    }
  }

  @Override
  public void close() {
    cluster.stop();
    cluster.close();
  }
}
