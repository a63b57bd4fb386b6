package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.QueryMessages.MirrorBlock;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Resumes queries from chosen sets of ranges. The other ranges' reports are dropped, and a worker
 * is killed when the coordinator asks for its result.
 */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class CheckpointRecoveryTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final int VICTIM_TASK = 1;
  private static final String REPARTITION = "SET trivet.join_distribution = repartition";
  private static final String REMOTE_LOOKUPS =
      "SET trivet.forced_optimizations = 'checkpoints, remote_lookups'";

  /** The hashes make each task's result too large to be sent with its reply. */
  private static final String GROUPS =
      """
      SELECT a.id, md5(a.id::TEXT), count(*), sum(g.id) FROM facts f
      JOIN a ON a.id = f.a_id JOIN facts g ON g.id = f.other_id WHERE g.id % 2 = 0 OR f.id % 3 = 0 GROUP BY a.id, g.a_id % 2
      """;

  private static InProcessCluster cluster;

  private final Map<Long, RunFragment> resultAttempts = new LinkedHashMap<>();
  private final Map<Long, List<Thread>> reportThreads = new ConcurrentHashMap<>();
  private final Set<Long> unreportedRangeIds = ConcurrentHashMap.newKeySet();
  private List<Failure> failures = List.of();
  private boolean dropsMirrorBlocks;

  /** The worker of {@code task} is killed once exactly these ranges are committed. */
  private record Failure(int task, Set<Integer> committedIndexes) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(4).withLaneCount(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE facts AS
            SELECT i AS id, i * 7 % 5000 AS a_id, i * 11 % 60000 AS other_id FROM generate_series(0, 59999) i;
          CREATE TABLE a AS SELECT i AS id, i % 900 AS b_id FROM generate_series(100, 5099) i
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
        GROUPS,
        """
        SELECT md5(f.a_id::TEXT), count(a.b_id), sum(g.other_id) FROM facts f
        JOIN facts g ON g.id = f.id LEFT JOIN a ON a.id = f.a_id AND a.b_id < 30 GROUP BY f.a_id
        """,
        """
        SELECT f.id, md5(f.id::TEXT), f.other_id + a.b_id AS score FROM facts f
        JOIN a ON a.id = f.a_id ORDER BY score DESC, f.id LIMIT 5000
        """,
        """
        SELECT md5(id::TEXT) FROM facts f
        WHERE NOT EXISTS (SELECT FROM a WHERE a.id = f.a_id AND a.b_id > 50) ORDER BY 1
        """
      })
  void queryResumesFromItsCommittedRanges(String sql) throws SQLException {
    assertThat(assertExactRows("", sql, new Failure(0, Set.of(0, 2)))).isBetween(0.3, 0.6);
    assertThat(assertExactRows(REPARTITION, sql, new Failure(2, Set.of(0, 1, 2, 3)))).isEqualTo(1);
    assertThat(assertExactRows(REMOTE_LOOKUPS, sql, new Failure(0, Set.of(0, 2))))
        .isBetween(0.3, 0.6);
  }

  @Test
  void secondFailureKeepsTheRangesOfBothAttempts() throws SQLException {
    assertThat(
            assertExactRows(
                REPARTITION, GROUPS, new Failure(0, Set.of(0, 1)), new Failure(2, Set.of(0))))
        .isBetween(0.6, 0.8);
  }

  @Test
  void lossOfAWorkerAndThenOfItsMirrorRepeatsTheirRanges() throws SQLException {
    assertThat(
            assertExactRows(
                REPARTITION, GROUPS, new Failure(1, Set.of(0, 1)), new Failure(2, Set.of(0))))
        .isBetween(0.1, 0.3);
  }

  /** The victim's blocks of the other ranges never reach its mirror. All other tasks report. */
  @Test
  void failureDuringACommitRepeatsThatRange() throws SQLException {
    dropsMirrorBlocks = true;
    assertThat(assertExactRows(REPARTITION, GROUPS, new Failure(VICTIM_TASK, Set.of(0))))
        .isBetween(0.1, 0.3);
  }

  @Test
  void spilledJoinCommitsNoRange() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      String sql = "SELECT count(*), sum(g.id) FROM facts f JOIN facts g ON g.id = f.other_id";
      client.execute(
          "SET trivet.forced_optimizations = checkpoints; SET trivet.query_memory_bytes = 100000");
      installInterceptors();
      assertThat(client.selectRows(sql)).containsExactly("60000|1799970000");
      assertThat(getLastRun(cluster).ranges().rangeCount()).isEqualTo(4);
      assertThat(reportThreads).isEmpty();
    }
  }

  @Test
  void unmatchedBuildRowsAppearOnce() throws SQLException {
    String sql =
        "SELECT md5(a.id::TEXT), count(*) FROM facts f FULL JOIN a ON a.id = f.a_id GROUP BY 1";
    assertExactRows("", sql, new Failure(VICTIM_TASK, Set.of(0, 1)));
  }

  /** Each key has 12 facts, so a key that only one attempt drew would have fewer. */
  @Test
  void allRowsMeetOneEvaluationOfAVolatileBuildSide() throws SQLException {
    String sql =
        """
        SELECT md5(f.a_id::TEXT), count(*) FROM facts f
        JOIN (SELECT id FROM a WHERE random() < 0.5) r ON r.id = f.a_id GROUP BY 1
        """;
    assertThat(
            runWithFailures(
                "SET trivet.runtime_filters = off", sql, new Failure(VICTIM_TASK, Set.of(0, 1))))
        .isNotEmpty()
        .allMatch(row -> row.endsWith("|12"));
  }

  /** Returns the part of the buckets that the last attempt read from checkpoints. */
  private double assertExactRows(String settings, String sql, Failure... plannedFailures)
      throws SQLException {
    List<String> expected;
    try (SqlClient client = new SqlClient(cluster.connect())) {
      expected = client.selectRows(sql);
    }
    List<String> rows = runWithFailures(settings, sql, plannedFailures);
    if (sql.contains("ORDER BY")) {
      assertThat(rows).isEqualTo(expected);
    } else {
      assertThat(rows.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
    }
    return getLastRun(cluster).ranges().resumedFraction();
  }

  private List<String> runWithFailures(String settings, String sql, Failure... plannedFailures)
      throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "SET trivet.forced_optimizations = checkpoints; SET trivet.node_shares = uniform;"
              + "SET trivet.disabled_optimizations = 'replanning, late_lookups';"
              + settings);
      resultAttempts.clear();
      failures = List.of(plannedFailures);
      installInterceptors();
      List<String> rows = client.selectRows(sql);
      assertThat(getLastRun(cluster).attemptCount()).isGreaterThan(failures.size());
      return rows;
    } finally {
      failures = List.of();
      restartWorkers();
    }
  }

  private void installInterceptors() {
    cluster
        .getNodeIds()
        .forEach(
            id -> cluster.getNode(id).getTransport().setRequestInterceptor(this::interceptRequest));
  }

  private void interceptRequest(Object request) {
    switch (request) {
      case RunFragment run when run.isResult() -> recordAttempt(run);
      case MirrorBlock block when dropsMirrorBlocks && block.task() == VICTIM_TASK ->
          dropIfUnreported(block.attemptId());
      case ReportRange report -> {
        if (!dropsMirrorBlocks) {
          dropIfUnreported(report.rangeId());
        }
        reportThreads
            .computeIfAbsent(report.rangeId(), _ -> new CopyOnWriteArrayList<>())
            .add(Thread.currentThread());
      }
      case ReadBlock read -> injectFailure(read);
      default -> {}
    }
  }

  private synchronized void recordAttempt(RunFragment run) {
    resultAttempts.putIfAbsent(run.attemptId(), run);
    findFailure(run.attemptId())
        .ifPresent(failure -> unreportedRangeIds.addAll(selectRangeIds(run, failure, false)));
  }

  private synchronized Optional<Failure> findFailure(long attemptId) {
    int index = List.copyOf(resultAttempts.keySet()).indexOf(attemptId);
    return index < 0 ? Optional.empty() : failures.stream().skip(index).findFirst();
  }

  private void injectFailure(ReadBlock read) {
    Failure failure = findFailure(read.attemptId()).orElse(null);
    if (failure == null || failure.task != read.task()) {
      return;
    }
    RunFragment run = resultAttempts.get(read.attemptId());
    for (long rangeId : selectRangeIds(run, failure, true)) {
      InProcessCluster.waitUntil(
          "the coordinator has handled all reports of a range",
          () ->
              reportThreads.getOrDefault(rangeId, List.of()).stream()
                      .filter(thread -> !thread.isAlive())
                      .count()
                  == run.layout().getTaskCount());
    }
    // An earlier victim may have the other replica of a bucket.
    restartWorkers();
    cluster.killNode(run.layout().taskNodeIds().get(failure.task));
  }

  private void dropIfUnreported(long rangeId) {
    if (unreportedRangeIds.contains(rangeId)) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, "the test drops this request");
    }
  }

  private static List<Long> selectRangeIds(RunFragment run, Failure failure, boolean isCommitted) {
    List<Long> rangeIds = run.checkpoints() == null ? List.of() : run.checkpoints().rangeIds();
    return rangeIds.stream()
        .filter(id -> failure.committedIndexes.contains(rangeIds.indexOf(id)) == isCommitted)
        .toList();
  }

  private static void restartWorkers() {
    cluster.getWorkerIds().stream()
        .filter(id -> !cluster.isRunning(id))
        .forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  static FragmentRun getLastRun(InProcessCluster cluster) {
    return cluster
        .getCoordinator(COORDINATOR)
        .getSessions()
        .getQueryLog()
        .getRecords()
        .getLast()
        .getProgress()
        .getStatistics()
        .orElseThrow()
        .fragments()
        .getLast();
  }
}
