package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.json.JsonMapper;

/** Compares queries that scan one table several times with and without shared reads. */
@Timeout(180)
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedReadsTest {
  /** Each has the filters of two scans. A limit cancels reads that another scan has claimed. */
  private static final List<String> TEMPLATES =
      List.of(
          """
          SELECT count(*), sum(a.amount - b.amount), max(a.note || b.note), count(a.extra + b.extra)
          FROM (SELECT * FROM lines WHERE %s) a JOIN (SELECT * FROM lines WHERE %s) b USING (basket)
          """,
          """
          SELECT count(*), sum(a.basket - b.basket)
          FROM (SELECT * FROM lines WHERE %s) a JOIN (SELECT * FROM lines WHERE %s) b USING (note)
          """,
          """
          SELECT count(*), sum(amount), min(note) FROM (
            SELECT amount, note FROM lines WHERE %s UNION ALL SELECT amount, note FROM lines WHERE %s
            UNION ALL SELECT extra, note FROM lines) all_lines
          """,
          """
          SELECT (SELECT count(note) FROM (SELECT note FROM lines WHERE %s LIMIT 1) first_line),
            (SELECT max(note) FROM lines WHERE %s)
          """);

  private static final List<String> SETTINGS =
      List.of(
          "RESET trivet.batch_row_count",
          "SET trivet.buffer_cache = on",
          "SET trivet.query_memory_bytes = 200000",
          "SET trivet.forced_optimizations = checkpoints");

  private static InProcessCluster cluster;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE lines (unused int, basket int, day date, amount int, note text) DISTRIBUTED BY (basket)");
      client.execute(
          """
          INSERT INTO lines SELECT i % 3, i / 4, DATE '2020-01-01' + i / 100, i * 7919 % 1009,
            md5(i::TEXT) FROM generate_series(0, 149999) i
          """);
      client.execute("ALTER TABLE lines DROP COLUMN unused");
      client.execute("ALTER TABLE lines ADD COLUMN extra int");
      client.execute(
          "INSERT INTO lines SELECT basket, day, amount, upper(note), amount FROM lines WHERE amount < 90");
      client.execute("DELETE FROM lines WHERE amount % 17 = 0");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void returnsTheRowsOfSeparateReads() throws SQLException {
    Random random = new Random(Long.getLong("trivet.fuzz.seed", 1));
    for (String setting : SETTINGS) {
      compareQueries(random, setting);
    }
    String workerId = cluster.getWorkerIds().getFirst();
    cluster.killNode(workerId);
    try {
      compareQueries(random, SETTINGS.getFirst());
    } finally {
      cluster.startNode(workerId);
      cluster.waitUntilReady();
    }
  }

  /**
   * Runs before a worker restarts, since reads from another replica are not shared. A runtime
   * filter would make the probe side's bytes depend on whether its reads start before the build
   * ends.
   */
  @Test
  @Order(1)
  void selfJoinReadsEachChunkOnce() throws SQLException {
    String singleScan = "SELECT sum(basket), sum(amount), max(note), sum(extra) FROM lines";
    String selfJoin = TEMPLATES.getFirst().formatted("amount < 9", "amount > 9");
    try (SqlClient shared = connectClient("replica_reads");
        SqlClient separate = connectClient("replica_reads,shared_reads")) {
      shared.execute("SET trivet.runtime_filters = off");
      separate.execute("SET trivet.runtime_filters = off");
      double scanBytes = measureReadBytes(separate, singleScan);
      assertThat(measureReadBytes(shared, selfJoin)).isLessThan(1.2 * scanBytes);
      assertThat(measureReadBytes(separate, selfJoin)).isGreaterThan(1.7 * scanBytes);
    }
  }

  private static void compareQueries(Random random, String setting) throws SQLException {
    try (SqlClient shared = connectClient("");
        SqlClient separate = connectClient("shared_reads")) {
      shared.execute(setting);
      for (String template : TEMPLATES) {
        String sql = template.formatted(createFilter(random), createFilter(random));
        assertThat(shared.selectRows(sql))
            .as("%s; %s", setting, sql)
            .isEqualTo(separate.selectRows(sql));
      }
    }
  }

  /** Ranges of days select pages that overlap only in part. */
  private static String createFilter(Random random) {
    return random.nextBoolean()
        ? "amount < " + (1 + random.nextInt(300))
        : "day %s DATE '2020-01-01' + %d"
            .formatted(random.nextBoolean() ? "<" : ">", 1 + random.nextInt(1400));
  }

  private static SqlClient connectClient(String disabledOptimizations) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect());
    client.execute(
        "SET trivet.buffer_cache = off; SET trivet.disabled_optimizations = '%s'"
            .formatted(disabledOptimizations));
    return client;
  }

  /** Returns the requested bytes, which exclude the gaps that a disk reads through. */
  private static double measureReadBytes(SqlClient client, String sql) {
    String plan = client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst();
    return JsonMapper.shared()
        .readTree(plan)
        .required("operators")
        .valueStream()
        .mapToDouble(operator -> operator.required("read_bytes").asDouble())
        .sum();
  }
}
