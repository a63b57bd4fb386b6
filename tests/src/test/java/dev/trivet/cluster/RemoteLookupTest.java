package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.OperatorMetric;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares remote lookups with joins that repartition both inputs. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class RemoteLookupTest {
  private static final String REPARTITION = "SET trivet.join_distribution = repartition;";
  private static final String REMOTE =
      "SET trivet.forced_optimizations = remote_lookups;"
          + "SET trivet.disabled_optimizations = 'replanning, replication, eager_aggregation';"
          + "SET trivet.link_rate_factor = 0.001;";
  private static final String REMOTE_IN_RANGES =
      REMOTE + "SET trivet.forced_optimizations = 'remote_lookups, checkpoints';";

  /** No lookup is planned for a table that is expected to spill. */
  private static final String UNPLANNED_SPILL =
      "SET trivet.query_memory_bytes = 30000;"
          + "SET trivet.row_count_factors = 'items = 0.01, random_items = 0.01';";

  private static final String TWO_LOOKUPS =
      """
      SELECT count(*), sum(f.wide % 1000 * i.cost + p.price), max(i.color) FROM facts f
      JOIN items i ON i.id = f.item_id JOIN prices p ON (p.store, p.week) = (f.store, f.week)
      """;

  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(4).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE facts AS
          SELECT i / 5 AS basket, nullif(i * 7919 % 21000, 7) AS item_id, i * 31 % 101 AS store, i / 600 AS week,
                 CASE WHEN i % 100 = 0 THEN i % 20000 WHEN i % 100 > 5 THEN 42 END AS hot_id,
                 i::BIGINT * 6364136223846 AS wide, CASE WHEN i % 9 > 0 THEN repeat(md5(i::TEXT), 2) END AS note
          FROM generate_series(0, 119999) i DISTRIBUTED BY (basket);
          CREATE TABLE items AS
          SELECT i AS id, nullif(i % 97, 3) AS cost, 'color ' || i % 7 AS color, i::BIGINT * -99194853094755 AS wide,
                 i / 8.0::FLOAT8 AS weight, CASE WHEN i = 77 THEN 78 ELSE i END AS duplicated_id
          FROM generate_series(0, 19999) i DISTRIBUTED BY (id);
          CREATE TABLE prices AS
          SELECT i % 100 AS store, i / 100 AS week, i % 51 AS price
          FROM generate_series(0, 18999) i DISTRIBUTED BY (week, store);
          CREATE TABLE random_items AS SELECT * FROM items DISTRIBUTED RANDOMLY;
          CREATE TABLE random_prices AS SELECT * FROM prices DISTRIBUTED RANDOMLY
          """);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TWO_LOOKUPS,
        // Pending strings, a payload of several words, and a residual on both sides.
        """
        SELECT f.note, f.wide, i.wide, i.weight, i.color FROM facts f
        JOIN items i ON i.id = f.item_id AND i.cost = f.store
        """,
        """
        SELECT i.color, count(*), count(i.cost), max(f.note) FROM facts f
        LEFT JOIN items i ON i.id = f.hot_id GROUP BY 1
        """,
        // Few keys have a match, so the replies are sparse.
        """
        SELECT count(*), count(i.id), sum(i.wide % 1000 * f.store), max(i.color) FROM facts f
        LEFT JOIN items i ON i.id = f.item_id AND i.cost < 9
        """,
        // The first requests are sent early for the top-N threshold, and the build key is an
        // output.
        """
        SELECT f.store * i.cost, i.id, f.wide FROM facts f JOIN items i ON i.id = f.item_id
        ORDER BY 1 DESC, 3 LIMIT 20
        """,
        "SELECT count(*), max(note) FROM facts WHERE item_id IN (SELECT id / 2 FROM items)",
        """
        SELECT count(*), max(note) FROM facts f
        WHERE NOT EXISTS (SELECT FROM items WHERE duplicated_id = f.item_id)
        """,
        """
        SELECT count(*), max(note) FROM facts f
        WHERE store < 9 OR EXISTS (SELECT FROM items WHERE id = f.item_id AND cost > 20)
        """,
        // The groups are right only if each joined row is on its basket's task.
        """
        SELECT count(*), sum(total * total) FROM (SELECT sum(i.cost) AS total FROM facts f
        JOIN items i ON i.id = f.item_id GROUP BY f.basket) totals
        """,
        """
        SELECT count(*), sum(total * total) FROM (SELECT sum(i.cost) AS total FROM facts f
        JOIN items i ON i.duplicated_id = f.item_id GROUP BY f.basket) totals
        """,
        """
        SELECT count(color), count(wide) FROM
        (SELECT i.color, f.wide FROM facts f JOIN items i ON i.id = f.item_id LIMIT 100) first_rows
        """
      })
  void returnsTheRowsOfARepartitionedJoin(String sql) throws SQLException {
    assertRowsOfARepartitionedJoin(sql, "Remote lookup by");
    assertRowsOfARepartitionedJoin(useRandomTables(sql), " in stripes");
  }

  /** Small batches let a threshold form while rows are pending. */
  @Test
  void prunesPendingRowsByTheTopThreshold() throws SQLException {
    Random random = new Random(Long.getLong("trivet.fuzz.seed", 1));
    List<String> keys =
        List.of(
            "f.store * i.cost + p.price",
            "f.item_id - p.price",
            "i.id + i.cost",
            "f.basket",
            "f.store");
    List<String> settings = List.of(REMOTE, REMOTE, REMOTE_IN_RANGES, REMOTE + UNPLANNED_SPILL);
    for (int trial = 0; trial < 12; trial++) {
      String sql =
          """
          SELECT %s, f.wide, f.note, i.color, p.price FROM facts f %s JOIN items i ON i.id = f.item_id
            JOIN prices p ON (p.store, p.week) = (f.store, f.week) ORDER BY 1 %s NULLS %s, 2 LIMIT %d
          """
              .formatted(
                  keys.get(trial % keys.size()),
                  random.nextInt(3) == 0 ? "LEFT" : "",
                  random.nextBoolean() ? "ASC" : "DESC",
                  random.nextInt(3) == 0 ? "FIRST" : "LAST",
                  1 + random.nextInt(60));
      try (SqlClient remote = new SqlClient(cluster.connect());
          SqlClient reference = new SqlClient(cluster.connect())) {
        remote.execute(settings.get(trial % settings.size()) + "SET trivet.batch_row_count = 256");
        reference.execute(REPARTITION + "SET trivet.disabled_optimizations = top_thresholds");
        assertThat(remote.selectRows(random.nextBoolean() ? sql : useRandomTables(sql)))
            .as(sql)
            .isEqualTo(reference.selectRows(sql));
      }
    }
  }

  /** Keys that are NULL or outside the stripes must still meet in the build side's operators. */
  @Test
  void stripesAllExchangesOfABuildSide() throws SQLException {
    assertRowsOfARepartitionedJoin(
        """
        SELECT count(*), sum(store) FROM facts f WHERE store < 9 OR EXISTS (
          SELECT FROM (SELECT id FROM random_items WHERE EXISTS (
            SELECT FROM facts g WHERE g.item_id = id AND g.store < cost - 70)) cheap
          WHERE id = f.item_id)
        """,
        " in stripes");
  }

  /** Each worker's 16 MB of pending rows exceed its 12 MB of exchange buffers. */
  @Test
  void sendsRequestsWhenThePendingRowsExhaustTheirMemory() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE documents AS SELECT i * 7919 % 21000 AS item_id, repeat(md5(i::TEXT), 64) AS body
          FROM generate_series(0, 31999) i DISTRIBUTED RANDOMLY
          """);
    }
    String sql =
        "SELECT count(*), sum(ascii(substr(body, cost + 1, 1))) FROM documents JOIN items ON id = item_id";
    String settings = REMOTE + "SET trivet.query_memory_bytes = 2000000";

    assertThat(selectSortedRows(settings, "EXPLAIN " + sql))
        .anyMatch(line -> line.contains("Remote lookup by item_id"));
    assertThat(selectSortedRows(settings, sql)).isEqualTo(selectSortedRows(REPARTITION, sql));
    assertThat(measureSentBytes(settings, sql)).isLessThan(1_000_000);
  }

  private static String useRandomTables(String sql) {
    return sql.replaceAll(" (items|prices)\\b", " random_$1");
  }

  private static void assertRowsOfARepartitionedJoin(String sql, String planText)
      throws SQLException {
    List<String> expected = selectSortedRows(REPARTITION, sql);
    assertThat(selectSortedRows(REMOTE, "EXPLAIN " + sql))
        .anyMatch(line -> line.contains(planText));
    for (String settings :
        List.of(
            REMOTE,
            REMOTE + "SET trivet.batch_row_count = 50",
            REMOTE + "SET trivet.query_memory_bytes = 30000",
            REMOTE + UNPLANNED_SPILL,
            REMOTE_IN_RANGES + UNPLANNED_SPILL,
            REMOTE_IN_RANGES,
            REMOTE_IN_RANGES + "SET trivet.query_memory_bytes = 30000")) {
      assertThat(selectSortedRows(settings, sql)).as(settings).isEqualTo(expected);
    }
  }

  @Test
  void sendsLessThanHalfTheBytesOfRepartitioningTheProbeRows() throws SQLException {
    String disabled = "SET trivet.disabled_optimizations = 'replication, remote_lookups'";
    assertThat(measureSentBytes(REMOTE, TWO_LOOKUPS))
        .isLessThan(measureSentBytes(disabled, TWO_LOOKUPS) / 2);
  }

  @Test
  void hotKeyCostsLessThanOneBitForEachRow() throws SQLException {
    String sql = "SELECT sum(f.store * i.cost) FROM facts f JOIN items i ON i.id = f.hot_id";
    assertThat(measureSentBytes(REMOTE, sql)).isLessThan(120_000 / Byte.SIZE);
  }

  /** The other ranges have requests in flight when the first one is reported. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheLossOfAnOwner(boolean isStriped) throws SQLException {
    String sql = isStriped ? useRandomTables(TWO_LOOKUPS) : TWO_LOOKUPS;
    List<String> expected = selectSortedRows(REPARTITION, sql);
    String victimId = cluster.getWorkerIds().getLast();
    CompletableFuture<Void> firstReport = new CompletableFuture<>();
    CompletableFuture<Void> killed = firstReport.thenRunAsync(() -> cluster.killNode(victimId));
    cluster
        .getNode("coordinator-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof ReportRange) {
                firstReport.complete(null);
              }
            });
    FragmentReplies.withholdResultUntilKilled(cluster, victimId);
    assertThat(selectSortedRows(REMOTE_IN_RANGES + "SET trivet.batch_row_count = 2", sql))
        .isEqualTo(expected);
    int attemptCount = CheckpointRecoveryTest.getLastRun(cluster).attemptCount();
    assertThat(firstReport).isDone();
    killed.join();
    cluster.startNode(victimId);
    cluster.waitUntilReady();
    assertThat(attemptCount).isGreaterThan(1);
  }

  private static long measureSentBytes(String settings, String sql) throws SQLException {
    assertThat(selectSortedRows(settings, sql)).hasSize(1);
    return CheckpointRecoveryTest.getLastRun(cluster).operators().stream()
        .mapToLong(operator -> operator.getSum(OperatorMetric.SENT_BYTES))
        .sum();
  }

  private static List<String> selectSortedRows(String settings, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(settings);
      return client.selectRows(sql).stream().sorted().toList();
    }
  }
}
