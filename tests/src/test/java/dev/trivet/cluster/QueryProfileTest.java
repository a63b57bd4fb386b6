package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.io.Futures;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.monitoring.QueryRecord;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares the profile by operator with known row counts, and with the workers' own totals. */
@Timeout(120)
class QueryProfileTest {
  private static final int FACT_ROW_COUNT = 120_000;
  private static final String SELF_JOIN =
      "SELECT f.group_id, sum(f.id + g.other_id) FROM facts f LEFT JOIN facts g ON g.id = f.other_id GROUP BY 1";

  /** Has 14.4 billion pairs, so it runs until it is canceled. */
  private static final String CROSS_JOIN =
      "SELECT max(md5((f.id + g.id)::TEXT)) FROM facts f, facts g";

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    client.execute(
        """
        CREATE TABLE facts AS SELECT i AS id, i % 100 AS group_id, i * 11 % 120000 AS other_id
          FROM generate_series(0, 120999) i;
        DELETE FROM facts WHERE id >= 120000
        """);
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    client.execute(
        "RESET ALL; SET trivet.buffer_cache = off; SET trivet.disabled_optimizations = eager_aggregation");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "join_distribution = repartition",
        "strategy = materialize_all",
        "forced_optimizations = checkpoints",
        "query_memory_bytes = 100000"
      })
  void countsEachRowAndByteOnce(String setting) throws SQLException {
    client.execute("SET trivet." + setting);
    JsonNode plan = analyzeQuery(SELF_JOIN);
    assertThat(listValues(plan, "Scan", "row_count")).containsExactly(120_000.0, 120_000.0);
    assertThat(listValues(plan, "Join", "row_count")).containsExactly(120_000.0);
    assertThat(listValues(plan, "Aggregate", "row_count")).containsExactly(100.0);
    assertThat(sumValues(plan, "Aggregate", "estimated_row_count")).isBetween(50.0, 200.0);
    assertThat(sumValues(plan, "Join", "peak_memory_bytes")).isPositive();
    assertThat(sumValues(plan, "Join", "sink_cpu_seconds"))
        .isStrictlyBetween(0.0, sumValues(plan, "Join", "cpu_seconds"));
    assertThat(listValues(plan, "Scan", "read_bytes")).allMatch(bytes -> bytes > 0);
    // A link also counts the header of each message.
    assertThat(sumValues(plan, "", "sent_bytes"))
        .isCloseTo(sumWorkerValues(plan, "network_sent_bytes"), withinPercentage(10));
    assertThat(listValues(plan, "", "busy_seconds"))
        .allMatch(seconds -> seconds <= plan.required("elapsed_seconds").asDouble());
  }

  @Test
  void doesNotCountTheUnmatchedRowsThatAJoinLeavesToTheNext() throws SQLException {
    client.execute(
        """
        CREATE TABLE steps AS SELECT i AS id, i + 10 AS next_id FROM generate_series(0, 89) i;
        SET trivet.runtime_filters = off
        """);
    JsonNode plan =
        analyzeQuery(
            """
            SELECT sum(f.id) FROM facts f JOIN steps a ON a.id = f.group_id
            WHERE EXISTS (SELECT FROM steps b WHERE b.id = a.next_id AND b.next_id > f.group_id)
            """);
    assertThat(listValues(plan, "Join", "row_count")).containsExactly(96_000.0, 108_000.0);
  }

  @Test
  void chargesASpillToItsOperator() throws SQLException {
    client.execute("SET trivet.query_memory_bytes = 100000");
    JsonNode plan = analyzeQuery(SELF_JOIN);
    assertThat(sumValues(plan, "Join", "spilled_bytes")).isGreaterThan(100_000);
    assertThat(sumValues(plan, "Join", "read_bytes")).isPositive();
    assertThat(sumValues(plan, "Scan", "spilled_bytes")).isZero();
    assertThat(sumValues(plan, "Repartition", "spilled_bytes")).isZero();
  }

  @Test
  void aProbeSideIsReadWhileItsBuildSideComputes() {
    String sql =
        "SELECT count(*) FROM facts WHERE group_id < 70 AND other_id::TEXT > (" + CROSS_JOIN + ")";
    CompletableFuture<Void> end =
        CompletableFuture.runAsync(
            () -> client.assertError(sql, "57014"), Thread.ofPlatform()::start);
    InProcessCluster.waitUntil(
        "the query has started", () -> getLastQuery().getStatus(1000).text().equals(sql));
    QueryRecord query = getLastQuery();
    try {
      InProcessCluster.waitUntil(
          "the probe side has read bytes",
          () -> sumValues(explainQuery(query), "Scan facts where", "read_bytes") > 0);
      assertThat(sumValues(explainQuery(query), "Scan facts where", "row_count")).isZero();
    } finally {
      query.cancel();
    }
    end.join();
  }

  @Test
  void noScanReadsPagesThatItsRuntimeFilterWillExclude() throws SQLException {
    client.execute(
        """
        CREATE TABLE visits AS SELECT i AS id, DATE '2020-01-01' + i / 1000 AS day, i::BIGINT * i % 9973 AS amount
          FROM generate_series(0, 1999999) i;
        CREATE TABLE holidays AS SELECT DATE '2020-01-01' + i AS day FROM generate_series(0, 9) i
        """);
    String sql = "SELECT sum(amount) FROM visits WHERE day ";
    assertThat(
            sumValues(
                analyzeQuery(sql + "IN (SELECT day FROM holidays)"), "Scan visits", "read_bytes"))
        .isEqualTo(sumValues(analyzeQuery(sql + "<= '2020-01-10'"), "Scan visits", "read_bytes"))
        .isLessThan(
            sumValues(analyzeQuery(sql + "<> '2020-01-10'"), "Scan visits", "read_bytes") / 2);
  }

  @Test
  void marksTheCostliestOperator() {
    String sql = "SELECT max(md5(repeat(id::TEXT, 300))) FROM facts";
    assertThat(client.selectRows("EXPLAIN ANALYZE " + sql))
        .filteredOn(line -> line.startsWith("*"))
        .singleElement()
        .asString()
        .contains("120k", "Project md5(");
  }

  @Test
  void reportsTheSkewOfAHotKey() {
    JsonNode plan =
        analyzeQuery(
            "SELECT max(n) FROM (SELECT lag(id) OVER (PARTITION BY id / 119000) AS n FROM facts) t");
    assertThat(sumValues(plan, "Window", "row_skew")).isBetween(2.9, 3.0);
    assertThat(sumValues(plan, "Scan", "row_skew")).isLessThan(2.5);
  }

  @Test
  void keepsTheProfileOfAFailedQuery() {
    client.assertError("SELECT sum(1 / (id - 70000)) FROM facts", "22012");
    waitForRows(getLastQuery(), "Scan", 1);
  }

  @Test
  void hidesTheOperatorsOfAnotherUsersQueries() throws SQLException {
    client.execute("CREATE USER analyst PASSWORD 'x'; SELECT max(id + 1) FROM facts");
    String sql = "SELECT count(*) > 0 FROM system.query_operators";
    client.assertRows(sql, "t");
    try (SqlClient analyst =
        new SqlClient(
            DriverManager.getConnection(
                cluster.getJdbcUrl().replaceFirst("\\?.*", ""), "analyst", "x"))) {
      analyst.assertRows(sql, "f");
    }
  }

  @Test
  void profilesARunningQueryAcrossARestartAndAfterItsCancellation() {
    CompletableFuture<Void> end =
        CompletableFuture.runAsync(
            () -> client.assertError(CROSS_JOIN, "57014"), Thread.ofPlatform()::start);
    InProcessCluster.waitUntil(
        "the query has started", () -> getLastQuery().getStatus(1000).text().equals(CROSS_JOIN));
    QueryRecord query = getLastQuery();
    try {
      waitForRows(query, "Join", 1);
      cluster.killNode("worker-1");
      waitForRows(query, "Join", 2);
    } finally {
      query.cancel();
    }
    end.join();
    cluster.startNode("worker-1");
    cluster.waitUntilReady();

    JsonNode plan = explainQuery(query);
    assertThat(plan.required("nodes")).hasSize(2);
    assertThat(plan.required("discarded_cpu_seconds").asDouble()).isPositive();
    QueryProgress progress = query.getProgress();
    Futures.await(progress.getLastUpdate());
    JsonNode lastPlan = explainQuery(query);
    long discardedBytes = lastPlan.required("discarded_disk_bytes").asLong();
    assertThat(discardedBytes).isPositive();
    assertThat((double) progress.getUsage().diskBytes())
        .isEqualTo(discardedBytes + sumWorkerValues(lastPlan, "disk_bytes"));
    assertThat(sumValues(plan, "Broadcast", "row_count")).isEqualTo(2.0 * FACT_ROW_COUNT);
    assertThat(query.getProgress().getDoneFraction().orElseThrow()).isStrictlyBetween(0.0, 0.05);
    client.assertRows(
        "SELECT state, progress < 0.05, left(description, 11) FROM system.queries JOIN system.query_operators USING (query_id) WHERE is_costliest AND query_id = "
            + query.getId(),
        "canceled|t|Project md5");
  }

  /** Bug 2262. The join compares 144 million pairs, and emits none. */
  @Test
  void progressCoversThePairsThatAJoinRejects() {
    String sql =
        "SELECT count(*) FROM facts f JOIN facts g ON f.group_id = g.group_id AND md5(repeat((f.id + g.id)::TEXT, 1000)) = '' AND md5((f.id - g.id)::TEXT) = ''";
    CompletableFuture<Void> end =
        CompletableFuture.runAsync(
            () -> client.assertError(sql, "57014"), Thread.ofPlatform()::start);
    InProcessCluster.waitUntil(
        "the query has started", () -> getLastQuery().getStatus(1000).text().equals(sql));
    QueryRecord query = getLastQuery();
    try {
      InProcessCluster.waitUntil(
          "the probe side is scanned, and the progress is low or unknown",
          () ->
              sumValues(explainQuery(query), "Scan", "row_count") > FACT_ROW_COUNT
                  && query.getProgress().getDoneFraction().orElse(0.0) < 0.05);
    } finally {
      query.cancel();
    }
    end.join();
  }

  private static void waitForRows(QueryRecord query, String operatorPrefix, int attemptCount) {
    InProcessCluster.waitUntil(
        "attempt %d has reported rows of %s".formatted(attemptCount, operatorPrefix),
        () -> {
          JsonNode plan = explainQuery(query);
          return plan.at("/segments/0/attempt_count").asInt(0) >= attemptCount
              && sumValues(plan, operatorPrefix, "row_count") > 0;
        });
  }

  private static QueryRecord getLastQuery() {
    return cluster
        .getCoordinator("coordinator-0")
        .getSessions()
        .getQueryLog()
        .getRecords()
        .getLast();
  }

  private static JsonNode explainQuery(QueryRecord query) {
    QueryProgress.Profile profile = query.getProgress().getProfile().orElse(null);
    return JsonMapper.shared()
        .readTree(profile == null ? "{}" : Explain.toJson(profile.plan(), profile.statistics()));
  }

  private static JsonNode analyzeQuery(String sql) {
    return JsonMapper.shared()
        .readTree(client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst());
  }

  /** Returns {@code key} of each operator whose description starts with {@code operatorPrefix}. */
  private static List<Double> listValues(JsonNode plan, String operatorPrefix, String key) {
    return plan.path("operators")
        .valueStream()
        .filter(operator -> operator.required("description").asString().startsWith(operatorPrefix))
        .map(operator -> operator.required(key).asDouble())
        .toList();
  }

  private static double sumValues(JsonNode plan, String operatorPrefix, String key) {
    return listValues(plan, operatorPrefix, key).stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double sumWorkerValues(JsonNode plan, String key) {
    return plan.required("nodes")
        .valueStream()
        .mapToDouble(node -> node.required(key).asDouble())
        .sum();
  }
}
