package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries in slices with the same queries in one piece, for several stored orders. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class SliceTest {
  private static final String FORCED = "slices, fetch_joins, dense_groups, moving_owners";
  private static final String COMMON_DISABLED =
      "eager_aggregation, semi_join_reduction, replanning";

  /** Each is an addition to the settings that force slices. */
  private static final List<String> SHAPES =
      List.of(
          "SET trivet.runtime_filters = off",
          "SET trivet.runtime_filters = off; SET trivet.disabled_optimizations = 'whole_fetches, partition_reuse'",
          "SET trivet.join_distribution = repartition",
          "SET trivet.forced_optimizations = 'slices, remote_lookups'; SET trivet.disabled_optimizations = 'fetch_joins, dense_groups, replication'",
          "SET trivet.query_memory_bytes = 300000; SET trivet.runtime_filters = off");

  private static final String LOTS_AND_PRICES =
      """
      SELECT count(*), sum(f.amount * l.cost + p.price), sum(b.channel) FROM FACTS f
      JOIN baskets b ON b.basket_id = f.basket_id JOIN lots l ON l.lot_id = f.lot_id
      JOIN calendar c ON c.day = f.day JOIN prices p ON (p.store_id, p.week) = (f.store_id, c.week)
      """;

  private static final String WEEKLY =
      """
      WITH weekly AS (
        SELECT store_id, week, sum(amount) AS amount, count(lot_id) AS lot_count, max(lot_id) AS last_lot
        FROM FACTS JOIN calendar USING (day) GROUP BY 1, 2)
      SELECT count(*), count(w.amount), sum(w.amount * p.price), sum(lot_count), sum(last_lot), sum(100000 / w.amount)
      FROM prices p LEFT JOIN weekly w USING (store_id, week)
      """;

  private static final List<String> QUERIES =
      List.of(
          LOTS_AND_PRICES,
          WEEKLY,
          "SELECT count(*), count(l.lot_id), sum(cost * amount) FROM FACTS f LEFT JOIN lots l USING (lot_id)",
          "SELECT count(*), count(amount), sum(cost * amount) FROM FACTS f RIGHT JOIN lots l USING (lot_id)",
          "SELECT count(*), count(amount), count(channel) FROM FACTS f FULL JOIN baskets b USING (basket_id)",
          "SELECT count(*), sum(amount) FROM FACTS WHERE lot_id IN (SELECT lot_id FROM lots WHERE cost > 9)",
          "SELECT count(*), sum(amount) FROM FACTS f WHERE NOT EXISTS (SELECT FROM lots l WHERE l.lot_id = f.lot_id)",
          "SELECT count(*), sum(amount) FROM FACTS WHERE lot_id NOT IN (SELECT lot_id FROM lots)",
          "SELECT count(*) FROM FACTS WHERE lot_id NOT IN (SELECT nullable_id FROM lots)",
          "SELECT count(*), sum(cost) FROM FACTS f JOIN lots l ON l.nullable_id IS NOT DISTINCT FROM f.lot_id",
          "SELECT count(*), sum(cost * amount) FROM FACTS f JOIN lots l ON l.duplicated_id = f.lot_id",
          "SELECT count(*), sum(cost) FROM FACTS f JOIN lots l ON l.lot_id = f.lot_id AND l.cost > f.amount",
          "SELECT count(*), max(l.code), sum(amount) FROM FACTS f JOIN lots l USING (lot_id)",
          "SELECT basket_id, amount * cost AS score FROM FACTS JOIN lots USING (lot_id) ORDER BY 2 DESC NULLS LAST, 1 LIMIT 50",
          "SELECT count(*) FROM (SELECT cost FROM FACTS JOIN lots USING (lot_id) LIMIT 1000) t",
          "SELECT count(*), sum(n * n) FROM (SELECT count(*) AS n FROM FACTS JOIN calendar USING (day) GROUP BY store_id, week) t");

  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE calendar AS SELECT DATE '2024-01-01' + i AS day, i / 7 AS week
            FROM generate_series(0, 279) i DISTRIBUTED REPLICATED;
          CREATE TABLE lots AS
            SELECT i AS lot_id, nullif(i % 97, 3) AS cost, nullif(i, 5) AS nullable_id, repeat(md5(i::TEXT), 2) AS code,
                   CASE WHEN i = 30077 THEN 30078 ELSE i END AS duplicated_id
            FROM generate_series(0, 60999) i WHERE i % 50 <> 1 DISTRIBUTED BY (lot_id);
          CREATE TABLE prices AS SELECT i % 2000 AS store_id, i / 2000 AS week, i % 51 AS price
            FROM generate_series(0, 81999) i WHERE i % 19 > 0 DISTRIBUTED BY (store_id, week);
          CREATE TABLE baskets AS SELECT i AS basket_id, i % 4 AS channel
            FROM generate_series(10, 140999) i DISTRIBUTED BY (basket_id);
          CREATE TABLE ordered AS
            SELECT i / 4 AS basket_id, DATE '2024-01-01' + i / 2000 AS day, i / 4 * 31 % 2003 AS store_id,
                   CASE WHEN i % 33 > 0 THEN i / 14000 * 1500 + i * 7 % 1499 END AS lot_id, 1 + i % 89 AS amount
            FROM generate_series(0, 559999) i DISTRIBUTED BY (basket_id);
          CREATE TABLE shuffled AS
            SELECT basket_id * 7919 % 140000 AS basket_id, day, store_id, lot_id * 7919 % 60000 AS lot_id, amount
            FROM ordered WHERE amount % 3 = 0 DISTRIBUTED BY (basket_id);
          CREATE TABLE late AS SELECT * FROM ordered DISTRIBUTED BY (basket_id);
          INSERT INTO late SELECT * FROM ordered WHERE basket_id % 1000 = 1;
          INSERT INTO late SELECT basket_id, day, store_id, 59000 - lot_id, amount FROM ordered WHERE basket_id % 1000 = 2;
          INSERT INTO late SELECT 139000 - basket_id, day, store_id, lot_id, amount FROM ordered WHERE basket_id % 1000 = 3;
          INSERT INTO late SELECT NULL, day, store_id, lot_id, amount FROM ordered WHERE basket_id % 1000 = 4;
          INSERT INTO late SELECT basket_id, NULL, NULL, lot_id, amount FROM ordered WHERE basket_id % 1000 = 5;
          DELETE FROM late WHERE amount = 17;
          DELETE FROM lots WHERE cost = 11
          """);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ordered", "late", "shuffled"})
  void slicesReturnTheRowsOfOnePiece(String table) throws SQLException {
    for (String query : QUERIES) {
      String sql = query.replace("FACTS", table);
      List<String> expected = selectRows("SET trivet.disabled_optimizations = slices", sql);
      for (String shape : SHAPES) {
        assertThat(selectRows(shape, sql)).as("%s; %s", shape, sql).isEqualTo(expected);
      }
    }
  }

  @Test
  void orderedRowsFetchTheirBuildRowsWithoutAResidualSlice() throws SQLException {
    assertThat(explain(LOTS_AND_PRICES, "ordered"))
        .contains("slices", "fetch_joins")
        .doesNotContain("residual_slices");
  }

  @Test
  void outliersTakeTheResidualSlice() throws SQLException {
    assertThat(explain(LOTS_AND_PRICES, "late")).contains("residual_slices", "fetch_joins");
  }

  @Test
  void aggregateRunsInSlicesOfItsKey() throws SQLException {
    assertThat(explain(WEEKLY, "ordered")).contains("slices", "dense_groups");
  }

  @Test
  void tableWithoutASortColumnKeepsTheOrderOfItsSource() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE stock (store_id INTEGER, week INTEGER) DISTRIBUTED BY (store_id, week)");
      client.execute(
          "INSERT INTO stock SELECT i % 20000, i / 20000 FROM generate_series(0, 1999999) i");
      List<String> lines =
          client.selectRows("EXPLAIN ANALYZE SELECT sum(store_id) FROM stock WHERE week = 50");
      assertThat(String.join("\n", lines)).containsPattern("\\[1?\\d\\d(\\.\\d)?k rows read");
    }
  }

  @Test
  void unforcedSlicesLeaveSmallTablesAlone() throws SQLException {
    List<String> lines =
        selectRows(
            "RESET trivet.forced_optimizations",
            "EXPLAIN ANALYZE " + LOTS_AND_PRICES.replace("FACTS", "ordered"));
    assertThat(String.join("\n", lines)).doesNotContain("slices");
  }

  @Test
  void errorInOneSliceFailsTheStatement() {
    SqlClient.assertFailure(
        () ->
            selectRows(
                SHAPES.getFirst(),
                "SELECT count(*) FROM ordered f JOIN lots l ON l.lot_id = f.lot_id AND 1000 / (f.basket_id + l.cost - 70000) > 0"),
        "22012");
  }

  private static String explain(String query, String table) throws SQLException {
    return String.join(
        "\n",
        selectRows(
            "SET trivet.runtime_filters = off; SET trivet.join_distribution = repartition; SET trivet.disabled_optimizations = whole_fetches",
            "EXPLAIN ANALYZE " + query.replace("FACTS", table)));
  }

  private static List<String> selectRows(String settings, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect());
        Statement statement = client.connection().createStatement()) {
      client.execute(
          "SET trivet.result_cache = off; SET statement_timeout = '60s'; SET trivet.forced_optimizations = '%s'; SET trivet.disabled_optimizations = '%s'; %s"
              .formatted(FORCED, COMMON_DISABLED, settings));
      return SqlClient.readRows(statement.executeQuery(sql));
    }
  }
}
