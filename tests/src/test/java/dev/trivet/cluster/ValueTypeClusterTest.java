package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TIME, UUID and distinct-count sketches under storage changes and failures. */
class ValueTypeClusterTest {
  private static final String SUMMARY =
      """
      SELECT count(*), md5(string_agg(concat(a.id, a.store, b.arrival), '' ORDER BY a.id)),
        approx_count_distinct(a.id), approx_count_distinct(b.arrival)
      FROM scans a JOIN scans b USING (id) WHERE b.arrival > '00:30'\
      """;

  @Test
  void valuesSurviveCompactionSplitsAndRestarts(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(3));
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE scans (id uuid, store uuid, arrival time) DISTRIBUTED BY (id) SORTED BY (arrival)");
      client.execute("CREATE TABLE expected (LIKE scans) DISTRIBUTED RANDOMLY");
      client.execute(createInsert("expected", 0, 3000) + " WHERE n % 5 <> 1");
      List<String> expected = client.selectRows(SUMMARY.replace("scans", "expected"));
      for (int first = 0; first < 3000; first += 300) {
        client.execute(createInsert("scans", first, 300));
      }
      client.execute("DELETE FROM scans WHERE store = md5('1')::uuid");
      InProcessCluster.waitUntil(
          "the loads are compacted",
          () -> client.selectRows("SELECT 1 FROM system.tables WHERE load_count > 5").isEmpty());
      assertThat(client.selectRows(SUMMARY)).isEqualTo(expected);

      client.execute("CALL trivet.split_buckets()");
      cluster.waitUntilReady();
      cluster.killNode("worker-1");
      assertThat(client.selectRows(SUMMARY)).isEqualTo(expected);
      cluster.startNode("worker-1");
      cluster.waitUntilReady();
      assertThat(client.selectRows(SUMMARY)).isEqualTo(expected);
    }
  }

  private static String createInsert(String table, int first, int rowCount) {
    return """
    INSERT INTO %s SELECT md5(n::text)::uuid, md5(nullif(n %% 5, 0)::text)::uuid,
      TIME '00:00' + n * INTERVAL '17.25 seconds' FROM generate_series(%d, %d) n\
    """
        .formatted(table, first, first + rowCount - 1);
  }
}
