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

/** Checks the settings and the labels of the join methods that workers choose. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class JoinTableChoiceTest {
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE facts AS
          SELECT i AS id, nullif(i * 7919 % 1100, 7) AS item_id, i % 1100 * 1000003 AS sparse_id,
                 i % 1100 * 100 AS spaced_id, i % 1100 AS other_id, i % 5000 AS rare_id
          FROM generate_series(0, 39999) i DISTRIBUTED BY (id);
          CREATE TABLE items AS
          SELECT i AS id, i * 1000003 AS sparse_id, i * 100 AS spaced_id, nullif(i % 97, 3) AS cost,
                 CASE WHEN i % 9 > 0 THEN repeat('item ', 9) || i % 400 END AS name,
                 nullif(i, 5)::NUMERIC(30, 2) AS amount
          FROM generate_series(0, 999) i DISTRIBUTED REPLICATED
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
          array_tables         | true  | i.cost       | i.id = f.item_id            | o.id = f.other_id
          array_tables         | false | i.cost       | i.spaced_id = f.spaced_id   | o.spaced_id = f.id
          compact_tables       | true  | i.cost       | i.sparse_id = f.sparse_id   | o.spaced_id = f.spaced_id
          lookup_chains        | true  | i.cost       | i.id = f.item_id            | o.id = f.other_id
          lookup_chains        | false | i.cost       | i.id = f.rare_id            | o.id = f.spaced_id
          payload_dictionaries | true  | i.name       | i.id = f.item_id            | o.id = f.other_id
          payload_dictionaries | true  | i.amount     | i.id = f.item_id            | o.id = f.other_id
          payload_dictionaries | false | i.name       | i.spaced_id = f.item_id     | o.id = f.other_id
          """)
  void settingsSelectTheMethodAndKeepTheResult(
      String choice, boolean isDefault, String key, String firstCondition, String secondCondition)
      throws SQLException {
    String sql =
        """
        SELECT %s, count(*), sum(f.id + o.cost)
        FROM facts f JOIN items i ON %s JOIN items o ON %s GROUP BY 1
        """
            .formatted(key, firstCondition, secondCondition);
    String disabled = "SET trivet.disabled_optimizations = 'eager_aggregation, " + choice + "'";
    String forced = "SET trivet.forced_optimizations = " + choice;

    assertThat(isReported(choice, "", sql)).isEqualTo(isDefault);
    assertThat(isReported(choice, disabled, sql)).isFalse();
    assertThat(isReported(choice, forced, sql)).isTrue();
    List<String> expected = selectSortedRows(disabled, sql);
    assertThat(expected).isNotEmpty();
    for (String settings : List.of("", forced, forced + "; SET trivet.query_memory_bytes = 9000")) {
      assertThat(selectSortedRows(settings, sql)).as(settings).isEqualTo(expected);
    }
  }

  private static boolean isReported(String choice, String settings, String sql)
      throws SQLException {
    return selectSortedRows(settings, "EXPLAIN ANALYZE " + sql).stream()
        .anyMatch(line -> line.contains(choice));
  }

  private static List<String> selectSortedRows(String settings, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "SET trivet.runtime_filters = off; SET trivet.strategy = right_deep;"
              + "SET trivet.disabled_optimizations = eager_aggregation;"
              + settings);
      return client.selectRows(sql).stream().sorted().toList();
    }
  }
}
