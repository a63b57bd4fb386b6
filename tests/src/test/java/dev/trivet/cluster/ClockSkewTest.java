package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.catalog.CatalogClock;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.network.Transport;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.node.ReadClock;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator's wrong clock expires nothing, and hides no commit from a read of the past. */
class ClockSkewTest extends LoadFixture {
  private static final String PRESENT_ROWS =
      "SELECT id FROM sales FOR SYSTEM_TIME AS OF now() ORDER BY 1";

  private record ReadingShift(long epochSeconds, long monotonicSeconds) {}

  private volatile ReadingShift readingShift = new ReadingShift(0, 0);
  private final Map<String, Duration> skews = new ConcurrentHashMap<>();
  private final AtomicInteger guardReadCount = new AtomicInteger();

  @SuppressWarnings("ThreadLocalUsage") // Each test has its own cluster.
  private final ThreadLocal<Duration> threadSkew = ThreadLocal.withInitial(() -> Duration.ZERO);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leaderWithAClockFarAheadExpiresNothing(int coordinatorCount) throws SQLException {
    startClusterWithTables(coordinatorCount);
    String leaderId = cluster.waitForLeader();
    executeSql(leaderId, "INSERT INTO sales VALUES (1); DROP TABLE sales");
    assertThat(countHistoryRows(leaderId)).isEqualTo("1");

    skews.put(leaderId, Duration.ofDays(100));
    waitForMaintenanceRounds();
    assertThat(countHistoryRows(leaderId)).isEqualTo("1");
    skews.clear();

    executeSql(leaderId, "UNDROP TABLE sales");
    assertThat(selectRows(leaderId, PRESENT_ROWS)).containsExactly("1");
    assertThat(countHistoryRows(leaderId)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {172_800, 20, -172_800})
  void skewedCoordinatorRefusesCommitsAndOthersAnswerExactly(int skewSeconds) throws SQLException {
    startClusterWithTables(3);
    skews.put(COORDINATOR, Duration.ofSeconds(skewSeconds));
    for (String sql : List.of("INSERT INTO sales VALUES (1)", "DROP TABLE sales", PRESENT_ROWS)) {
      assertThatThrownBy(() -> executeSql(COORDINATOR, sql))
          .hasMessageContaining("the clock of coordinator " + COORDINATOR);
    }
    executeSql("coordinator-1", "INSERT INTO sales VALUES (2)");
    assertThat(selectRows("coordinator-2", PRESENT_ROWS)).containsExactly("2");
    assertThat(selectRows(COORDINATOR, "TABLE sales")).containsExactly("2");

    skews.clear();
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (3)");
    assertThat(selectRows(COORDINATOR, PRESENT_ROWS)).containsExactly("2", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void startWithAClockFarAheadHidesNoLaterCommit(int coordinatorCount) throws SQLException {
    startClusterWithTables(coordinatorCount);
    cluster.killNode(COORDINATOR);
    skews.put(COORDINATOR, Duration.ofDays(2));
    cluster.startNode(COORDINATOR);
    cluster.waitUntilReady();
    openSnapshot(COORDINATOR).close();
    skews.clear();

    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1)");
    assertThat(selectRows(COORDINATOR, PRESENT_ROWS)).containsExactly("1");
  }

  /** Bug 3110. */
  @Test
  void loaderSkipsSkewedCoordinators(@TempDir Path inputDirectory)
      throws IOException, SQLException {
    startClusterWithTables(3);
    List<Path> files = List.of(Files.writeString(inputDirectory.resolve("rows.csv"), "id\n1\n"));
    skews.put(COORDINATOR, Duration.ofDays(2));
    var _ = FileLoader.load(LoadRequest.of(cluster.getUrl(), "sales", files));
    assertThat(selectRows("coordinator-1", PRESENT_ROWS)).containsExactly("1");

    String firstHostUrl = cluster.getUrl().replaceFirst(",[^/]*", "");
    assertThatThrownBy(() -> FileLoader.load(LoadRequest.of(firstHostUrl, "sales", files)))
        .hasMessageContaining("the clock of coordinator " + COORDINATOR);
  }

  /** Bug 2870. The coordinator cannot tell its clock being behind from the workers' being ahead. */
  @Test
  void workersWithClocksFarAheadSetNoCommitTime() throws SQLException {
    startClusterWithTables(1);
    skews.put(COORDINATOR, Duration.ofDays(-30));
    long commitMicros = getCatalogClock(COORDINATOR).findCommitMicros().orElseThrow();
    assertThat(commitMicros / 1000)
        .isLessThan(System.currentTimeMillis() - Duration.ofDays(29).toMillis());
  }

  /** Bug 2871. */
  @Test
  void stoppedCoordinatorConfirmsNoWrongClock() throws SQLException {
    startClusterWithTables(3);
    skews.put("coordinator-1", Duration.ofDays(60));
    InProcessCluster.waitUntil("the wrong clock is sampled", () -> acceptsSkew(40));
    cluster.killNode("coordinator-1");
    InProcessCluster.waitUntil("its sample is discarded", () -> !acceptsSkew(40));
  }

  /** Bug 3003. To the paused coordinator, both clocks of each other one jump ahead. */
  @Test
  void firstCommitAfterAPauseOfBothClocksIsRefused() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    shiftReadings();

    readingShift = new ReadingShift(40, 40);

    assertThatThrownBy(getCatalogClock(COORDINATOR)::checkLocalClock)
        .hasMessageContaining("behind");
  }

  /** Bug 3002. */
  @Test
  void stoppedCoordinatorBreaksATieButConfirmsNoPausedClock() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    shiftReadings();
    cluster.killNode("coordinator-2");

    readingShift = new ReadingShift(40, 0);
    getCatalogClock(COORDINATOR).checkLocalClock();

    readingShift = new ReadingShift(40, 40);
    assertThatThrownBy(getCatalogClock(COORDINATOR)::checkLocalClock)
        .hasMessageContaining("behind");
  }

