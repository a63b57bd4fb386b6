package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares deferred joins, range filters and payload filters with plans that lack them. */
class JoinReductionTest {
  private static InProcessCluster cluster;
  private static SqlClient client;

  private final Random random = new Random(Long.getLong("trivet.fuzz.seed", 1));

  @BeforeAll
  static void createTables(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    client.execute(
        """
        CREATE TABLE lines (id int, item_id int, shop_id int, amount numeric(7,2), refund int)
          DISTRIBUTED BY (id);
        CREATE TABLE items (item_id bigint, cost int, name text) DISTRIBUTED RANDOMLY;
        CREATE TABLE shops (shop_id int, top_item_id int) DISTRIBUTED REPLICATED;
        INSERT INTO lines SELECT i, nullif(i * 13 % 1100, 7), i % 23, i * 37 % 1009 / 4.0,
          nullif(i * 11 % 301, 5) FROM generate_series(1, 6000) i;
        INSERT INTO items SELECT i % 1000, i * 7 % 31, md5(i::text) FROM generate_series(0, 1200) i;
        INSERT INTO shops SELECT i, nullif(i * 41, 82) FROM generate_series(1, 24) i;
        DELETE FROM lines WHERE id % 17 = 0
        """);
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    client.execute("RESET ALL; SET trivet.batch_row_count = 64");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void deferredJoinsReturnTheStartOfTheFullSort() throws SQLException {
    for (int trial = 0; trial < 40; trial++) {
      forceOptimization("deferred_joins");
      String sql =
          """
          SELECT %s, id, name, top_item_id FROM lines %s JOIN items USING (item_id)
          JOIN shops USING (shop_id) WHERE %s ORDER BY 1 %s NULLS %s, 3, 2
          """
              .formatted(
                  chooseText("amount", "refund", "refund - cost", "top_item_id", "item_id"),
                  chooseText("", "LEFT"),
                  chooseText(
                      "true",
                      "amount < top_item_id",
                      "id IN (SELECT item_id * 3 FROM items)",
                      "NOT EXISTS (SELECT FROM items i WHERE i.item_id = id)"),
                  chooseText("ASC", "DESC"),
                  chooseText("FIRST", "LAST"));
      int offset = random.nextInt(3);
      int limit = 1 + random.nextInt(1 << random.nextInt(6));
      String limited = sql + " LIMIT " + limit + " OFFSET " + offset;
      assertThat(client.selectRows(limited))
          .as(limited)
          .isEqualTo(client.selectRows(sql).subList(offset, offset + limit));
    }
  }

  @Test
  void queryRestartsOnlyIfTooFewCandidatesHaveAMatch() throws SQLException {
    client.execute("SET trivet.forced_optimizations = 'deferred_joins'");
    String sql = "SELECT l.item_id FROM lines l JOIN items USING (item_id) ORDER BY 1 %s LIMIT 2";
    assertThat(explainAnalyze(sql.formatted("ASC"))).contains("candidate_rank");
    assertThat(client.selectRows(sql.formatted("ASC"))).containsExactly("0", "0");
    assertThat(explainAnalyze(sql.formatted("DESC"))).doesNotContain("candidate_rank");
    assertThat(client.selectRows(sql.formatted("DESC"))).containsExactly("999", "999");
  }

  @Test
  void rangeFilterKeepsEveryMatch() throws SQLException {
    client.execute("SET trivet.join_distribution = 'repartition'");
    for (int trial = 0; trial < 12; trial++) {
      forceOptimization("range_filters");
      String sql =
          """
          SELECT count(*), sum(id), count(k) FROM lines
          %s JOIN (SELECT nullif(id / %s, 4) + %s AS k FROM lines) b ON k = item_id
          """
              .formatted(
                  chooseText("", "RIGHT"), chooseText("2", "9"), chooseText("-300", "500", "9000"));
      assertSameRowsWithoutFilters(sql);
    }
    String sql = "SELECT count(*), sum(id) FROM lines JOIN items USING (item_id)";
    assertThat(explainAnalyze(sql)).contains("(range)");
    assertSameRowsWithoutFilters(sql);
  }

  @Test
  void probeRangeSkipsBuildRowsAndKeepsEveryMatch() throws SQLException {
    client.execute(
        """
        CREATE TABLE orders AS SELECT i AS id, i % 7 AS kind FROM generate_series(0, 299999) i DISTRIBUTED BY (id);
        CREATE TABLE events (id int, day date) DISTRIBUTED BY (id);
        CREATE TABLE days AS SELECT DATE '2026-01-01' + i AS day, i / 10 AS period
          FROM generate_series(0, 29) i DISTRIBUTED REPLICATED
        """);
    for (int start = 0; start < 300_000; start += 100_000) {
      client.execute(
          """
          INSERT INTO events SELECT nullif(i, 100007), DATE '2026-01-01' + i / 10000
          FROM generate_series(%d, %<d + 99999, 7) i
          """
              .formatted(start));
    }
    client.execute("DELETE FROM events WHERE id % 11 = 0");
    client.execute("ALTER TABLE events ADD COLUMN note int");
    client.execute("INSERT INTO events VALUES (5, '2026-01-15', 1), (NULL, '2026-01-15', 2)");
    String sql =
        "SELECT count(*), sum(kind * id), count(note) FROM events JOIN days USING (day) %s JOIN orders USING (id) WHERE %s";
    for (int trial = 0; trial < 12; trial++) {
      forceOptimization("range_filters");
      client.execute("SET trivet.row_count_factors = 'orders=0.01'");
      assertSameRowsWithoutFilters(
          sql.formatted(
              chooseText("", "", "LEFT", "RIGHT"),
              chooseText(
                  "period = 1", "day > '2026-01-24' AND kind < 3", "period = 9", "note IS NULL")));
    }
    client.execute(
        "SET trivet.forced_optimizations = range_filters; SET trivet.disabled_optimizations = 'replanning, replication'");
    assertThat(explainAnalyze(sql.formatted("", "period = 2")))
        .containsPattern("Scan orders filtered by #\\d+ \\(range\\)");
  }

  @Test
  void payloadFilterKeepsEveryMatch() throws SQLException {
    for (String joinType : List.of("INNER", "LEFT")) {
      String sql =
          """
          SELECT count(*), count(name), sum(cost) FROM lines %s JOIN shops USING (shop_id)
          LEFT JOIN items i ON i.item_id = top_item_id AND cost < refund
          """
              .formatted(joinType);
      assertThat(explainAnalyze(sql)).contains("items filtered by");
      assertSameRowsWithoutFilters(sql);
    }
  }

  @Test
  void earlyProjectionsKeepResultsAndRaiseNoNewError() throws SQLException {
    for (String joinType : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
      // Only shop 24, which has no lines, makes the divisor 0.
      String sql =
          """
          SELECT sum(CASE WHEN name LIKE 'a%%' THEN amount END), sum(refund * coalesce(cost / 4, 5)),
            count(*) FILTER (WHERE name IS NULL), count(*) FILTER (WHERE 1000 / (top_item_id - 984) < -2)
          FROM lines JOIN shops USING (shop_id) %s JOIN items
            ON items.item_id = lines.item_id AND (cost > 9 OR refund > 200)
          """
              .formatted(joinType);
      client.execute("RESET ALL; SET trivet.disabled_optimizations = early_projections");
      List<String> expected = client.selectRows(sql);
      client.execute("RESET ALL");
      assertThat(client.selectRows(sql)).as(sql).isEqualTo(expected);
      for (String other : List.of("checkpoints", "replanning", "remote_lookups")) {
        client.execute("SET trivet.forced_optimizations = 'early_projections, " + other + "'");
        client.execute("SET trivet.strategy = " + chooseText("balanced", "materialize_all"));
        assertThat(client.selectRows(sql)).as(sql).isEqualTo(expected);
      }
    }
  }

  /** Also draws an optimization that ends fragments early, or none. */
  private void forceOptimization(String name) throws SQLException {
    client.execute(
        "SET trivet.forced_optimizations = '%s%s'"
            .formatted(name, chooseText("", ", checkpoints", ", replanning", ", remote_lookups")));
  }

  private static void assertSameRowsWithoutFilters(String sql) throws SQLException {
    client.execute("SET trivet.runtime_filters = off");
    List<String> expected = client.selectRows(sql);
    client.execute("SET trivet.runtime_filters = on");
    assertThat(client.selectRows(sql)).as(sql).isEqualTo(expected);
  }

  private static String explainAnalyze(String sql) {
    return String.join("\n", client.selectRows("EXPLAIN ANALYZE " + sql));
  }

  private String chooseText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
