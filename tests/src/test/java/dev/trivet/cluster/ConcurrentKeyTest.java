package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.server.Coordinator;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforced keys beside other coordinators' transactions, maintenance and failures. */
class ConcurrentKeyTest extends ModelFixture {
  private static final String COUNTS = "SELECT count(*), count(DISTINCT id) FROM t";

  @TempDir Path backupDirectory;

  @Test
  void concurrentMergesOfTheSameKeysCountEachAcknowledgedStatement() throws SQLException {
    startWithTable(3);
    List<Integer> successCounts =
        runSessions(
            4,
            (session, _) -> {
              int successCount = 0;
              for (int round = 0; round < 5; round++) {
                successCount +=
                    tryExecute(
                            session,
                            """
            MERGE INTO t USING generate_series(1, 20) s (id) ON t.id = s.id
            WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)""",
                            Set.of("23505", "40001"))
                        ? 1
                        : 0;
              }
              return successCount;
            });
    getClient()
        .assertRows(
            "SELECT count(*), sum(v) FROM t",
            "20|" + 20 * successCounts.stream().mapToInt(Integer::intValue).sum());
  }

  @Test
  void eachKeyHasOneWinnerAndDifferentKeysNeverConflict() throws SQLException {
    startWithTable(3);
    List<Integer> winCounts =
        runSessions(
            6,
            (session, index) -> {
              int winCount = 0;
              for (int round = 0; round < 12; round++) {
                winCount +=
                    tryExecute(
                            session,
                            "INSERT INTO t VALUES (%d, 0)".formatted(round),
                            Set.of("23505"))
                        ? 1
                        : 0;
                session.execute(
                    "INSERT INTO t VALUES (%1$d, 1), (-%1$d, 1)"
                        .formatted(100 + 6 * round + index));
              }
              return winCount;
            });
    assertThat(winCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(12);
    getClient().assertRows(COUNTS, "156|156");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void secondCommitOfAKeyFails(String isolation) throws SQLException {
    startWithTable(3);
    try (SqlClient other = connectTo(1)) {
      int id = 0;
      for (String write :
          List.of("INSERT INTO t VALUES (%d)", "UPDATE t SET id = %d WHERE id = 0")) {
        executeSql("TRUNCATE t; INSERT INTO t VALUES (0)");
        other.execute("BEGIN ISOLATION LEVEL " + isolation + "; " + write.formatted(++id));
        executeSql("INSERT INTO t VALUES (%d)".formatted(id));
        other.assertError("COMMIT", "23505", "(id)=(%d)".formatted(id));

        other.execute("BEGIN ISOLATION LEVEL " + isolation + "; " + write.formatted(++id));
        executeSql("INSERT INTO t VALUES (%d), (-9), (9)".formatted(id));
        executeSql("DELETE FROM t WHERE id = " + id);
        other.execute("COMMIT");
        getClient().assertRows("SELECT count(*) FROM t WHERE id = " + id, "1");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"DO NOTHING, 1", "'(id) DO UPDATE SET id = excluded.id, v = t.v + 1', 20"})
  void concurrentUpsertsFailOnlyWithAnErrorThatARetryResolves(String action, int expectedValue)
      throws SQLException {
    startWithTable(3);
    String upsert = "INSERT INTO t SELECT i, 1 FROM generate_series(1, 20) i ON CONFLICT " + action;
    try (SqlClient other = connectTo(1)) {
      other.execute("BEGIN; " + upsert);
      executeSql("INSERT INTO t VALUES (7, 0)");
      other.assertError("COMMIT", "40001", "t_pkey");
      other.execute("BEGIN; " + upsert);
      other.assertError("INSERT INTO t VALUES (7)", "23505");
    }
    executeSql("TRUNCATE t");
    List<Integer> _ =
        runSessions(
            4,
            (session, _) -> {
              int successCount = 0;
              while (successCount < 5) {
                successCount += tryExecute(session, upsert, Set.of("40001")) ? 1 : 0;
              }
              return successCount;
            });
    getClient().assertRows("SELECT v, count(*) FROM t GROUP BY v", expectedValue + "|20");
  }

  @Test
  void ticketOfACoordinatorThatNeverCommitsExpires() throws SQLException {
    startWithTable(1);
    Coordinator coordinator = cluster.getCoordinator("coordinator-0");
    long tableId =
        coordinator.getCatalog().getLocalState().tables().values().stream()
            .filter(table -> table.name().equals("t"))
            .findAny()
            .orElseThrow()
            .id();
    long nowMillis = System.currentTimeMillis();
    LoadRecord.CommitTicket ticket =
        new LoadRecord.CommitTicket(List.of(tableId), 500, nowMillis + 500);
    long _ =
        coordinator
            .getCatalog()
            .commitChanges(
                List.of(
                    new Change.BeginLoad(
                        new LoadRecord(
                            0,
                            ObjectIds.NONE,
                            "",
                            null,
                            "absent-coordinator",
                            nowMillis,
                            true,
                            false,
                            LoadRecord.State.RUNNING,
                            0,
                            ticket))));
    executeSql("INSERT INTO t VALUES (1)");
    assertThat(countTickets()).isOne();
  }

  @Test
  void transactionNeverReadsBothRowsOfAKey() throws SQLException {
    startWithTable(1);
    try (SqlClient other = connectTo(0)) {
      other.execute("BEGIN; INSERT INTO t VALUES (1)");
      executeSql("INSERT INTO t VALUES (1)");
      other.assertError("TABLE t", "23505");
    }
  }

  @Test
  void keyIsFoundAfterCompactionHasMergedItWithValidatedRows() throws SQLException {
    startWithTable(1);
    executeSql("INSERT INTO t VALUES (1)");
    try (SqlClient other = connectTo(0)) {
      other.execute("BEGIN; INSERT INTO t VALUES (5), (100)");
      for (int id = 2; id < 20; id++) {
        executeSql("INSERT INTO t VALUES (%d)".formatted(id));
      }
      InProcessCluster.waitUntil(
          "loads are merged",
          () -> Integer.parseInt(selectValue("SELECT load_count FROM system.tables")) < 10);
      other.assertError("COMMIT", "23505", "(id)=(5)");
    }
  }

  @Test
  void overlappingRetryOfALabelIsSkippedAndNoViolation() throws SQLException {
    startWithTable(3);
    String load =
        "BEGIN; SET LOCAL trivet.load_label = 'day'; INSERT INTO t SELECT i, 1 FROM generate_series(1, 100) i";
    try (SqlClient first = connectTo(1);
        SqlClient second = connectTo(2)) {
      first.execute(load);
      second.execute(load);
      executeSql(load + "; COMMIT");
      first.execute("COMMIT");
      second.assertRows(COUNTS, "100|100");
      second.execute("COMMIT");
      first.execute(load + "; COMMIT");
    }
    getClient().assertRows(COUNTS, "100|100");
  }

  @Test
  void addedKeyCoversRowsThatAreCommittedBeforeIt() throws SQLException {
    startWithTable(1);
    try (SqlClient other = connectTo(0)) {
      executeSql("INSERT INTO t VALUES (1, 1)");
      other.execute("BEGIN; ALTER TABLE t ADD UNIQUE (v)");
      executeSql("INSERT INTO t VALUES (2, 1)");
      other.assertError("COMMIT", "23505", "(v)=(1)");
      other.execute("BEGIN; ALTER TABLE t ADD CHECK (v > 0)");
      executeSql("INSERT INTO t VALUES (3, 0)");
      other.assertError("COMMIT", "23514");

      other.execute("BEGIN; ALTER TABLE t ADD CHECK (v < 5)");
      executeSql("INSERT INTO t VALUES (4, 4)");
      executeSql("BEGIN; INSERT INTO t VALUES (5, 5)");
      other.execute("COMMIT");
      getClient().assertError("COMMIT", "40001");
    }
  }

  /** Each query of the slow commit lasts until a small load has committed, or waits for it. */
  @Test
  void smallLoadsDoNotStarveACommitThatValidatesSlowly() throws SQLException {
    startWithTable(3);
    List<CompletableFuture<Boolean>> smallLoads = new CopyOnWriteArrayList<>();
    try (SqlClient slow = connectTo(1)) {
      slow.execute(
          "BEGIN; INSERT INTO t SELECT -i FROM generate_series(1, 1000) i UNION ALL SELECT 1000000");
      executeSql("INSERT INTO t VALUES (0)");
      AtomicLong lastQueryId = new AtomicLong();
      AtomicBoolean hasQueued = new AtomicBoolean();
      // Ascending keys need no query, so these fragments belong to the slow commit.
      interceptFragments(
          fragment -> {
            if (!hasQueued.get()
                && lastQueryId.getAndSet(fragment.queryId()) != fragment.queryId()) {
              int id = smallLoads.size() + 1;
              CompletableFuture<Boolean> load =
                  Futures.supplyAsync(
                      () ->
                          runSessions(
                                  1,
                                  (session, _) ->
                                      tryExecute(
                                              session,
                                              "INSERT INTO t VALUES (%d)".formatted(id),
                                              Set.of())
                                          ? 1
                                          : 0)
                              .contains(1));
              smallLoads.add(load);
              InProcessCluster.waitUntil(
                  "the load commits or queues", () -> load.isDone() || countTickets() > 1);
              hasQueued.set(!load.isDone());
            }
          });
      slow.execute("COMMIT");
      assertThat(hasQueued).isTrue();
    }
    assertThat(Futures.awaitAll(smallLoads)).containsOnly(true);
    getClient().assertRows(COUNTS, "%1$d|%1$d".formatted(1002 + smallLoads.size()));
    assertThat(countTickets()).isZero();
  }

  @Test
  void validationSurvivesTheDeathOfAWorker() throws SQLException {
    startWithTable(1);
    executeSql("INSERT INTO t SELECT 2 * i FROM generate_series(1, 5000) i");
    try (SqlClient other = connectTo(0)) {
      other.execute("BEGIN; INSERT INTO t SELECT 2 * i + 1 FROM generate_series(1, 5000) i");
      executeSql("INSERT INTO t SELECT -i FROM generate_series(1, 500) i UNION ALL SELECT 777");
      AtomicBoolean isKilled = new AtomicBoolean();
      interceptFragments(
          _ -> {
            if (!isKilled.getAndSet(true)) {
              cluster.killNode("worker-1");
            }
          });
      other.assertError("COMMIT", "23505", "(id)=(777)");
      assertThat(isKilled).isTrue();
    }
    executeSql("INSERT INTO t SELECT 2 * i + 1 FROM generate_series(1000, 1999) i");
    getClient().assertRows(COUNTS, "6501|6501");
  }

  @Test
  void keysStayEnforcedAcrossClusterEventsUndropAndRestore() throws SQLException {
    startWithTable(1);
    executeSql(
        "ALTER TABLE t ADD UNIQUE (v); INSERT INTO t SELECT i, -i FROM generate_series(1, 3000) i");
    executeSql("ALTER TABLE t ADD CHECK (v > 0) NOT VALID");
    int id = 0;
    for (ClusterEvent event : shuffleEvents(new SplittableRandom(1))) {
      executeSql("DELETE FROM t WHERE id = " + ++id);
      runEvent(event);
      executeSql("INSERT INTO t VALUES (%1$d, %1$d)".formatted(id));
      assertRejectsViolations();
    }
    executeSql("CALL trivet.backup('%s')".formatted(backupDirectory));
    executeSql("DROP TABLE t");
    getClient().assertError("UNDROP TABLE t; INSERT INTO t VALUES (9)", "23505");
    executeSql("UNDROP TABLE t");
    assertRejectsViolations();
    executeSql("DROP TABLE t");
    String restore = "CALL trivet.restore('%s')".formatted(backupDirectory);
    getClient().assertError(restore + "; INSERT INTO t VALUES (9)", "23505");
    executeSql(restore);
    assertRejectsViolations();
  }

  @Test
  void openTransactionIsValidatedAcrossASplit() throws SQLException {
    startWithTable(1);
    executeSql("INSERT INTO t SELECT i FROM generate_series(1, 1000) i");
    try (SqlClient loser = connectTo(0);
        SqlClient winner = connectTo(0)) {
      loser.execute("BEGIN; INSERT INTO t SELECT i FROM generate_series(2001, 3000) i");
      winner.execute("BEGIN; INSERT INTO t SELECT i FROM generate_series(4001, 5000) i");
      ResizeClient resizer = new ResizeClient(cluster.getUrl());
      resizer.splitBuckets();
      InProcessCluster.waitUntil("the committed load is split", resizer::isBalanced);
      executeSql("INSERT INTO t VALUES (2500), (6000)");
      loser.assertError("COMMIT", "23505", "(id)=(2500)");
      winner.execute("INSERT INTO t VALUES (2001); COMMIT");
    }
    getClient().assertRows(COUNTS, "2003|2003");
  }

  private interface SessionTask {
    int run(SqlClient session, int sessionIndex) throws SQLException;
  }

  private void assertRejectsViolations() throws SQLException {
    getClient().assertError("INSERT INTO t VALUES (2000)", "23505", "t_pkey");
    getClient().assertError("INSERT INTO t VALUES (0, 1)", "23505", "t_v_key");
    getClient().assertError("INSERT INTO t VALUES (0, 0)", "23514");
    getClient().assertRows(COUNTS, "3000|3000");
  }

  private void startWithTable(int coordinatorCount) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(3).withCoordinatorCount(coordinatorCount));
    executeSql("CREATE TABLE t (id int PRIMARY KEY, v int)");
  }

  private SqlClient connectTo(int index) throws SQLException {
    List<String> coordinatorIds = cluster.getCoordinatorIds();
    return new SqlClient(cluster.connect(coordinatorIds.get(index % coordinatorIds.size())));
  }

  private void interceptFragments(Consumer<RunFragment> action) {
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RunFragment fragment) {
                action.accept(fragment);
              }
            });
  }

  private long countTickets() {
    return cluster
        .getCoordinator("coordinator-0")
        .getCatalog()
        .getLocalState()
        .runningLoads()
        .values()
        .stream()
        .filter(load -> load.ticket() != null)
        .count();
  }

  private List<Integer> runSessions(int sessionCount, SessionTask task) {
    return Futures.awaitAll(
        IntStream.range(0, sessionCount)
            .mapToObj(
                index ->
                    Futures.supplyAsync(
                        () -> {
                          try (SqlClient session = connectTo(index)) {
                            return task.run(session, index);
                          } catch (SQLException error) {
                            throw new AssertionError(error);
                          }
                        }))
            .toList());
  }

  /** Returns false if {@code sql} fails with one of {@code allowedStates}. */
  private static boolean tryExecute(SqlClient session, String sql, Set<String> allowedStates) {
    try {
      session.execute(sql);
      return true;
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(error.getMessage()).isIn(allowedStates);
      return false;
    }
  }
}
