package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Windows without PARTITION BY, against the same windows with one constant partition. */
class GlobalWindowsTest extends SqlClientTestBase {
  private static final String RANKS =
      "rank() OVER w AS a, count(amount) FILTER (WHERE id % 3 = 0) OVER w AS b, sum(amount) OVER w AS c";

  @Test
  void distributedWindowsGiveTheSameRows() throws SQLException {
    client.execute(
        """
        CREATE TABLE global_window_rows AS
        SELECT i AS id, 0 AS zero, nullif(i % 50021 * 7919 % 50021 - 20000, 5) AS key,
               CASE WHEN i % 50021 * 7919 % 50021 > 900 THEN (i % 97 / 4.0)::decimal(9,2) END AS amount
        FROM generate_series(1, 210000) i""");

    assertSameRows(RANKS, "ORDER BY key NULLS FIRST");
    assertSameRows(
        "row_number() OVER w AS a, sum(id) OVER (w ROWS UNBOUNDED PRECEDING) AS b, count(*) OVER w AS c",
        "ORDER BY key DESC, id");
    assertSameRows("count(*) OVER w AS a, max(key) OVER w AS b, avg(amount) OVER w AS c", "");
  }

  private void assertSameRows(String calls, String order) {
    String prefix =
        "SELECT count(c), sum(id * a), sum(id::decimal * b), sum(id * c) FROM (SELECT id, "
            + calls
            + " FROM global_window_rows WINDOW w AS (";
    String distributed = prefix + order + ")) t";

    assertThat(client.selectRows("EXPLAIN " + distributed))
        .anyMatch(line -> line.contains("Read segment"));
    assertThat(client.selectRows(distributed))
        .isEqualTo(client.selectRows(prefix + "PARTITION BY zero " + order + ")) t"));
  }
}
