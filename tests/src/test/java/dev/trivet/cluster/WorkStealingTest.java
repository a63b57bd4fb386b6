package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales have three loads, deleted rows, and a frequent key whose bucket has many splits. */
@Timeout(120)
class WorkStealingTest {
  private static final int MAX_RUN_COUNT = 30;
  private static final String SALES =
      """
      SELECT i AS sale_id, CASE WHEN i %% 3 > 0 THEN 7 ELSE i %% 5000 END AS basket_id,
             nullif(i * 31 %% 2500, 3) AS product_id, i %% 1000 AS amount FROM generate_series(%d, %d) t(i)
      """;

  private static InProcessCluster cluster;
  private static SqlClient client;
  private static SqlClient reference;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(4).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    reference = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"));
    createTable("sales", SALES.formatted(1, 600_000), "BY (basket_id)");
    createTable(
        "baskets",
        "SELECT i AS basket_id, i % 9 AS channel FROM generate_series(5, 6000) t(i)",
        "BY (basket_id)");
    createTable(
        "products",
        "SELECT i % 2000 AS product_id, i % 13 AS price FROM generate_series(0, 2200) t(i)",
        "RANDOMLY");
    for (SqlClient database : List.of(client, reference)) {
      database.execute("INSERT INTO sales " + SALES.formatted(600_001, 700_000));
      database.execute("INSERT INTO sales " + SALES.formatted(700_001, 700_100));
      database.execute("DELETE FROM sales WHERE sale_id % 17 = 0");
    }
    client.execute("SET trivet.result_cache = off");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
    reference.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(amount), sum(sale_id) FROM sales",
        "SELECT sale_id FROM sales ORDER BY amount DESC, sale_id LIMIT 50",
        "SELECT count(DISTINCT product_id) FROM sales",
        "SELECT channel, count(*), sum(amount) FROM sales LEFT JOIN baskets USING (basket_id) GROUP BY 1",
        "SELECT channel, count(*), count(amount) FROM sales FULL JOIN baskets USING (basket_id) GROUP BY 1",
        "SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM baskets b WHERE b.basket_id = s.basket_id AND channel < 5)",
        "SELECT count(*) FROM baskets b WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE b.basket_id = s.basket_id)",
        "SELECT max(n), count(*) FROM (SELECT basket_id, count(*) AS n FROM sales GROUP BY 1) t"
      })
  void stolenSplitsGiveTheSameRows(String query) throws SQLException {
    client.execute(
        "SET trivet.join_distribution = auto; SET trivet.disabled_optimizations = 'replication, eager_aggregation'");
    assertRowsWithStealing(query, "work_stealing");
    assertRowsWithStealing(query, "work_stealing, checkpoints, range_filters");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"})
  void secondOwnersGiveTheSameRows(String join) throws SQLException {
    client.execute(
        "SET trivet.join_distribution = repartition; SET trivet.disabled_optimizations = 'eager_aggregation, remote_lookups'");
    assertRowsWithStealing(
        "SELECT price, count(*), sum(amount) FROM sales %s products USING (product_id) GROUP BY 1"
            .formatted(join),
        "work_stealing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void aBuildInPlaceReachesItsSecondOwners(String join) throws SQLException {
    client.execute(
        "SET trivet.join_distribution = auto; SET trivet.disabled_optimizations = 'eager_aggregation, remote_lookups, replication'");
    String query =
        "SELECT channel, count(*), sum(amount) FROM sales s %s baskets b ON b.basket_id = s.product_id GROUP BY 1"
            .formatted(join);
    assertRowsWithStealing(query, "work_stealing, partition_reuse");
    assertThat(client.selectRows("EXPLAIN " + query))
        .anyMatch(line -> line.contains("to the table's buckets"));
    assertRowsWithStealing(query, "work_stealing, partition_reuse, checkpoints");
  }

  /** Two tasks that each built a bucket's table would draw different samples for its probe rows. */
  @Test
  void aBucketWithAVolatileBuildIsNotDivided() throws SQLException {
    client.execute(
        "SET trivet.join_distribution = auto; SET trivet.disabled_optimizations = 'replication, eager_aggregation'; SET trivet.forced_optimizations = work_stealing");
    for (int run = 0; run < 5; run++) {
      assertThat(
              client.selectRows(
                  """
              SELECT count(DISTINCT draw) FROM sales JOIN (SELECT basket_id, random() AS draw FROM baskets) b USING (basket_id)
              WHERE basket_id IN (7, 5999)
              """))
          .containsExactly("1");
    }
  }

  /** A victim can finish before its thief's request arrives, so it runs until a profile has one. */
  private static void assertRowsWithStealing(String query, String forcedOptimizations)
      throws SQLException {
    client.execute("SET trivet.forced_optimizations = '%s'".formatted(forcedOptimizations));
    List<String> expected = reference.selectRows(query);
    String profile = "";
    for (int run = 0;
        run < 3 || (run < MAX_RUN_COUNT && !profile.contains("work_stealing"));
        run++) {
      assertThat(client.selectRows(query)).containsExactlyInAnyOrderElementsOf(expected);
      profile = String.join("\n", client.selectRows("EXPLAIN ANALYZE " + query));
    }
    assertThat(profile).contains("work_stealing");
  }

  private static void createTable(String name, String query, String distribution)
      throws SQLException {
    String sql = "CREATE TABLE %s AS %s".formatted(name, query);
    reference.execute(sql);
    client.execute(sql + " DISTRIBUTED " + distribution);
  }
}
