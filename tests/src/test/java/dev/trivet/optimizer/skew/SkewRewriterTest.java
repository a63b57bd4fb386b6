package dev.trivet.optimizer.skew;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rewrites apply by themselves to large partitions. Their results are in the SQL files too. */
class SkewRewriterTest extends SqlClientTestBase {
  private static final String RANKS =
      "rank() OVER w AS a, count(amount) FILTER (WHERE id % 3 = 0) OVER w AS b, sum(amount) OVER w AS c";
  private static final String TOTALS =
      "count(*) OVER w AS a, max(key) OVER w AS b, avg(amount) OVER w AS c";

  @Test
  void splitsLargePartitionsAndGivesTheSameRows() throws SQLException {
    client.execute(
        """
        CREATE TABLE skewed_rows AS
        SELECT i AS id, CASE WHEN i % 20 = 0 THEN i END AS hot, nullif(i % 50021 * 7919 % 50021 - 20000, 5) AS key,
               CASE WHEN i % 50021 * 7919 % 50021 > 900 THEN (i % 97 / 4.0)::decimal(9,2) END AS amount
        FROM generate_series(1, 220000) i""");
    assertSameRows(createQuery(RANKS, "ORDER BY key NULLS FIRST"), "sort_range");
    assertSameRows(
        createQuery(
            "row_number() OVER w AS a, sum(id) OVER (w ROWS UNBOUNDED PRECEDING) AS b, count(*) OVER w AS c",
            "ORDER BY key DESC, id"),
        "sort_range");
    assertSameRows(createQuery(TOTALS, ""), "Partial aggregate");
    assertSameRows(createQuery(TOTALS, "PARTITION BY hot"), "hot_hot");
    assertSameRows(
        createQuery(
            "lag(id) OVER w AS a, ntile(10) OVER w AS b, sum(amount) OVER (w ROWS 9 PRECEDING) AS c",
            "PARTITION BY hot ORDER BY key, id"),
        "hot_hot, sort_range");
    assertSameRows(
        "SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY key) FROM skewed_rows",
        "Partial aggregate");
    assertThat(client.selectRows("EXPLAIN " + createQuery(RANKS, "PARTITION BY key ORDER BY id")))
        .noneMatch(line -> line.contains("sort_range"));
    assertThat(
            client.selectRows(
                "EXPLAIN SELECT DISTINCT ON (hot) id FROM skewed_rows ORDER BY hot, key"))
        .anyMatch(line -> line.contains("Partial rank filter"));
  }

  private static String createQuery(String calls, String window) {
    return "SELECT count(c), sum(id::decimal * a), sum(id::decimal * b), sum(id * c) FROM (SELECT id, %s FROM skewed_rows WINDOW w AS (%s)) t"
        .formatted(calls, window);
  }

  private void assertSameRows(String sql, String expectedPlanText) throws SQLException {
    client.execute("SET trivet.disabled_optimizations = 'partition_splitting'");
    List<String> expected = client.selectRows(sql);
    client.execute("RESET trivet.disabled_optimizations");
    assertThat(client.selectRows("EXPLAIN " + sql))
        .anyMatch(line -> line.contains(expectedPlanText));
    assertThat(client.selectRows(sql)).isEqualTo(expected);
  }
}
