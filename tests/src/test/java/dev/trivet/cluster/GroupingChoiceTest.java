package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the settings and the labels of the aggregation and window methods that workers choose. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class GroupingChoiceTest {
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE facts AS
            SELECT i AS id, nullif(i * 7919 % 30011, 7) * 1000 AS k, nullif(i % 97, 3) AS amount,
              CASE WHEN i % 9 > 0 THEN 'tag ' || i % 40 END AS tag
            FROM generate_series(0, 99999) i DISTRIBUTED BY (id)
          """);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          radix_partitions | sum(amount), min(tag) FROM facts GROUP BY k
          radix_partitions | sum(amount) OVER w, lag(tag) OVER w FROM facts WINDOW w AS (PARTITION BY k ORDER BY tag, id)
          hash_windows     | max(amount) OVER (PARTITION BY k) * id, tag FROM facts
          """)
  void settingsSelectTheMethodAndKeepTheResult(String choice, String subquery) throws SQLException {
    String sql =
        "SELECT tag, count(*), sum(k::bigint %% 997 * v) FROM (SELECT k, %s) t(k, v, tag) GROUP BY tag"
            .formatted(subquery);
    String disabled = "SET trivet.disabled_optimizations = " + choice;
    String forced = "SET trivet.forced_optimizations = radix_partitions;";

    assertThat(selectRows("RESET ALL", "EXPLAIN ANALYZE " + sql))
        .anyMatch(line -> line.contains(choice));
    assertThat(selectRows(disabled, "EXPLAIN ANALYZE " + sql))
        .noneMatch(line -> line.contains(choice));
    List<String> expected = selectRows(disabled, sql);
    assertThat(expected).hasSizeGreaterThan(30);
    for (int memoryBytes : new int[] {0, 300_000, 2_000_000, 4_000_000}) {
      assertThat(selectRows(forced + "SET trivet.query_memory_bytes = " + memoryBytes, sql))
          .as("query_memory_bytes = %d", memoryBytes)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static List<String> selectRows(String settings, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(settings);
      return client.selectRows(sql);
    }
  }
}
