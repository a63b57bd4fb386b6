package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compares each materialized view with its query, as that ran in the snapshot of the refresh. */
@WithoutRetention
class MaterializedViewTest extends LoadFixture {
  private static final int STEP_COUNT = Integer.getInteger("trivet.stepCount", 30);
  private static final long SEED = Long.getLong("trivet.seed", 1);

  /** The interrupt of a {@link Timeout} does not end a read from a socket. */
  private static final int REPLY_TIMEOUT_MILLIS = 60_000;

  private static final List<String> QUERIES =
      List.of(
          "SELECT k, count(*) AS n, sum(v) AS total, avg(v) AS mean, min(s) AS low FROM fact GROUP BY k",
          "SELECT name, sum(v * weight) AS total, max(day) AS latest FROM named GROUP BY name HAVING count(*) > 20",
          "SELECT count(*) AS n, sum(v) FILTER (WHERE k > 3) AS total, count(DISTINCT s) AS kinds FROM fact",
          "SELECT name, count(v) AS n FROM fact LEFT JOIN dim USING (k) GROUP BY ROLLUP (name)",
          "SELECT a.k, count(*) AS n FROM fact a JOIN fact b ON a.id = b.id + 7 GROUP BY a.k",
          "SELECT id, v FROM fact ORDER BY v DESC, id LIMIT 5",
          "SELECT id, v * weight AS product, upper(name) AS name FROM named WHERE id % 3 = 0",
          "SELECT DISTINCT s, day::timestamptz - timestamptz '2025-01-01 00:00+00' AS age FROM fact",
          "SELECT name, rank() OVER (ORDER BY total) AS position FROM dim JOIN (SELECT k, sum(v) AS total FROM fact GROUP BY k) t USING (k)",
          "SELECT k FROM dim WHERE NOT EXISTS (SELECT FROM fact WHERE fact.k = dim.k AND v > 90)",
          "SELECT (SELECT sum(100 / (k + 1)) FROM fact) AS a, (SELECT max(weight) FROM dim) AS b",
          "SELECT sum(total) AS total, count(*) AS n FROM m0",
          "SELECT name, sum(product) AS total FROM m6 GROUP BY name",
          "SELECT fact.k, day, sum(v), count(*) FROM fact JOIN dim ON fact.k = dim.k WHERE v > 2 GROUP BY 1, 2",
          "SELECT k, stddev(v) AS spread, approx_count_distinct(id) AS ids, sum(v / 3) AS thirds, bool_or(v > 9) AS has_large, avg(day::timestamp - timestamp '2025-01-01') AS age FROM fact GROUP BY k",
          "SELECT name, total FROM dim JOIN (SELECT k - 1 AS k, sum(100 / k) AS total FROM fact GROUP BY k) t USING (k)");

  /** Each may be derived from the state of one of {@link #QUERIES}. A number replaces "#". */
  private static final List<String> COVERED_QUERIES =
      List.of(
          "SELECT count(*), sum(v), avg(v), min(s) FROM fact WHERE k > # * 2",
          "SELECT k % 3, count(*), count(DISTINCT k) FROM fact WHERE k IS DISTINCT FROM # GROUP BY 1",
          "SELECT name, avg(v), count(*) FROM dim, fact WHERE dim.k = fact.k AND weight <> # GROUP BY name",
          "SELECT max(day), sum(v * weight) FROM named WHERE name <> 'n#'",
          "SELECT day, sum(v), count(*) FROM dim JOIN fact ON dim.k = fact.k WHERE v > 2 AND dim.k < # GROUP BY day");

  /** Each differs from a covered query in one way that makes a state insufficient. */
  private static final List<String> SIMILAR_QUERIES =
      List.of(
          "SELECT k, count(*) FROM fact WHERE id > # GROUP BY k",
          "SELECT k, max(s), count(*) FILTER (WHERE v > #) FROM fact GROUP BY k",
          "SELECT day, sum(v) FROM fact WHERE v > 2 AND k < # GROUP BY day",
          "SELECT day, sum(v) FROM fact JOIN dim USING (k) WHERE k < # GROUP BY day",
          "SELECT day, sum(v) FROM fact JOIN dim ON fact.k = weight WHERE v > 2 AND fact.k < # GROUP BY day",
          "SELECT day, sum(v) FROM fact LEFT JOIN dim USING (k) WHERE v > 2 AND k < # GROUP BY day",
          "SELECT name, sum(weight), count(*) FROM fact JOIN dim USING (k) WHERE k < # GROUP BY name");

