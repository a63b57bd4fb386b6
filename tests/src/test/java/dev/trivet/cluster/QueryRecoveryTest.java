package dev.trivet.cluster;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.faults.FileCorruption;
import dev.trivet.benchmark.faults.NodeFiles;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.io.Futures;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.TaskLayout;
import dev.trivet.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Queries must succeed, with the exact rows, when a worker fails while they run. */
class QueryRecoveryTest extends ClusterFixture {
  private static final String VICTIM = "worker-1";
  private static final int FACT_COUNT = 60_000;
  private static final String QUERY =
      """
      SELECT b.tag, count(*), sum(f.id) FROM facts f
      JOIN a ON a.id = f.a_id JOIN b ON b.id = a.b_id JOIN facts g ON g.id = f.other_id
      GROUP BY b.tag ORDER BY b.tag
      """;
  private static final String EXPLAIN_QUERY = "EXPLAIN (ANALYZE, FORMAT JSON) " + QUERY;

  enum Fault {
    KILL,
    RESTART,
    PARTITION,
    CUT_OUTGOING,
    CUT_INCOMING,
    CUT_DATA_PATH,
    /** Only the rows from the victim to one other worker are lost. */
    CUT_ONE_DATA_PATH
  }

  /** {@code progress} is the part of its bytes that the victim has sent when the fault strikes. */
  @ParameterizedTest
  @CsvSource({
    "KILL, balanced, 0.1",
    "KILL, materialize_all, 0.7",
    "RESTART, left_deep, 0.5",
    "PARTITION, right_deep, 0.4",
    "CUT_OUTGOING, segmented_by_memory, 0.3",
    "CUT_INCOMING, left_deep, 0.2",
    "CUT_DATA_PATH, materialize_all, 0.5",
    "CUT_ONE_DATA_PATH, right_deep, 0.3"
  })
  void queryReturnsExactRows(Fault fault, String strategy, double progress) throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET trivet.strategy = " + strategy);
      assertThat(runWithFault(client, QUERY, fault, progress)).isEqualTo(computeExpectedRows());
      cluster.healNetwork();
      waitUntilReleased();
    }
  }

  /** The fault strikes while later ranges have rows in every exchange. */
  @ParameterizedTest
  @EnumSource(names = {"RESTART", "PARTITION", "CUT_DATA_PATH"})
  void queryWithCheckpointsReturnsExactRows(Fault fault) throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute(
          "SET trivet.strategy = right_deep; SET trivet.forced_optimizations = checkpoints");
      AtomicInteger reportCount = new AtomicInteger();
      injectBefore(
          "coordinator-0",
          ReportRange.class,
          _ -> reportCount.incrementAndGet() > cluster.getWorkerIds().size(),
          () -> inject(fault));
      assertThat(client.selectRows(QUERY)).isEqualTo(computeExpectedRows());
      assertThat(reportCount).hasValueGreaterThan(cluster.getWorkerIds().size());
      cluster.healNetwork();
      waitUntilReleased();
    }
  }

  /**
   * All probe rows are in the last range, which the disks hold back until the others are committed.
   * They then meet the survivors' old tables, and new ones for the lost task's buckets. The two
   * keys change at different rates in the two inputs, which would give them different codes.
   */
  @ParameterizedTest
  @ValueSource(strings = {"auto", "repartition"})
  void survivorsKeepTheirHashTables(String distribution) throws SQLException {
    try (SqlClient client = startLoadedCluster(12)) {
      String sql = createWideTable(client);
      List<String> expected = client.selectRows(sql);
      client.execute("SET trivet.join_distribution = " + distribution);
      List<TaskLayout> layouts = new CopyOnWriteArrayList<>();
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  layouts.add(run.layout());
                }
              });
      assertThat(runWithKillInLastRange(client, sql)).isEqualTo(expected);
      assertThat(CheckpointRecoveryTest.getLastRun(cluster).ranges().reusedTableCount())
          .isPositive()
          .isEqualTo(countUnchangedTasks(layouts.getFirst(), layouts.getLast()));
    }
  }

  /** Counts the tasks that keep their index, their worker and their buckets. */
  private static int countUnchangedTasks(TaskLayout before, TaskLayout after) {
    Set<Integer> changedTasks = new HashSet<>();
    for (Function<TaskLayout, int[]> getTasks :
        List.<Function<TaskLayout, int[]>>of(TaskLayout::scanTasks, TaskLayout::hashTasks)) {
      int[] oldTasks = getTasks.apply(before);
      int[] newTasks = getTasks.apply(after);
      IntStream.range(0, oldTasks.length)
          .filter(bucket -> oldTasks[bucket] != newTasks[bucket])
          .forEach(bucket -> changedTasks.addAll(List.of(oldTasks[bucket], newTasks[bucket])));
    }
    return before.getTaskCount() - changedTasks.size();
  }

  /** The only survivor has no mirror, and runs the plan's exchanges alone. */
  @Test
  void queryResumesOnTheLastWorker() throws SQLException {
    try (SqlClient client = startLoadedCluster(2)) {
      String sql = createWideTable(client);
      List<String> expected = client.selectRows(sql);
      assertThat(runWithKillInLastRange(client, sql)).isEqualTo(expected);
    }
  }

  /** A cut data path makes the query avoid a healthy worker first, whose copies it then needs. */
  @ParameterizedTest
  @EnumSource(names = {"KILL", "CUT_DATA_PATH"})
  void mirroredOutputIsNeverRecomputed(Fault fault) throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET trivet.strategy = materialize_all; SET trivet.mirror_outputs = on");
      injectBefore(VICTIM, RunFragment.class, RunFragment::isResult, () -> inject(fault));
      assertThat(findRepeatedFragments(client.selectRows(EXPLAIN_QUERY))).containsExactly("2");
    }
  }

  @Test
  void mirroredOutputSurvivesAKillWithinALaterFragment() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET trivet.strategy = materialize_all; SET trivet.mirror_outputs = on");
      assertThat(findRepeatedFragments(runWithFault(client, EXPLAIN_QUERY, Fault.KILL, 0.8)))
          .hasSize(1)
          .doesNotContain("0");
    }
  }

  private static Set<String> findRepeatedFragments(List<String> explainRows) {
    JsonNode plan = JsonMapper.shared().readTree(explainRows.getFirst());
    return plan.get("segments")
        .valueStream()
        .filter(segment -> segment.get("attempt_count").asInt() > 1)
        .map(segment -> segment.get("fragment_id").asString())
        .collect(toSet());
  }

  /**
   * The groups exceed the workers' memory, so their output goes to disk. The planner has measured a
   * slow link, so it expects the segment to be worth a mirror.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryWithDefaultSettingsResumesFromADiskBoundary(boolean killsDuringFragment)
      throws SQLException {
    startCluster(
        InProcessOptions.ofWorkers(4)
            .withMemoryBytes(2_000_000)
            .withThrottles(new Throttles(0, 0, 10_000, false)));
    String sql =
        """
        EXPLAIN ANALYZE
        WITH totals AS (SELECT part, sum(id) AS total FROM facts GROUP BY part)
        SELECT t.part FROM totals t JOIN totals u ON t.total = u.part WHERE t.part + u.total < 4000
        """;
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE facts AS SELECT i AS id, i * 11 % 400000 AS part FROM generate_series(0, 399999) i");
      assertThat(String.join("\n", runWithKillInResultFragment(client, sql, killsDuringFragment)))
          .containsPattern("Segment 1 .*output disk, mirrored.*\n.*\n.* in 1 attempt;")
          .containsPattern("output result.*\n.*\n.* in 2 attempts;");
    }
  }

  /**
   * Partial aggregates that flush when full, and NULL keys that stay local, route rows by their
   * arrival order. The rows are compared one by one, since their count could still agree.
   */
  @ParameterizedTest
  @CsvSource({"on, 0.8", "off, 0.5"})
  void restartKeepsTheMultisetWhenRoutingDependsOnArrivalOrder(String mirrors, double progress)
      throws SQLException {
    String sql =
        """
        SELECT g.part, g.total, b.tag
        FROM (SELECT other_id % 20000 AS part, sum(id) AS total FROM facts GROUP BY 1) g
        LEFT JOIN a ON a.id = nullif(g.total % 7, 0) LEFT JOIN b ON b.id = a.b_id + g.part
        """;
    try (SqlClient client = startLoadedCluster()) {
      List<String> expected = client.selectRows(sql).stream().sorted().toList();
      client.execute(
          "SET trivet.strategy = materialize_all; SET trivet.query_memory_bytes = 100000;"
              + "SET trivet.mirror_outputs = "
              + mirrors);
      assertThat(runWithFault(client, sql, Fault.RESTART, progress).stream().sorted().toList())
          .hasSize(20_000)
          .isEqualTo(expected);
    }
  }

  /**
   * The files are spills of joins, fragment outputs, and outputs with their mirrors. The victim's
   * link stalls after 4 kB until the next listing, so the query cannot end between two listings.
   */
  @Test
  void queryRepeatsTheWorkInCorruptTemporaryFiles() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      for (String settings :
          List.of(
              "SET trivet.strategy = right_deep; SET trivet.query_memory_bytes = 100000",
              "SET trivet.strategy = materialize_all; RESET trivet.query_memory_bytes",
              "SET trivet.mirror_outputs = on")) {
        client.execute(settings);
        Random random = new Random(0);
        Set<Path> corruptFiles = new HashSet<>();
        TokenBucket sendBucket = cluster.getNode(VICTIM).getTransport().getLink().getSendBucket();
        sendBucket.setMaxTotalBytes(sendBucket.getUsage().bytes());
        CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(QUERY));
        spinUntil(
            () -> {
              listTemporaryFiles(VICTIM).stream()
                  .filter(file -> !corruptFiles.contains(file))
                  .filter(file -> FileCorruption.INVERT_BYTE.corruptFile(file, random))
                  .forEach(corruptFiles::add);
              sendBucket.setMaxTotalBytes(sendBucket.getUsage().bytes() + 4096);
              return rows.isDone();
            });
        sendBucket.setMaxTotalBytes(Long.MAX_VALUE);
        assertThat(corruptFiles).as(settings).isNotEmpty();
        assertThat(rows.join()).as(settings).isEqualTo(computeExpectedRows());
        waitUntilReleased();
      }
    }
  }

  /** One corrupt temporary file makes the query avoid the victim, whose sections are intact. */
  @Test
  void avoidedWorkerSuppliesTheIntactCopyOfACorruptSection() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute(
          "SET trivet.strategy = materialize_all; SET trivet.mirror_outputs = off;"
              + "SET trivet.buffer_cache = off");
      List<Path> dataFiles = listFiles("worker-0", ".*\\.data");
      Random random = new Random(0);
      AtomicInteger fragmentCount = new AtomicInteger();
      AtomicBoolean hasCorruptOutput = new AtomicBoolean();
      injectBefore(
          VICTIM,
          RunFragment.class,
          _ -> fragmentCount.incrementAndGet() == 2,
          () -> {
            dataFiles.forEach(QueryRecoveryTest::zeroFile);
            hasCorruptOutput.set(
                listTemporaryFiles(VICTIM).stream()
                    .anyMatch(file -> FileCorruption.INVERT_BYTE.corruptFile(file, random)));
          });
      assertThat(client.selectRows(QUERY)).isEqualTo(computeExpectedRows());
      assertThat(hasCorruptOutput).as("the first fragment's output was corrupted").isTrue();
    }
  }

  private static void zeroFile(Path file) {
    try {
      Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The client already has rows, so the query cannot be repeated. */
  @Test
  void corruptResultSpoolFailsTheStatement() {
    assertThatThrownBy(() -> readCorruptResultSpool(false))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("58030"))
        .hasMessageContainingAll("wrong checksum", "temporary file");
  }

  @Test
  void resultIsCompleteOnceItsFirstRowIsSent() throws SQLException {
    readCorruptResultSpool(true);
  }

  @ParameterizedTest
  @EnumSource(names = {"INVERT_BYTE", "ZERO_SECTOR", "MISDIRECT_SECTOR"})
  void damagedSectorOfAResultSpoolIsRestored(FileCorruption corruption) throws SQLException {
    readResultSpool(corruption, 1, false);
  }

  /** Damages more sectors than the parity can restore. */
  private void readCorruptResultSpool(boolean keepsMirror) throws SQLException {
    readResultSpool(FileCorruption.ZERO_SECTOR, 50, keepsMirror);
  }

  private void readResultSpool(FileCorruption corruption, int corruptionCount, boolean keepsMirror)
      throws SQLException {
    startCluster(1, 1);
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10_000);
      ResultSet rows =
          statement.executeQuery("SELECT md5(i::TEXT) FROM generate_series(1, 200000) i");
      List<Path> files = listTemporaryFiles("coordinator-0");
      assertThat(files).as("the spool's data file and parity file").hasSize(2);
      Path dataFile = files.getFirst();
      assertThat(dataFile.toFile().length()).isGreaterThan(files.getLast().toFile().length());
      if (!keepsMirror) {
        cluster.killNode("worker-0");
      }
      Random random = new Random(0);
      for (int index = 0; index < corruptionCount; index++) {
        assertThat(corruption.corruptFile(dataFile, random)).isTrue();
      }
      int rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getString(1)).hasSize(32).doesNotContain("\0");
        rowCount++;
      }
      assertThat(rowCount).isEqualTo(200_000);
    }
  }

  @Test
  void lossOfBothReplicasNamesTheTableAndNodesUntilOneReturns() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      List<String> lostIds = List.of("worker-1", "worker-2", "worker-3");
      lostIds.forEach(cluster::killNode);
      assertThatThrownBy(() -> client.execute("SELECT count(*) FROM facts"))
          .hasMessageMatching(".*table \"facts\" is unavailable.*worker-\\d and worker-\\d.*");
      lostIds.subList(0, 2).forEach(cluster::startNode);
      InProcessCluster.waitUntil(
          "three workers are up",
          () -> cluster.getCoordinator("coordinator-0").getMembership().getUpWorkers().size() == 3);
      assertThat(client.selectRows(QUERY)).isEqualTo(computeExpectedRows());
    }
  }

  @Test
  void timeoutEndsAQueryWhoseWorkersAreAllSilent() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("SET statement_timeout = 200");
      cluster.partitionNodes(Set.copyOf(cluster.getWorkerIds()));
      assertThatThrownBy(() -> client.execute(QUERY)).hasMessageContaining("statement timeout");
      cluster.healNetwork();
      waitUntilReleased();
    }
  }

  private SqlClient startLoadedCluster() throws SQLException {
    return startLoadedCluster(4);
  }

  private SqlClient startLoadedCluster(int workerCount) throws SQLException {
    startCluster(
        InProcessOptions.ofWorkers(workerCount).withThrottles(new Throttles(0, 0, 400_000, false)));
    SqlClient client = new SqlClient(cluster.connect());
    client.execute(
        """
        CREATE TABLE facts AS
          SELECT i AS id, i * 7 %% 5000 AS a_id, i * 11 %% %1$d AS other_id
          FROM generate_series(0, %1$d - 1) i;
        CREATE TABLE a AS SELECT i AS id, i %% 900 AS b_id FROM generate_series(0, 4999) i;
        CREATE TABLE b AS SELECT i AS id, i %% 3 AS tag FROM generate_series(0, 899) i;
        SET trivet.join_distribution = repartition
        """
            .formatted(FACT_COUNT));
    setLinksThrottled(true);
    return client;
  }

  /** Creates a table whose rows are all in the last bucket, and returns a query that probes it. */
  private String createWideTable(SqlClient client) throws SQLException {
    setLinksThrottled(false);
    client.execute("SET trivet.buffer_cache = off");
    client.execute(
        "CREATE TABLE wide AS SELECT %d AS id, i / 4 AS fact_id, (i / 4 * 7 + i %% 2) %% 5000 AS a_id, md5(i::TEXT) AS code FROM generate_series(1, 200000) i"
            .formatted(findKeyOfLastBucket()));
    return "SELECT g.a_id % 9, count(*), max(f.code || g.a_id) FROM wide f JOIN facts g ON g.id = f.fact_id AND g.a_id = f.a_id GROUP BY 1 ORDER BY 1";
  }

  /**
   * The builds come from the buffer cache, so only the scan of the last range meets the stalled
   * disks. The query cannot end before the kill, and the kill follows the other ranges' commits.
   */
  private List<String> runWithKillInLastRange(SqlClient client, String sql) throws SQLException {
    client.execute(
        """
        SET trivet.buffer_cache = on; SELECT sum(id), sum(a_id) FROM facts;
        SET trivet.forced_optimizations = checkpoints;
        SET trivet.disabled_optimizations = 'replication, replanning'
        """);
    Map<Long, List<Thread>> reportThreads = new ConcurrentHashMap<>();
    cluster
        .getNode("coordinator-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof ReportRange report) {
                reportThreads
                    .computeIfAbsent(report.rangeId(), _ -> new CopyOnWriteArrayList<>())
                    .add(Thread.currentThread());
              }
            });
    setWorkerDiskFaults(DiskFault.STALLED_READS);
    CompletableFuture<List<String>> result = Futures.supplyAsync(() -> client.selectRows(sql));
    InProcessCluster.waitUntil(
        "the coordinator has handled all reports of three ranges",
        () -> reportThreads.values().stream().filter(this::hasEndedForEachWorker).count() == 3);
    inject(Fault.KILL);
    setWorkerDiskFaults(DiskFault.NONE);
    List<String> rows = result.join();
    assertThat(CheckpointRecoveryTest.getLastRun(cluster).ranges().resumedFraction())
        .isBetween(0.7, 0.8);
    return rows;
  }

  private boolean hasEndedForEachWorker(List<Thread> threads) {
    return threads.size() == cluster.getWorkerIds().size()
        && threads.stream().noneMatch(Thread::isAlive);
  }

  private void setWorkerDiskFaults(DiskFault fault) {
    cluster.getWorkerIds().stream()
        .filter(cluster::isRunning)
        .flatMap(id -> cluster.getNode(id).getDisks().stream())
        .forEach(disk -> disk.setFault(fault));
  }

  private static int findKeyOfLastBucket() {
    long[] keys = LongStream.range(0, 10_000).toArray();
    long[] hashes =
        new KeyHasher(List.of(DataType.INTEGER), new int[] {0})
            .hash(new Batch(keys.length, new Vector[] {new LongVector(keys, null)}));
    return IntStream.range(0, keys.length)
        .filter(key -> KeyHasher.getBucket(hashes[key], 256) == 255)
        .findFirst()
        .orElseThrow();
  }

  private void setLinksThrottled(boolean isThrottled) {
    cluster.getWorkerIds().stream()
        .filter(cluster::isRunning)
        .forEach(id -> cluster.getNode(id).getTransport().getLink().setThrottled(isThrottled));
  }

  private static List<String> computeExpectedRows() {
    long[] counts = new long[3];
    long[] sums = new long[3];
    for (int id = 0; id < FACT_COUNT; id++) {
      int tag = id * 7 % 5000 % 900 % 3;
      counts[tag]++;
      sums[tag] += id;
    }
    return List.of(0, 1, 2).stream().map(tag -> tag + "|" + counts[tag] + "|" + sums[tag]).toList();
  }

  /** The victim's link stalls at {@code progress}, so the query cannot end before the fault. */
  private List<String> runWithFault(SqlClient client, String sql, Fault fault, double progress) {
    TokenBucket sendBucket = cluster.getNode(VICTIM).getTransport().getLink().getSendBucket();
    long startBytes = sendBucket.getUsage().bytes();
    client.selectRows(sql);
    long endBytes = sendBucket.getUsage().bytes();
    long faultBytes = endBytes + (long) ((endBytes - startBytes) * progress);
    sendBucket.setMaxTotalBytes(faultBytes);
    CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(sql));
    try {
      spinUntil(() -> sendBucket.getUsage().bytes() > faultBytes || rows.isDone());
      assertThat(rows).as("the query when the fault strikes").isNotDone();
      inject(fault);
    } finally {
      sendBucket.setMaxTotalBytes(Long.MAX_VALUE);
    }
    return rows.join();
  }

  /** Kills the victim before it starts the last fragment, or once that has sent rows. */
  private List<String> runWithKillInResultFragment(
      SqlClient client, String sql, boolean killsDuringFragment) {
    if (!killsDuringFragment) {
      injectBefore(VICTIM, RunFragment.class, RunFragment::isResult, () -> inject(Fault.KILL));
      return client.selectRows(sql);
    }
    TokenBucket sendBucket = cluster.getNode(VICTIM).getTransport().getLink().getSendBucket();
    AtomicLong faultBytes = new AtomicLong(Long.MAX_VALUE);
    injectBefore(
        VICTIM,
        RunFragment.class,
        RunFragment::isResult,
        () -> {
          faultBytes.set(sendBucket.getUsage().bytes() + 20_000);
          sendBucket.setMaxTotalBytes(faultBytes.get());
        });
    CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(sql));
    try {
      spinUntil(() -> sendBucket.getUsage().bytes() > faultBytes.get() || rows.isDone());
      assertThat(rows).as("the query when the fault strikes").isNotDone();
      inject(Fault.KILL);
    } finally {
      sendBucket.setMaxTotalBytes(Long.MAX_VALUE);
    }
    return rows.join();
  }

  /** Runs {@code fault} before {@code nodeId} handles the first request that matches. */
  private <Q> void injectBefore(
      String nodeId, Class<Q> requestClass, Predicate<Q> matches, Runnable fault) {
    AtomicBoolean isInjected = new AtomicBoolean();
    cluster
        .getNode(nodeId)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (requestClass.isInstance(request)
                  && matches.test(requestClass.cast(request))
                  && !isInjected.getAndSet(true)) {
                fault.run();
              }
            });
  }

  private void inject(Fault fault) {
    Set<String> others = Set.copyOf(cluster.getNodeIds());
    switch (fault) {
      case KILL -> cluster.killNode(VICTIM);
      case RESTART -> {
        cluster.killNode(VICTIM);
        cluster.startNode(VICTIM);
      }
      case PARTITION -> cluster.partitionNodes(Set.of(VICTIM));
      case CUT_OUTGOING ->
          cluster.setNetworkFault(VICTIM, new NetworkFault(others, Set.of(), false, 0));
      case CUT_INCOMING ->
          cluster.setNetworkFault(VICTIM, new NetworkFault(Set.of(), others, false, 0));
      case CUT_DATA_PATH ->
          cluster.setNetworkFault(VICTIM, new NetworkFault(others, others, true, 0));
      case CUT_ONE_DATA_PATH ->
          cluster.setNetworkFault(VICTIM, new NetworkFault(Set.of("worker-2"), Set.of(), true, 0));
    }
  }

  private List<Path> listTemporaryFiles(String nodeId) {
    return new NodeFiles(cluster.getConfig(nodeId).dataDirectories()).listFiles("temporary");
  }

  private void waitUntilReleased() {
    for (String nodeId : cluster.getWorkerIds()) {
      if (cluster.isRunning(nodeId)) {
        Worker worker = cluster.getWorker(nodeId);
        InProcessCluster.waitUntil(
            nodeId + " holds no query state",
            () ->
                worker.getFragments().getQueryCount() == 0
                    && worker.getFragments().getTemporaryBytes() == 0);
      }
    }
  }

  private static void spinUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(200_000);
    }
  }
}
