package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.trivet.io.Futures;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.monitoring.QueryRecord;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

/**
 * Stalls one resource of one worker, and keeps it stalled until the running query's profile has
 * most of that worker's time in the expected state. That happens at any speed, or never.
 */
@Timeout(120)
class WaitProfileTest {
  private static final String VICTIM = "worker-1";
  private static final List<String> OTHERS = List.of("worker-0", "worker-2");
  private static final String SELF_JOIN =
      "SELECT count(*), max(f.label), max(g.label) FROM facts f LEFT JOIN facts g ON g.id = f.other_id";

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    client.execute(
        """
        CREATE TABLE facts (id BIGINT, other_id BIGINT, label TEXT) DISTRIBUTED BY (id);
        INSERT INTO facts SELECT i, i * 11 % 60000, repeat(md5(i::TEXT), 8) FROM generate_series(0, 59999) i
        """);
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    client.execute(
        """
        RESET ALL; SET trivet.buffer_cache = off; SET trivet.join_distribution = repartition;
        SET trivet.disabled_optimizations = eager_aggregation
        """);
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "join_distribution = auto",
        "strategy = materialize_all",
        "forced_optimizations = checkpoints",
        "query_memory_bytes = 100000"
      })
  void accountsForEveryLane(String setting) throws SQLException {
    client.execute("SET trivet." + setting);
    JsonNode plan = analyzeQuery(SELF_JOIN);
    for (JsonNode task : plan.required("tasks")) {
      double fragmentSeconds =
          plan.required("segments")
              .valueStream()
              .filter(segment -> segment.get("fragment_id").equals(task.get("fragment_id")))
              .findFirst()
              .orElseThrow()
              .required("fragment_seconds")
              .asDouble();
      assertThat(sumLaneSeconds(task)).isCloseTo(2 * fragmentSeconds, within(1e-6));
    }
    assertThat(plan.at("/lane_seconds/build/computing").asDouble()).isPositive();
    assertThat(plan.at("/lane_seconds/probe/computing").asDouble()).isPositive();
    assertThat(plan.at("/tasks/0/process/carrier_cpu_seconds").asDouble()).isPositive();
  }

  @Test
  void namesAStalledDiskAndTheWorkerThatOthersWaitedFor() {
    JsonNode plan = analyzeDuringStall(WaitProfileTest::stallReads, "/build/disk");
    assertThat(plan.at("/awaited_workers/0/node_id").asString()).isEqualTo(VICTIM);
  }

  @Test
  void namesAStalledLink() {
    JsonNode plan = analyzeDuringStall(WaitProfileTest::stallReceiving, "/build/link");
    JsonNode awaited = plan.at("/awaited_workers/0");
    assertThat(awaited.required("node_id").asString()).isEqualTo(VICTIM);
    assertThat(awaited.at("/wait_seconds/credits").asDouble()).isPositive();
    for (String nodeId : OTHERS) {
      assertThat(findNode(plan, nodeId).at("/lane_seconds/build/link").asDouble())
          .isLessThan(findNode(plan, nodeId).at("/lane_seconds/build/credits").asDouble());
    }
  }

  @Test
  void namesTheTemporaryFilesOfAQueryWithLittleMemory() throws SQLException {
    client.execute("SET trivet.buffer_cache = on");
    InProcessCluster.waitUntil(
        "the table is cached",
        () -> findNode(analyzeQuery(SELF_JOIN), VICTIM).required("disk_bytes").asLong() == 0);
    client.execute("SET trivet.query_memory_bytes = 100000");
    JsonNode plan = analyzeDuringStall(WaitProfileTest::stallReads, "/probe/spill");
    assertThat(findNode(plan, VICTIM).required("spilled_bytes").asLong()).isPositive();
  }

  private static void stallReads(boolean isStalled) {
    cluster
        .getNode(VICTIM)
        .getDisks()
        .forEach(disk -> disk.setFault(isStalled ? DiskFault.STALLED_READS : DiskFault.NONE));
  }

  private static void stallReceiving(boolean isStalled) {
    TokenBucket bucket = cluster.getNode(VICTIM).getTransport().getLink().getReceiveBucket();
    bucket.setMaxTotalBytes(isStalled ? bucket.getUsage().bytes() : Long.MAX_VALUE);
  }

  /** Returns the final profile. {@code statePath} is below {@code lane_seconds}. */
  private static JsonNode analyzeDuringStall(Consumer<Boolean> stallSwitch, String statePath) {
    Predicate<JsonNode> isDominant =
        node -> node.at("/lane_seconds" + statePath).asDouble(0) > 0.75 * sumLaneSeconds(node);
    QueryRecord previous = getLastQuery();
    stallSwitch.accept(true);
    CompletableFuture<JsonNode> plan =
        CompletableFuture.supplyAsync(() -> analyzeQuery(SELF_JOIN), Thread.ofPlatform()::start);
    try {
      InProcessCluster.waitUntil(
          VICTIM + " has most of its time in " + statePath,
          () ->
              !getLastQuery().equals(previous)
                  && isDominant.test(findNode(explainLastQuery(), VICTIM)));
    } finally {
      stallSwitch.accept(false);
    }
    return Futures.await(plan);
  }

  private static QueryRecord getLastQuery() {
    return cluster
        .getCoordinator("coordinator-0")
        .getSessions()
        .getQueryLog()
        .getRecords()
        .getLast();
  }

  private static JsonNode explainLastQuery() {
    return JsonMapper.shared()
        .readTree(
            getLastQuery()
                .getProgress()
                .getProfile()
                .map(profile -> Explain.toJson(profile.plan(), profile.statistics()))
                .orElse("{}"));
  }

  private static JsonNode analyzeQuery(String sql) {
    return JsonMapper.shared()
        .readTree(client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst());
  }

  private static JsonNode findNode(JsonNode plan, String nodeId) {
    return plan.path("nodes")
        .valueStream()
        .filter(node -> node.required("node_id").asString().equals(nodeId))
        .findFirst()
        .orElse(JsonMapper.shared().createObjectNode());
  }

  private static double sumLaneSeconds(JsonNode owner) {
    return owner
        .path("lane_seconds")
        .valueStream()
        .flatMap(JsonNode::valueStream)
        .mapToDouble(JsonNode::asDouble)
        .sum();
  }
}