  private final Random random = new Random(SEED);
  private final Map<Integer, List<String>> expectedRows = new HashMap<>();
  private final Set<String> usedMethods = new TreeSet<>();
  private final Set<String> rewrittenQueries = new HashSet<>();
  private int nextId;
  private int addedColumnCount;

  /**
   * The time of its thousands of statements depends on the host, so {@link #REPLY_TIMEOUT_MILLIS}
   * detects a hang.
   */
  @Test
  @Timeout(900)
  void refreshEqualsTheQueryUnderChangesAndFaults() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(3));
    try (SqlClient client = openSession()) {
      createTables(client);
      for (int index = 0; index < QUERIES.size(); index++) {
        client.execute("CREATE MATERIALIZED VIEW m%d AS %s".formatted(index, QUERIES.get(index)));
        expectedRows.put(index, selectWithoutReuse(client, QUERIES.get(index)));
      }
      runSteps(client);
      client.execute("BEGIN; DELETE FROM fact; REFRESH MATERIALIZED VIEW m0");
      cluster.cutPower(cluster.getNodeIds());
    }
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    try (SqlClient client = openSession()) {
      String addedId = cluster.addWorker(1);
      cluster.waitUntilReady();
      client.execute("CALL trivet.add_workers('%s')".formatted(addedId));
      client.execute("CALL trivet.split_buckets()");
      runSteps(client);
      cluster.killNode("worker-1");
      runSteps(client);
      restartNode("worker-1");
      client.execute("DROP TABLE fact, dim CASCADE");
    }
    waitForExactlyTwoCopies();
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      assertThat(snapshot.getTables()).noneMatch(table -> table.name().startsWith("view_state"));
    }
    assertThat(usedMethods)
        .contains(
            "m0|merge",
            "m1|merge",
            "m2|merge",
            "m3|merge",
            "m4|merge",
            "m5|merge",
            "m6|append",
            "m7|merge",
            "m8|merge",
            "m12|merge",
            "m13|merge",
            "m14|merge");
    assertThat(rewrittenQueries).containsExactlyInAnyOrderElementsOf(COVERED_QUERIES);
  }

  @Test
  void concurrentRefreshesNeverRestoreOlderRows() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    try (SqlClient client = openSession()) {
      client.execute("CREATE TABLE t (writer int, id int)");
      client.execute(
          "CREATE MATERIALIZED VIEW totals AS SELECT writer, count(*), sum(id) FROM t GROUP BY 1");
      client.execute("CREATE MATERIALIZED VIEW copied AS TABLE t");
    }
    Futures.awaitAll(
        IntStream.range(0, 3)
            .mapToObj(writer -> Futures.supplyAsync(() -> appendAndRefresh(writer)))
            .toList());
  }

  @Test
  void transactionsConflictOrRepeatSafely() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient first = openSession();
        SqlClient second = openSession()) {
      first.execute("ALTER SYSTEM SET trivet.retention = '1h'");
      first.execute("CREATE TABLE t (id int); CREATE TABLE u (id int)");
      first.execute("CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t");
      first.execute("BEGIN; INSERT INTO t VALUES (1); REFRESH MATERIALIZED VIEW m");
      second.execute("INSERT INTO t VALUES (2); REFRESH MATERIALIZED VIEW m");
      first.assertError("COMMIT", "40001");

      first.execute("BEGIN; INSERT INTO t VALUES (3); REFRESH MATERIALIZED VIEW m");
      second.execute("INSERT INTO t VALUES (4)");
      first.execute("COMMIT");
      first.assertRows("TABLE m", "2");
      for (SqlClient client : List.of(first, second)) {
        client.execute(
            "BEGIN; SET LOCAL trivet.load_label = 'once'; INSERT INTO t VALUES (5); REFRESH MATERIALIZED VIEW m; COMMIT");
        client.assertRows("TABLE m", "4");
      }

      for (int count = 5; count <= 6; count++) {
        first.execute("BEGIN; INSERT INTO t VALUES (6); REFRESH MATERIALIZED VIEW m; COMMIT");
        first.assertRows(
            "SELECT count, refresh_method FROM m, system.tables WHERE table_name = 'm'",
            count + "|merge");
      }
      first.execute("CREATE MATERIALIZED VIEW noise AS SELECT sum(random()) FROM t");
      List<String> noise = first.selectRows("TABLE noise");
      first.execute("REFRESH MATERIALIZED VIEW noise");
      assertThat(first.selectRows("TABLE noise")).isNotEqualTo(noise);

      first.assertError(
          "CREATE MATERIALIZED VIEW past AS SELECT * FROM t FOR SYSTEM_TIME AS OF now() WITH NO DATA",
          "0A000");
      first.execute("DROP MATERIALIZED VIEW noise");
      first.assertError("UNDROP TABLE noise", "42P01");
      first.assertError("SELECT * FROM m FOR SYSTEM_TIME AS OF now()", "42809");

      first.execute("CREATE ROLE reader; GRANT SELECT ON m TO reader");
      first.assertError("SET ROLE reader; SELECT count(*) FROM t", "42501");
      first.execute(
          "CREATE MATERIALIZED VIEW ratio AS SELECT id, count(*), sum(6 / id) FROM t GROUP BY id");
      first.execute("INSERT INTO t VALUES (0)");
      first.assertRows("SELECT sum(6 / id), count(*) FROM t WHERE id = 2", "3|1");
      first.assertRows("SELECT sum(6 / id), count(*) FROM t WHERE id = 9", "null|0");
      first.assertRows("SELECT count(*) FROM t WHERE id < 3", "2");

      first.execute("BEGIN; DROP TABLE u CASCADE");
      second.execute("CREATE MATERIALIZED VIEW pair AS SELECT * FROM t NATURAL JOIN u");
      first.assertError("COMMIT", "40001");
      first.execute("BEGIN; ALTER TABLE t ADD a int");
      second.execute("ALTER TABLE u ADD b int");
      first.execute("COMMIT; INSERT INTO u VALUES (2, 7); REFRESH MATERIALIZED VIEW pair");
      first.assertRows("TABLE pair", "2");
      first.execute("ALTER TABLE t DROP a; ALTER TABLE u DROP b");
      first.execute("BEGIN; CREATE MATERIALIZED VIEW late AS TABLE u");
      second.execute("DROP TABLE u CASCADE");
      first.assertError("COMMIT", "42P01");
    }
  }

  private boolean appendAndRefresh(int writer) {
    try (SqlClient client = openSession("coordinator-" + writer)) {
      for (int id = 1; id <= STEP_COUNT / 2; id++) {
        String expected = id + "|" + id * (id + 1) / 2;
        client.execute("INSERT INTO t VALUES (%d, %d)".formatted(writer, id));
        client.execute("REFRESH MATERIALIZED VIEW totals");
        refreshUntilCommitted(client, "copied");
        client.assertRows("SELECT count, sum FROM totals WHERE writer = " + writer, expected);
        client.assertRows(
            "SELECT count(*), sum(id) FROM copied WHERE writer = " + writer, expected);
      }
      return true;
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static void refreshUntilCommitted(SqlClient client, String viewName) {
    try {
      client.execute("REFRESH MATERIALIZED VIEW " + viewName);
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("40001");
      refreshUntilCommitted(client, viewName);
    }
  }

  private static List<String> selectWithoutReuse(SqlClient client, String sql) throws SQLException {
    client.execute("SET trivet.result_cache = off");
    List<String> rows = client.selectRows(sql);
    client.execute("SET trivet.result_cache = on");
    return rows;
  }

  private void createTables(SqlClient client) throws SQLException {
    client.execute("CREATE TABLE fact (id int, k int, v numeric(9,2), s text, day date)");
    client.execute("CREATE TABLE dim (k int, name text, weight int) DISTRIBUTED REPLICATED");
    client.execute("INSERT INTO dim SELECT i, 'n' || i % 4, i FROM generate_series(0, 6) s(i)");
    client.execute(defineNamedView(0));
  }

  private void runSteps(SqlClient client) throws SQLException {
    for (int step = 0; step < STEP_COUNT; step++) {
      Map<Integer, List<String>> committedRows = Map.copyOf(expectedRows);
      compareQuery(client, COVERED_QUERIES);
      compareQuery(client, SIMILAR_QUERIES);
      boolean hasBlock = random.nextInt(4) == 0;
      if (hasBlock) {
        client.execute(random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ");
      }
      for (int count = 0; count < 2; count++) {
        client.execute(drawChange());
        refreshView(client, random.nextInt(QUERIES.size()));
        refreshView(client, random.nextInt(QUERIES.size()));
      }
      if (hasBlock && random.nextInt(3) == 0) {
        client.execute("ROLLBACK");
        expectedRows.putAll(committedRows);
      } else if (hasBlock) {
        client.execute(drawChange() + "; COMMIT");
      }
    }
    expectedRows.keySet().forEach(index -> assertView(client, index));
  }

  private void refreshView(SqlClient client, int index) throws SQLException {
    assertView(client, index);
    client.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY m" + index);
    usedMethods.addAll(
        client.selectRows(
            "SELECT table_name, refresh_method FROM system.tables WHERE table_name = 'm"
                + index
                + "'"));
    expectedRows.put(index, selectWithoutReuse(client, QUERIES.get(index)));
    assertView(client, index);
  }

  private void compareQuery(SqlClient client, List<String> templates) throws SQLException {
    String template = templates.get(random.nextInt(templates.size()));
    String sql = template.replace("#", Integer.toString(random.nextInt(12)));
    if (client.selectRows("EXPLAIN " + sql).getLast().startsWith("Result cache: view")) {
      rewrittenQueries.add(template);
    }
    assertThat(client.selectRows(sql))
        .as(sql)
        .containsExactlyInAnyOrderElementsOf(selectWithoutReuse(client, sql));
  }

  private void assertView(SqlClient client, int index) {
    assertThat(client.selectRows("TABLE m" + index).stream().sorted().toList())
        .as(QUERIES.get(index))
        .isEqualTo(expectedRows.get(index).stream().sorted().toList());
  }

  private String drawChange() {
    int number = random.nextInt(12);
    return switch (random.nextInt(60)) {
      case 0 -> "DELETE FROM fact WHERE id % 13 = " + number;
      case 1 -> "UPDATE fact SET v = v + 1 WHERE k = " + number;
      case 2 -> "UPDATE dim SET name = 'n%d' WHERE k = %1$d".formatted(number);
      case 3 -> "TRUNCATE fact; " + drawAppend();
      case 4 ->
          "ALTER TABLE fact DROP IF EXISTS c%d, ADD c%d int"
              .formatted(addedColumnCount, ++addedColumnCount);
      case 5 -> defineNamedView(number);
      case 6, 7 -> "SET TIME ZONE " + number;
      case 8, 9 -> "SET trivet.query_memory_bytes = " + number % 2 * 200_000;
      case 10, 11, 12, 13, 14 ->
          "INSERT INTO dim VALUES (%d, 'n%d', %d)".formatted(number, random.nextInt(6), nextId);
      default -> drawAppend();
    };
  }

  /** Later rows widen the domain of each column. */
  private String drawAppend() {
    int firstId = nextId;
    nextId += random.nextInt(60);
    return """
        INSERT INTO fact (id, k, v, s, day)
        SELECT i, nullif(i %% (3 + i / 99), 2), nullif(i * 37 %% (50 + i), 9) / 7.0, 's' || i %% (2 + i / 150), date '2025-01-01' + i / 200
        FROM generate_series(%d, %d) s(i)
        """
        .formatted(firstId, nextId - 1);
  }

  private static String defineNamedView(int minId) {
    return "CREATE OR REPLACE VIEW named AS SELECT id, v, day, name, weight FROM fact JOIN dim USING (k) WHERE id >= "
        + minId;
  }

  private SqlClient openSession() throws SQLException {
    return openSession(COORDINATOR);
  }

  private SqlClient openSession(String coordinatorId) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(coordinatorId));
    client.connection().setNetworkTimeout(Runnable::run, REPLY_TIMEOUT_MILLIS);
    client.execute("SET trivet.result_cache = on");
    return client;
  }
}
