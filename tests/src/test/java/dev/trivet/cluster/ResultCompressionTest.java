package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ResultCompressionTest {
  @Test
  void compressedResultHasTheSameRowsInHalfTheBytes(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE t AS SELECT i, nullif('a description of item ' || i, 'a description of item 9') AS note, i % 7 AS kind
          FROM generate_series(1, 40000) i
          """);
      // The coordinator copies, decodes and merges the blocks.
      for (String clause : List.of("", "WHERE kind = 1", "ORDER BY i")) {
        String sql = "SELECT * FROM t " + clause;
        long startBytes = getReceivedBytes(cluster);
        client.execute("SET trivet.exchange_compression = off");
        List<String> expected = client.selectRows(sql).stream().sorted().toList();
        long middleBytes = getReceivedBytes(cluster);
        client.execute("SET trivet.exchange_compression = on");
        assertThat(client.selectRows(sql).stream().sorted().toList()).isEqualTo(expected);
        assertThat(getReceivedBytes(cluster) - middleBytes)
            .isBetween(1L, (middleBytes - startBytes) / 2);
      }
    }
  }

  private static long getReceivedBytes(InProcessCluster cluster) {
    return cluster
        .getNode("coordinator-0")
        .getTransport()
        .getLink()
        .getReceiveBucket()
        .getUsage()
        .bytes();
  }
}
