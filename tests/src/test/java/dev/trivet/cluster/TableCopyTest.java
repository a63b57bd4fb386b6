package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.QueryMessages.ReadTableCopy;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares joins on the workers' copies of small tables with joins that repartition both inputs.
 */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class TableCopyTest {
  private static final String REPARTITION = "SET trivet.join_distribution = repartition;";
  private static final String COPIES =
      "SET trivet.forced_optimizations = 'replication, table_copies';"
          + "SET trivet.disabled_optimizations = 'replanning, eager_aggregation, remote_lookups, hot_keys';"
          + "SET trivet.link_rate_factor = 0.001;";
  private static final String UNCACHED_COPIES = COPIES + "SET trivet.buffer_cache = off;";
  private static final String COPY_OPERATOR = "from table copies";
  private static final String SNOWFLAKE_JOIN =
      """
      SELECT k.name, count(*), sum(f.amount * i.cost), max(i.title) FROM facts f
      JOIN items i ON i.id = f.item_id JOIN kinds k ON k.id = i.kind_id WHERE k.name < 'kind 4' GROUP BY 1
      """;

  private static InProcessCluster cluster;

  /** With six workers, a copy takes two hops to the last one. */
  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(6).withLaneCount(2));
    executeSql(
        """
        CREATE TABLE facts AS SELECT i AS id, nullif(i * 7919 % 3100, 7) AS item_id, i % 13 AS amount
        FROM generate_series(0, 119999) i DISTRIBUTED BY (id);
        CREATE TABLE items AS
        SELECT i AS id, nullif(i % 97, 3) AS cost, i % 11 AS kind_id, nullif('item ' || i, 'item 5') AS title
        FROM generate_series(0, 2999) i DISTRIBUTED BY (id);
        CREATE TABLE kinds AS SELECT i AS id, 'kind ' || i AS name FROM generate_series(0, 9) i DISTRIBUTED REPLICATED
        """);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void removeInterceptors() {
    interceptCalls((_, _) -> {});
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SNOWFLAKE_JOIN,
        """
        SELECT name, count(*), count(title) FROM facts f
        LEFT JOIN (items i JOIN kinds k ON k.id = i.kind_id AND i.cost > 40) ON i.id = f.item_id GROUP BY 1
        """,
        "SELECT count(*) FROM facts WHERE item_id NOT IN (SELECT id * 2 FROM kinds)",
        """
        SELECT count(*), sum(i.cost), max(k.name) FROM facts f JOIN facts g USING (id)
        JOIN items i ON i.id = f.item_id JOIN kinds k ON k.id = g.amount
        """
      })
  void returnsTheRowsOfARepartitionedJoin(String sql) throws SQLException {
    for (String settings :
        List.of(
            COPIES,
            UNCACHED_COPIES,
            COPIES + "SET trivet.query_memory_bytes = 20000",
            COPIES
                + "SET trivet.forced_optimizations = 'replication, table_copies, checkpoints'")) {
      assertExactRows(settings, sql);
    }
  }

  @Test
  void cachedCopyServesOtherColumnsWithoutACall() throws SQLException {
    assertExactRows(COPIES, SNOWFLAKE_JOIN);
    AtomicInteger callCount = new AtomicInteger();
    interceptCalls((_, _) -> callCount.incrementAndGet());
    String sql = "SELECT count(*) FROM facts f JOIN items i ON i.cost = f.amount";
    assertExactRows(COPIES, sql);
    assertThat(callCount).hasValue(0);
    assertThat(selectSortedRows(COPIES, "EXPLAIN ANALYZE " + sql))
        .anyMatch(line -> line.matches("[ *]*3\\.0k +3\\.0k .*Scan items.*"));
    assertExactRows(UNCACHED_COPIES, sql);
    assertThat(callCount).hasPositiveValue();
  }

  @Test
  void copyFollowsEachChangeOfItsTable() throws SQLException {
    String sql = "SELECT r.*, f.id FROM facts f JOIN rates r ON r.id = f.item_id";
    for (String statement :
        List.of(
            "CREATE TABLE rates AS SELECT i AS id, i * 3 AS rate FROM generate_series(0, 49) i",
            "INSERT INTO rates VALUES (60, 1)",
            "DELETE FROM rates WHERE id % 7 = 1",
            "DELETE FROM rates WHERE id % 7 = 2",
            "UPDATE rates SET rate = -rate WHERE id < 9",
            "ALTER TABLE rates DROP COLUMN rate; ALTER TABLE rates ADD COLUMN rate INTEGER",
            "TRUNCATE rates; INSERT INTO rates VALUES (1, 2)")) {
      executeSql(statement);
      assertExactRows(COPIES, sql);
    }
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(COPIES + "BEGIN; INSERT INTO rates VALUES (2, 5)");
      assertThat(client.selectRows(sql)).hasSizeGreaterThan(selectSortedRows(COPIES, sql).size());
      assertExactRows(COPIES, sql);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersScanTheReplicasIfATransferFails(boolean failsWholeTable) throws SQLException {
    interceptCalls(
        (_, call) -> {
          if (call.isWholeTable() == failsWholeTable) {
            throw new TrivetException(SqlState.IO_ERROR, "injected error");
          }
        });
    assertExactRows(UNCACHED_COPIES, SNOWFLAKE_JOIN);
    assertThat(CheckpointRecoveryTest.getLastRun(cluster).attemptCount()).isEqualTo(1);
  }

  @Test
  void survivesTheLossOfAWorkerDuringATransfer() throws SQLException {
    String victimId = cluster.getWorkerIds().getLast();
    CompletableFuture<Void> firstCall = new CompletableFuture<>();
    CompletableFuture<Void> killed = firstCall.thenRunAsync(() -> cluster.killNode(victimId));
    CompletableFuture<Void> queryEnd = new CompletableFuture<>();
    interceptCalls(
        (nodeId, _) -> {
          if (nodeId.equals(victimId)) {
            firstCall.complete(null);
            queryEnd.join();
          }
        });
    assertExactRows(UNCACHED_COPIES, SNOWFLAKE_JOIN);
    int attemptCount = CheckpointRecoveryTest.getLastRun(cluster).attemptCount();
    queryEnd.complete(null);
    assertThat(firstCall).isDone();
    killed.join();
    cluster.startNode(victimId);
    cluster.waitUntilReady();
    assertThat(attemptCount).isGreaterThan(1);
  }

  /** A task with a committed output moves whole, so one worker runs two. */
  @Test
  void tasksOfOneWorkerShareItsCopy() throws SQLException {
    String victimId = cluster.getWorkerIds().getFirst();
    AtomicBoolean hasTwoTasks = new AtomicBoolean();
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run
                    && run.isResult()
                    && !run.options().usesBufferCache()) {
                  List<String> nodeIds = run.layout().taskNodeIds();
                  hasTwoTasks.compareAndSet(false, Set.copyOf(nodeIds).size() < nodeIds.size());
                  if (nodeId.equals(victimId)) {
                    throw new TrivetException(SqlState.IO_ERROR, "injected error");
                  }
                }
              });
    }
    assertExactRows(
        UNCACHED_COPIES + "SET trivet.mirror_outputs = on",
"""
WITH s AS (SELECT id, amount FROM facts WHERE random() < 2)
SELECT k.name, l.name, count(*) FROM s JOIN s t USING (id)
LEFT JOIN (kinds k JOIN kinds l ON l.id < k.id) ON k.id = s.amount GROUP BY 1, 2
""");
    assertThat(hasTwoTasks).isTrue();
  }

  private static void interceptCalls(BiConsumer<String, ReadTableCopy> interceptor) {
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof ReadTableCopy call) {
                  interceptor.accept(nodeId, call);
                }
              });
    }
  }

  private static void assertExactRows(String settings, String sql) throws SQLException {
    List<String> expected = selectSortedRows(REPARTITION, sql);
    assertThat(selectSortedRows(settings, "EXPLAIN " + sql))
        .anyMatch(line -> line.contains(COPY_OPERATOR));
    assertThat(selectSortedRows(settings, sql)).as(settings).isNotEmpty().isEqualTo(expected);
  }

  private static void executeSql(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(sql);
    }
  }

  private static List<String> selectSortedRows(String settings, String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(settings);
      return client.selectRows(sql).stream().sorted().toList();
    }
  }
}