  /** Bug 2471. */
  @Test
  void stepOfAllClocksReleasesNoDroppedTable() throws SQLException {
    startClusterWithTables(3);
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1); DROP TABLE sales");

    cluster.getCoordinatorIds().forEach(nodeId -> skews.put(nodeId, Duration.ofDays(100)));
    cluster.getCoordinatorIds().forEach(nodeId -> getCatalogClock(nodeId).checkLocalClock());
    waitForMaintenanceRounds();
    skews.clear();

    executeSql(COORDINATOR, "UNDROP TABLE sales");
    assertThat(selectRows(COORDINATOR, "TABLE sales")).containsExactly("1");
  }

  /** Bug 2471. */
  @ParameterizedTest
  @ValueSource(strings = {"step", "start", "step and restart", "two starts"})
  void clocksThatAreAheadTogetherExpireNothing(String fault) throws SQLException {
    startClusterWithTables(3);
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1); DROP TABLE sales");
    assertThat(countHistoryRows(COORDINATOR)).isEqualTo("1");

    if (fault.startsWith("step")) {
      stepAllClocks(Duration.ofDays(100));
      executeSql(COORDINATOR, "CREATE TABLE other (id int)");
    }
    if (fault.contains("start")) {
      restartCoordinators(Duration.ofDays(100));
    }
    if (fault.equals("two starts")) {
      executeSql(COORDINATOR, "CREATE TABLE other (id int)");
      restartCoordinators(Duration.ofDays(200));
    }
    stepAllClocks(getSkew(COORDINATOR));
    waitForMaintenanceRounds();

    assertThat(countHistoryRows(COORDINATOR)).isEqualTo("1");
    executeSql(COORDINATOR, "UNDROP TABLE sales");
    assertThat(selectRows(COORDINATOR, "TABLE sales")).containsExactly("1");
  }

  /** Bug 2471. */
  @Test
  void readOfThePastOmitsNoCommitThatIsDatedInTheFuture() throws SQLException {
    startClusterWithTables(3);
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1); CREATE TABLE other AS TABLE sales");
    stepAllClocks(Duration.ofHours(2));
    executeSql(COORDINATOR, "CREATE TABLE unrelated (id int)");
    stepAllClocks(Duration.ZERO);
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (2)");
    String time = selectRows(COORDINATOR, "SELECT now()::text").getFirst();
    String query = "SELECT id FROM %s FOR SYSTEM_TIME AS OF '%s' ORDER BY 1";

    assertThatThrownBy(() -> executeSql(COORDINATOR, PRESENT_ROWS))
        .hasMessageContaining("is ambiguous");

    // The dates of the commits pass, and the coordinators restart. The skew does not apply to
    // now().
    restartCoordinators(Duration.ofHours(3));
    executeSql(COORDINATOR, "INSERT INTO other VALUES (2)");
    String laterRows = PRESENT_ROWS.replace("now()", "now() + interval '150 minutes'");
    assertThat(selectRows(COORDINATOR, laterRows)).containsExactly("1", "2");
    assertThat(selectRows(COORDINATOR, query.formatted("other", time))).containsExactly("1");
    Throwable error = catchThrowable(() -> executeSql(COORDINATOR, query.formatted("sales", time)));
    assertThat(error).hasMessageContaining("is ambiguous");
    String exactTime = error.toString().replaceFirst("(?s).*have the time (\\S+).*", "$1");
    assertThat(selectRows(COORDINATOR, query.formatted("sales", exactTime))).containsExactly("1");
  }

  /** Bug 3620. The rows are correct if the dates of the commits have passed before the read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void smallStepBackHidesNoCommit(int coordinatorCount) throws SQLException {
    startClusterWithTables(coordinatorCount);
    stepAllClocks(Duration.ofSeconds(4));
    executeSql(COORDINATOR, "CREATE TABLE unrelated (id int)");
    stepAllClocks(Duration.ZERO);
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1)");

    Throwable error =
        catchThrowable(
            () -> assertThat(selectRows(COORDINATOR, PRESENT_ROWS)).containsExactly("1"));
    if (error != null) {
      assertThat(error).hasStackTraceContaining("is ambiguous");
    }
  }

  /** Bug 3620. */
  @Test
  void commitOfAClockThatIsSlightlyAheadRefusesNoRead() throws SQLException {
    startClusterWithTables(3);
    skews.put("coordinator-1", Duration.ofSeconds(3));
    executeSql("coordinator-1", "INSERT INTO sales VALUES (1)");

    assertThat(selectRows(COORDINATOR, PRESENT_ROWS)).isSubsetOf("1");
  }

  /** A round shows nothing if its commit's date passes before the read, so there are several. */
  @Test
  void correctionOfOneClockRefusesNoEarlierRead() throws SQLException {
    startClusterWithTables(3);

    ExpectedFailure.assertBugShows(
        3760,
        "is ambiguous",
        () -> {
          for (int round = 0; round < 20; round++) {
            executeSql(COORDINATOR, "CREATE TABLE t%d (id int)".formatted(round));
            String time = selectRows(COORDINATOR, "SELECT now()::text").getFirst();
            skews.put("coordinator-1", Duration.ofSeconds(4));
            executeSql("coordinator-1", "INSERT INTO t%d VALUES (1)".formatted(round));
            skews.put("coordinator-1", Duration.ZERO);
            executeSql("coordinator-1", "INSERT INTO sales VALUES (1)");
            String query = "SELECT id FROM t%d FOR SYSTEM_TIME AS OF '%s'".formatted(round, time);
            assertThatCode(() -> selectRows(COORDINATOR, query)).doesNotThrowAnyException();
          }
        });
  }

  /** Bug 3622. */
  @Test
  void droppedTableWithAFutureCreationTimeIsAmbiguous() throws SQLException {
    startClusterWithTables(3);
    stepAllClocks(Duration.ofHours(2));
    executeSql(COORDINATOR, "DROP TABLE sales");
    stepAllClocks(Duration.ZERO);
    executeSql(COORDINATOR, "CREATE TABLE other (id int)");
    String time = selectRows(COORDINATOR, "SELECT now()::text").getFirst();
    executeSql(COORDINATOR, "DROP TABLE other");
    String query = "SELECT id FROM other FOR SYSTEM_TIME AS OF '%s'".formatted(time);

    assertThatThrownBy(() -> executeSql(COORDINATOR, query)).hasMessageContaining("is ambiguous");

    stepAllClocks(Duration.ofHours(3));
    executeSql(COORDINATOR, "CREATE TABLE other (id int)");
    assertThatThrownBy(() -> executeSql(COORDINATOR, query)).hasMessageContaining("is ambiguous");
  }

  @Test
  void stepOfAllClocksRefusesNothing() throws SQLException {
    startClusterWithTables(3);
    cluster.getCoordinatorIds().forEach(nodeId -> skews.put(nodeId, Duration.ofHours(1)));
    executeSql(COORDINATOR, "INSERT INTO sales VALUES (1)");
  }

  /** Bug 3302. */
  @Test
  void stepOfTheOtherClocksCountsFromItsOwnTime() throws SQLException {
    startClusterWithTables(3);
    CatalogClock clock = getCatalogClock(COORDINATOR);
    clock.checkLocalClock();
    skews.put(COORDINATOR, Duration.ofDays(100));
    waitForGuardReads(8);
    long startNanos = System.nanoTime();
    waitForGuardReads(16);

    cluster.getCoordinatorIds().forEach(nodeId -> skews.put(nodeId, Duration.ofDays(100)));
    long tomorrowMicros = (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) * 1000;
    InProcessCluster.waitUntil(
        "the median has stepped", () -> clock.getRetentionMicros() > tomorrowMicros);

    assertThat(clock.getRetentionMicros(Duration.ofNanos(System.nanoTime() - startNanos)))
        .isLessThan(tomorrowMicros);
  }

  private void stepAllClocks(Duration skew) {
    cluster.getCoordinatorIds().forEach(nodeId -> skews.put(nodeId, skew));
    cluster.getCoordinatorIds().forEach(nodeId -> getCatalogClock(nodeId).checkLocalClock());
  }

  private void restartCoordinators(Duration skew) {
    cluster.getCoordinatorIds().forEach(cluster::killNode);
    cluster.getCoordinatorIds().forEach(nodeId -> skews.put(nodeId, skew));
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  /** A round of the first coordinator's guard reads its clock at most three times. */
  private void waitForGuardReads(int readCount) {
    int endCount = guardReadCount.get() + readCount;
    InProcessCluster.waitUntil(
        "the guard has read the clock", () -> guardReadCount.get() >= endCount);
  }

  private Duration getSkew(String nodeId) {
    if (nodeId.equals(COORDINATOR) && Thread.currentThread().getName().contains("clock-guard")) {
      guardReadCount.incrementAndGet();
    }
    return skews.getOrDefault(nodeId, threadSkew.get());
  }

  private void startClusterWithTables(int coordinatorCount) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(coordinatorCount));
    for (String nodeId : cluster.getCoordinatorIds()) {
      cluster.setClock(nodeId, new SkewedClock(() -> getSkew(nodeId)));
      cluster.killNode(nodeId);
    }
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    executeSql(COORDINATOR, "CREATE TABLE sales (id int)");
  }

  /** Steps the clock only for the check, so that no other sample is judged by it. */
  private boolean acceptsSkew(int dayCount) {
    threadSkew.set(Duration.ofDays(dayCount));
    try {
      getCatalogClock(COORDINATOR).checkLocalClock();
      return true;
    } catch (TrivetException _) {
      return false;
    } finally {
      threadSkew.remove();
    }
  }

  /**
   * Adds {@link #readingShift} to what the first coordinator reads from the others. A first sample
   * outdates earlier ones, so this returns only once both have been sampled repeatedly.
   */
  private void shiftReadings() {
    for (String nodeId : List.of("coordinator-1", "coordinator-2")) {
      AtomicInteger readCount = new AtomicInteger();
      Transport transport = cluster.getNode(nodeId).getTransport();
      transport.registerOnEventLoop(
          ReadClock.class,
          _ -> {
            readCount.incrementAndGet();
            ReadingShift shift = readingShift;
            return new ReadClock.Reading(
                transport.getIncarnation(),
                System.currentTimeMillis() * 1000 + shift.epochSeconds * 1_000_000,
                System.nanoTime() / 1000 + shift.monotonicSeconds * 1_000_000);
          });
      InProcessCluster.waitUntil(
          nodeId + " is sampled repeatedly",
          () -> {
            getCatalogClock(COORDINATOR).checkLocalClock();
            return readCount.get() >= 20;
          });
    }
  }

  private CatalogClock getCatalogClock(String nodeId) {
    return cluster.getCoordinator(nodeId).getCatalog().getClock();
  }

  /** Waits for the row, because a read waits only a limited time for the buffered ones. */
  private String countHistoryRows(String nodeId) throws SQLException {
    String query = "SELECT count(*) FROM system.query_history WHERE command_tag = 'DROP TABLE'";
    try (SqlClient client = new SqlClient(cluster.connect(nodeId))) {
      InProcessCluster.waitUntil(
          "the history has the drop", () -> !client.selectRows(query).equals(List.of("0")));
      return client.selectRows(query).getFirst();
    }
  }

  private void executeSql(String nodeId, String sql) throws SQLException {
    try (var connection = cluster.connect(nodeId);
        var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private List<String> selectRows(String nodeId, String query) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(nodeId))) {
      return client.selectRows(query);
    }
  }
}
