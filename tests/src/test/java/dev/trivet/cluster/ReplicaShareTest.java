package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compares queries whose one-disk worker reads from other replicas with those that read locally.
 */
@Timeout(180)
class ReplicaShareTest {
  private static final String SCAN = "SELECT sum(basket), sum(amount), max(note) FROM lines";

  private static final List<String> QUERIES =
      List.of(
          SCAN,
          "SELECT count(*), sum(extra), min(note) FROM lines WHERE basket BETWEEN 5000 AND 9000",
          """
          SELECT count(*), sum(a.amount - b.amount), max(a.note || b.note)
          FROM lines a JOIN lines b USING (basket) WHERE a.amount < 100
          """,
          "SELECT count(*), sum(a.basket - b.amount) FROM lines a JOIN lines b USING (note)",
          "SELECT count(note) FROM (SELECT note FROM lines LIMIT 50000) first_lines");

  private static final List<String> SETTINGS =
      List.of(
          "SET trivet.buffer_cache = off",
          "SET trivet.buffer_cache = off; SET trivet.query_memory_bytes = 200000",
          "SET trivet.buffer_cache = on");

  @Test
  void answersEqualThoseOfLocalReads(@TempDir Path directory) throws SQLException {
    // The throttles are off, and only give the planner a link that is faster than the disks.
    InProcessOptions options =
        InProcessOptions.ofWorkers(4)
            .withDiskCounts(2, 2, 2, 1)
            .withLaneCount(2)
            .withThrottles(new Throttles(10_000_000, 0, 100_000_000, false));
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        SqlClient shared = connectClient(cluster, "forced_optimizations");
        SqlClient local = connectClient(cluster, "disabled_optimizations")) {
      local.execute(
          "CREATE TABLE lines (unused int, basket int, amount int, note text) DISTRIBUTED BY (basket)");
      local.execute(
          "INSERT INTO lines SELECT i % 3, i / 4, i * 7919 % 1009, md5(i::text) FROM generate_series(1, 150000) i");
      String oneDiskId = cluster.getWorkerIds().getLast();
      assertThat(measureReceivedBytes(shared, oneDiskId))
          .isGreaterThan(measureReceivedBytes(local, oneDiskId) + 50_000);

      local.execute("ALTER TABLE lines DROP COLUMN unused");
      local.execute("ALTER TABLE lines ADD COLUMN extra int");
      local.execute(
          "INSERT INTO lines SELECT basket, amount, upper(note), 1 FROM lines WHERE amount < 90");
      local.execute("DELETE FROM lines WHERE amount % 17 = 0");
      compareAnswers(shared, local);

      cluster.killNode(cluster.getWorkerIds().getFirst());
      compareAnswers(shared, local);
    }
  }

  private static void compareAnswers(SqlClient shared, SqlClient local) throws SQLException {
    for (String setting : SETTINGS) {
      shared.execute("RESET trivet.query_memory_bytes; " + setting);
      for (String sql : QUERIES) {
        assertThat(shared.selectRows(sql))
            .as("%s; %s", setting, sql)
            .isEqualTo(local.selectRows(sql));
      }
    }
  }

  private static SqlClient connectClient(InProcessCluster cluster, String listSetting)
      throws SQLException {
    SqlClient client = new SqlClient(cluster.connect());
    client.execute(
        "SET trivet.result_cache = off; SET trivet.buffer_cache = off; SET trivet.%s = replica_reads"
            .formatted(listSetting));
    return client;
  }

  private static long measureReceivedBytes(SqlClient client, String nodeId) {
    return JsonMapper.shared()
        .readTree(client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + SCAN).getFirst())
        .required("nodes")
        .valueStream()
        .filter(node -> node.required("node_id").asString().equals(nodeId))
        .mapToLong(node -> node.required("network_received_bytes").asLong())
        .sum();
  }
}
