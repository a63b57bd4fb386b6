package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent aggregates and loads take memory from a buffer cache that the table exceeds. */
@Timeout(300)
class CachePressureTest {
  private static final int LOAD_ROW_COUNT = 800_000;
  private static final long MODULUS = 1_099_511_627_689L;
  private static final long MULTIPLIER = 679_535_556_991L;
  private static final int KEY_COUNT = 300_007;
  private static final int CLIENT_COUNT = 3;

  private record Check(String sql, String expectedRow) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void answersMatchTheModel(int laneCount, @TempDir Path directory) throws SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(2).withLaneCount(laneCount).withMemoryBytes(8_000_000);
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE facts (id bigint, k bigint, v bigint, w bigint) DISTRIBUTED BY (id)");
      insertRows(client, 0);
      insertRows(client, LOAD_ROW_COUNT);
      long[] ids = LongStream.range(0, 2L * LOAD_ROW_COUNT).toArray();
      runChecks(cluster, ids);
      assertThat(client.selectRows("EXPLAIN ANALYZE " + createQuery("k")))
          .anyMatch(line -> line.matches(".*\\(spilled [1-9].*"));

      client.execute("DELETE FROM facts WHERE id % 3 = 0");
      client.execute("ALTER TABLE facts ADD COLUMN note text");
      insertRows(client, 2L * LOAD_ROW_COUNT);
      cluster.killNode(cluster.getWorkerIds().getFirst());
      runChecks(
          cluster,
          LongStream.range(0, 3L * LOAD_ROW_COUNT)
              .filter(id -> id >= ids.length || id % 3 != 0)
              .toArray());
    }
  }

  private static void insertRows(SqlClient client, long firstId) throws SQLException {
    client.execute(
        """
        INSERT INTO facts (id, k, v, w)
        SELECT i, i * 7919 %% %1$d, i * %2$d %% %3$d, i * i * 7919 %% %3$d
        FROM generate_series(%4$d::bigint, %5$d) i
        """
            .formatted(KEY_COUNT, MULTIPLIER, MODULUS, firstId, firstId + LOAD_ROW_COUNT - 1));
  }

  private static void runChecks(InProcessCluster cluster, long[] ids) {
    List<Check> checks =
        List.of(
            createCheck("k", id -> id * 7919 % KEY_COUNT, ids),
            createCheck("id / 8", id -> id / 8, ids),
            createCheck("k % 10", id -> id * 7919 % KEY_COUNT % 10, ids));
    Futures.awaitAll(
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(seed -> Futures.supplyAsync(() -> runClient(cluster, checks, seed)))
            .toList());
  }

  private static boolean runClient(InProcessCluster cluster, List<Check> checks, int seed) {
    List<Check> shuffled = new ArrayList<>(checks);
    Collections.shuffle(shuffled, new Random(seed));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      shuffled.forEach(check -> client.assertRows(check.sql, check.expectedRow));
      return true;
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  /** The volatile condition keeps any result from being reused. */
  private static String createQuery(String key) {
    return """
    SELECT sum(total %% 1000)
    FROM (SELECT sum(v) + max(w) AS total FROM facts GROUP BY %s) totals HAVING random() < 2
    """
        .formatted(key);
  }

  private static Check createCheck(String key, LongUnaryOperator computeKey, long[] ids) {
    Map<Long, long[]> groups = new HashMap<>();
    for (long id : ids) {
      long[] state = groups.computeIfAbsent(computeKey.applyAsLong(id), _ -> new long[2]);
      state[0] += id * MULTIPLIER % MODULUS;
      state[1] = Math.max(state[1], id * id * 7919 % MODULUS);
    }
    long checksum = groups.values().stream().mapToLong(state -> (state[0] + state[1]) % 1000).sum();
    return new Check(createQuery(key), Long.toString(checksum));
  }
}
