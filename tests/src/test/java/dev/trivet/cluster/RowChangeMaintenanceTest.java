package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.io.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowChangeMaintenanceTest extends ClusterFixture {
  private static final String TOTALS = "SELECT count(*) || ' ' || sum(amount) FROM t";

  @Test
  void deletionsSurviveLostDisksARestartAndASplit() {
    startClusterWithRows(200_000);
    runStatement("DELETE FROM t WHERE id % 100 = 0");
    runStatement("UPDATE t SET amount = 2 WHERE id % 100 = 1");
    runStatement("ALTER TABLE t DROP note, ADD extra text");
    for (String nodeId : List.of("worker-0", "worker-1")) {
      cluster.killNode(nodeId);
      eraseDisks(nodeId);
      assertThat(runStatement(TOTALS)).containsExactly("198000 200000");
      cluster.startNode(nodeId);
      waitForReadyWorkers();
    }
    cluster.killNode("coordinator-0");
    cluster.startNode("coordinator-0");
    cluster.waitUntilReady();
    assertThat(runStatement(TOTALS)).containsExactly("198000 200000");
    getClient().addWorkers(List.of(cluster.addWorker(1)));
    getClient().retireWorkers(List.of("worker-2"));
    waitForBalance();
    cluster.killNode("worker-2");
    assertThat(runStatement(TOTALS)).containsExactly("198000 200000");
    getClient().splitBuckets();
    runStatement("DELETE FROM t WHERE id % 100 = 2");
    waitForBalance();
    assertThat(runStatement(TOTALS)).containsExactly("196000 198000");
  }

  @Test
  void dateRangeTakesFewBytesAndCompactionFreesItsSpace() throws SQLException {
    startClusterWithRows(400_000);
    String sizeQuery = "SELECT stored_bytes FROM system.tables";
    long initialBytes = Long.parseLong(runStatement(sizeQuery).getFirst());
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "BEGIN; DELETE FROM t WHERE day < DATE '2024-01-01' + 50");
      assertThat(Long.parseLong(Jdbc.queryStrings(connection, sizeQuery).getFirst()))
          .isBetween(initialBytes + 1, initialBytes + initialBytes / 500);
      Jdbc.execute(connection, "COMMIT");
    }
    InProcessCluster.waitUntil(
        "the load is rewritten",
        () -> Long.parseLong(runStatement(sizeQuery).getFirst()) < 0.6 * initialBytes);
    assertThat(runStatement(TOTALS)).containsExactly("200000 200000");
  }

  @Test
  void openTransactionCommitsAcrossASplitAndNewLoads() throws SQLException {
    startClusterWithRows(1000);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "BEGIN; DELETE FROM t WHERE id <= 10");
      getClient().splitBuckets();
      for (int index = 0; index < 9; index++) {
        runStatement("INSERT INTO t (id, amount) SELECT -i, 0 FROM generate_series(1, 1000) i");
      }
      Jdbc.execute(connection, "UPDATE t SET amount = amount + 1 WHERE abs(id) <= 20");
      assertThat(Jdbc.queryStrings(connection, TOTALS)).containsExactly("9990 1180");
      Jdbc.execute(connection, "COMMIT");
    }
    waitForBalance();
    assertThat(runStatement(TOTALS)).containsExactly("9990 1180");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void constantUpdatesOfDifferentRowsNeitherFailNorStarveCompaction(String isolation) {
    startClusterWithRows(3000);
    Futures.awaitAll(
        IntStream.range(0, 3)
            .mapToObj(
                part ->
                    Futures.supplyAsync(
                        () -> {
                          for (int index = 0; index < 30; index++) {
                            executeScript(
                                "BEGIN ISOLATION LEVEL %s; UPDATE t SET amount = amount + 1 WHERE id %% 300 = %d; COMMIT"
                                    .formatted(isolation, 3 * (index % 20) + part));
                          }
                          return part;
                        }))
            .toList());
    assertThat(Integer.parseInt(runStatement("SELECT load_count FROM system.tables").getFirst()))
        .isLessThan(45);
    assertThat(runStatement(TOTALS)).containsExactly("3000 3900");
  }

  @Test
  void repeatableReadThatHasQueriedNothingOutlivesACompaction() throws SQLException {
    startClusterWithRows(1000);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(
          connection,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; PREPARE p AS DELETE FROM t WHERE id <= 10");
      getClient().splitBuckets();
      waitForBalance();
      Jdbc.execute(connection, "EXECUTE p; COMMIT");
    }
    assertThat(runStatement(TOTALS)).containsExactly("990 990");
  }

  @Test
  void cachedScansFollowDeletionsAlterationsCompactionAndRepair() throws SQLException {
    startClusterWithRows(100_000);
    assertCachedScansEqualDiskScans("note");
    runStatement("DELETE FROM t WHERE id % 100 = 0");
    runStatement("UPDATE t SET amount = 2, note = NULL WHERE id % 100 = 1");
    assertCachedScansEqualDiskScans("note");
    runStatement("ALTER TABLE t DROP note, ADD extra bigint");
    runStatement("UPDATE t SET extra = id * 1000 WHERE id % 100 = 70");
    assertCachedScansEqualDiskScans("extra");
    String sizeQuery = "SELECT stored_bytes FROM system.tables";
    long initialBytes = Long.parseLong(runStatement(sizeQuery).getFirst());
    runStatement("DELETE FROM t WHERE day < DATE '2024-01-01' + 50");
    InProcessCluster.waitUntil(
        "the load is rewritten",
        () -> Long.parseLong(runStatement(sizeQuery).getFirst()) < 0.6 * initialBytes);
    assertCachedScansEqualDiskScans("extra");
    cluster.killNode("worker-0");
    eraseDisks("worker-0");
    assertCachedScansEqualDiskScans("extra");
    cluster.startNode("worker-0");
    waitForReadyWorkers();
    assertCachedScansEqualDiskScans("extra");
    getClient().splitBuckets();
    waitForBalance();
    assertCachedScansEqualDiskScans("extra");
    assertThat(runStatement(TOTALS)).containsExactly("50000 50000");
  }

  /** The first cached scan keeps blocks, the second packs pages, and the third reads those. */
  private void assertCachedScansEqualDiskScans(String column) throws SQLException {
    String query =
        "SELECT concat_ws(' ', day, count(*), sum(id * amount), min(%s)) FROM t WHERE id %% 3 > 0 GROUP BY day ORDER BY day"
            .formatted(column);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "SET trivet.buffer_cache = off");
      List<String> expected = Jdbc.queryStrings(connection, query);
      Jdbc.execute(connection, "SET trivet.buffer_cache = on");
      for (int scan = 0; scan < 3; scan++) {
        assertThat(Jdbc.queryStrings(connection, query)).isNotEmpty().isEqualTo(expected);
      }
    }
  }

  private void startClusterWithRows(int rowCount) {
    startCluster(1, 3);
    runStatement(
        "CREATE TABLE t AS SELECT id, md5(id::text) AS note, DATE '2024-01-01' + id %% 100 AS day, 1 AS amount FROM generate_series(1, %d) id"
            .formatted(rowCount));
  }

  private void waitForReadyWorkers() {
    InProcessCluster.waitUntil(
        "all workers are ready",
        () ->
            runStatement(
                    "SELECT node_id FROM system.nodes WHERE role = 'worker' AND state <> 'ready'")
                .isEmpty());
  }

  private void waitForBalance() {
    InProcessCluster.waitUntil("the loads are placed", getClient()::isBalanced);
  }

  private ResizeClient getClient() {
    return new ResizeClient(cluster.getUrl());
  }

  private List<String> runStatement(String sql) {
    return getClient().runStatement(sql, List.of());
  }

  private void executeScript(String sql) {
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, sql);
    } catch (SQLException error) {
      throw new AssertionError(sql, error);
    }
  }
}
