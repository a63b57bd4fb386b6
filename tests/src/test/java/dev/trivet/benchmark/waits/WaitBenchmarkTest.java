package dev.trivet.benchmark.waits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class WaitBenchmarkTest {
  private static final String PLAN =
      """
      {"elapsed_seconds": 11,
       "lane_seconds": {"build": {"disk": 4}, "probe": {"computing": 10, "credits": 6}},
       "segments": [{"fragment_id": 0, "fragment_start_seconds": 1, "fragment_seconds": 10}],
       "awaited_workers": [{"node_id": "b", "row_ratio": 2, "cpu_per_row_ratio": 1,
                            "core_fraction": 0.5, "wait_seconds": {"credits": 6}}],
       "nodes": [{"disk_bytes": 3e9, "network_sent_bytes": 1e9}, {"disk_bytes": 1e9}],
       "tasks": [
         {"fragment_id": 0, "node_id": "a", "elapsed_seconds": 10, "core_count": 1,
          "disk_bytes_per_second": 1e9, "link_bytes_per_second": 1e9,
          "build_finish_seconds": 2, "probe_finish_seconds": 7, "process": {"operator_cpu_seconds": 2},
          "lane_seconds": {"build": {"disk": 2}, "probe": {"computing": 2, "credits": 6}}},
         {"fragment_id": 0, "node_id": "b", "elapsed_seconds": 10, "core_count": 1,
          "disk_bytes_per_second": 1e9, "link_bytes_per_second": 1e9, "machine": {"steal_fraction": 0.3},
          "build_finish_seconds": 1, "probe_finish_seconds": 10, "process": {"operator_cpu_seconds": 8},
          "lane_seconds": {"build": {"disk": 2}, "probe": {"computing": 8}}}]}
      """;

  @Test
  void derivesTheLimitThePhasesAndTheAwaitedWorker() {
    QueryWaits query = QueryWaits.selectMedian("q", List.of(JsonMapper.shared().readTree(PLAN)));
    assertThat(WaitReport.format(List.of(query), List.of()))
        .contains(
            "| q | 11.00 | 5.00 | 2.2 | 2.00 / 0.50 / 5.00 | 11.00 | 1.00 |",
            "| q | 0 | build | 2.00 / 3.00 / 3.00 | a | 20 |  |  |  | 20 |",
            "| q | 0 | probe | 8.00 / 11.00 / 11.00 | b | 80 | 50 |  |  |  |  |  |  | 30 |",
            "| q | b | 30.0 | 100% | credits 100% | 2.00 | 1.00 | 50% | 30% | computing 80%, disk 20% |");
  }

  @Test
  void savesTheProfilesAndContinuesAfterAFailure(@TempDir Path directory)
      throws IOException, SQLException {
    Path outputDirectory = directory.resolve("profiles");
    StringWriter output = new StringWriter();
    try (InProcessCluster cluster =
            InProcessCluster.start(directory.resolve("cluster"), InProcessOptions.ofWorkers(2));
        Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) i");
      List<Query> queries =
          List.of(
              new Query("bad", "SELECT * FROM missing"),
              new Query("local", "SELECT 1"),
              new Query("join", "SELECT count(*) FROM t a JOIN t b ON a.i = b.i + 1"));
      var benchmark =
          new WaitBenchmark(1, 2, outputDirectory, new PrintWriter(Writer.nullWriter()));
      assertThat(benchmark.runQueries(connection, queries, new PrintWriter(output))).isFalse();
    }
    assertThat(output.toString())
        .contains(
            "bad failed: ", "| local | ", "| join | 0 | build | ", "The 2 workers have 2 lanes")
        .doesNotContain("NaN", "Infinity");
    assertThat(outputDirectory.resolve("report.md")).hasContent(output.toString());
    assertThat(outputDirectory.resolve("join-2.json")).content().contains("lane_seconds");
  }
}
