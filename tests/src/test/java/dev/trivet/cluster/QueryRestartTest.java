package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.QueryMessages.CheckQuery;
import dev.trivet.node.QueryMessages.LoadOutput;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When a query runs again after a failure, and when it gives up. */
class QueryRestartTest extends ClusterFixture {
  private static final String QUERY = "SELECT sum(id) FROM numbers";

  private static final int STOP_COUNT = 12;

  private final Set<Long> failedAttemptIds = ConcurrentHashMap.newKeySet();

  @Test
  void workerThatDroppedAQueryRunsItsNextAttempt() throws SQLException {
    try (SqlClient client = startLoadedCluster(2, 100)) {
      // worker-1 stalls the first attempt, which ends when worker-0 has given up on the
      // coordinator.
      CompletableFuture<Void> restart = new CompletableFuture<>();
      intercept(
          "coordinator-0",
          CheckQuery.class,
          _ -> {
            if (!restart.isDone()) {
              throw createError(SqlState.CONNECTION_FAILURE);
            }
          });
      intercept(
          "worker-1",
          RunFragment.class,
          run -> {
            failedAttemptIds.add(run.attemptId());
            if (failedAttemptIds.size() > 1) {
              restart.complete(null);
            }
            Futures.await(restart);
            throw createError(SqlState.IO_ERROR);
          });
      client.assertRows(QUERY, "5050");
    }
  }

  @Test
  void onlyRepeatedFailuresOfOneProcessEndAQuery() throws SQLException {
    try (SqlClient client = startLoadedCluster(2, 100)) {
      failAttempts(14);
      client.assertRows(QUERY, "5050");
      assertThat(failedAttemptIds).hasSize(14);
      failAttempts(Integer.MAX_VALUE);
      client.assertError(QUERY, "08006", "injected");
    }
  }

  @Test
  void queryIsPlannedAgainIfASurvivorLacksTheMemoryForTwoTasks() throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 3000)) {
      client.execute("SET trivet.mirror_outputs = on");
      AtomicBoolean ranOutOfMemory = new AtomicBoolean();
      for (String nodeId : cluster.getWorkerIds()) {
        intercept(
            nodeId,
            RunFragment.class,
            run -> {
              List<String> nodeIds = run.layout().taskNodeIds();
              if (nodeId.equals("worker-1") && run.isResult()) {
                throw createError(SqlState.IO_ERROR);
              }
              if (Set.copyOf(nodeIds).size() < nodeIds.size()) {
                ranOutOfMemory.set(true);
                throw createError(SqlState.OUT_OF_MEMORY);
              }
            });
      }
      client.assertRows(
          "WITH s AS (SELECT id FROM numbers WHERE random() < 2) SELECT count(*) FROM s JOIN s t USING (id)",
          "3000");
      assertThat(ranOutOfMemory).isTrue();
    }
  }

  /**
   * One worker applies the limit itself, and so writes the rows. With two, the coordinator applies
   * it and writes them.
   */
  @Test
  void rowsOfAFailedWorkerWriteAreDiscardedBeforeTheCoordinatorWrites() throws SQLException {
    try (SqlClient client = startLoadedCluster(2, 50_000)) {
      AtomicBoolean hasFailed = new AtomicBoolean();
      intercept(
          "worker-1",
          RunFragment.class,
          _ -> {
            if (!hasFailed.getAndSet(true)) {
              throw createError(SqlState.IO_ERROR);
            }
          });
      AtomicBoolean hasWritten = new AtomicBoolean();
      intercept(
          "worker-0",
          LoadOutput.class,
          request -> {
            if (!hasWritten.getAndSet(true)) {
              Futures.await(
                  cluster.getNode("coordinator-0").getTransport().call("worker-0", request));
              throw createError(SqlState.CONNECTION_FAILURE);
            }
          });
      client.execute("CREATE TABLE top AS SELECT id FROM numbers ORDER BY id LIMIT 40000");
      assertThat(hasWritten).isTrue();
      client.assertRows(
          "SELECT count(*), count(DISTINCT id), max(id) FROM top", "40000|40000|40000");
    }
  }

  @Test
  void queryEndsOnceThreeWorkersThatExitedUnderItAreDown() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster(5, 1)) {
      stopEmptyWorkers(cluster::killNode);
      client.assertError(
          QUERY, "58000", "processes of " + String.join(", ", getEmptyWorkerIds()) + " crashed");
      assertThat(failedAttemptIds).hasSize(3);
    }
  }

  /** Bug 2821: the first dial is unanswered for 3 s, and later ones are refused. */
  @Test
  void exitCountsAlthoughItsFirstPingTimesOut() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster(5, 1);
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      InetSocketAddress address = (InetSocketAddress) listener.getLocalSocketAddress();
      Thread.startVirtualThread(() -> delayFirstDial(listener));
      List<String> nodeIds = getEmptyWorkerIds();
      stopEmptyWorkers(
          nodeId -> {
            if (nodeId.equals(nodeIds.getLast())) {
              cluster.getNode("coordinator-0").getTransport().setAddress(nodeId, address);
            }
            cluster.killNode(nodeId);
          });
      client.assertError(QUERY, "58000", "processes of " + String.join(", ", nodeIds) + " crashed");
    }
  }

  @Test
  void queryOutlastsTwoKillsOfWorkersThatStayDown() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster(4, 1)) {
      stopEmptyWorkers(cluster::killNode);
      client.assertRows(QUERY, "1");
      assertThat(failedAttemptIds).hasSize(2);
    }
  }

  @Test
  void queryOutlastsShutdownsOfWorkersThatStayDown() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster(5, 1)) {
      stopEmptyWorkers(
          nodeId -> {
            cluster.getWorker(nodeId).close();
            cluster.killNode(nodeId);
          });
      client.assertRows(QUERY, "1");
      assertThat(failedAttemptIds).hasSize(3);
    }
  }

  @Test
  void queryEndsAfterTwoCrashesOfWorkersThatReturn() throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 100)) {
      stopInTurn("worker-0", "worker-1", this::crashWorker);
      assertEndsAfterTwoCrashes(client, List.of("worker-0", "worker-1"));
    }
  }

  /** The coordinator dials a socket that never answers, so its ping cannot show the exit. */
  @Test
  void crashCountsAlthoughThePingAfterItTimesOut() throws SQLException, IOException {
    try (SqlClient client = startLoadedCluster(3, 100);
        ServerSocket silentSocket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      stopInTurn(
          "worker-0",
          "worker-1",
          nodeId -> {
            if (nodeId.equals("worker-0")) {
              cluster
                  .getNode("coordinator-0")
                  .getTransport()
                  .setAddress(nodeId, (InetSocketAddress) silentSocket.getLocalSocketAddress());
            }
            crashWorker(nodeId);
          });
      assertEndsAfterTwoCrashes(client, List.of("worker-0", "worker-1"));
    }
  }

  @Test
  void queryOutlastsTwelveUnrelatedCrashes() throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 100)) {
      stopInTurn("worker-0", "worker-1", cluster::killNode);
      client.assertRows(QUERY, "5050");
      assertThat(failedAttemptIds).hasSize(STOP_COUNT);
    }
  }

  @Test
  void queryOutlastsOneCrashAndAKillOfAWorkerThatReturns() throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 100)) {
      CompletableFuture<Void> kill = new CompletableFuture<>();
      stopInTurn(
          "worker-0",
          "worker-1",
          nodeId -> {
            if (failedAttemptIds.size() == 1) {
              crashWorker(nodeId);
            } else if (failedAttemptIds.size() == 2) {
              intercept("worker-0", RunFragment.class, _ -> {});
              cluster.killNode(nodeId);
              kill.complete(null);
            }
          });
      CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(QUERY));
      Futures.await(kill);
      cluster.startNode("worker-1");
      assertThat(rows.join()).containsExactly("5050");
    }
  }

  /** Both queries are running at each crash, unless one of them waits for the other's end. */
  @Test
  void onlyTheQueryThatCrashesWorkersFails() throws SQLException, InterruptedException {
    try (SqlClient client = startLoadedCluster(3, 100);
        SqlClient crashingClient = new SqlClient(cluster.connect())) {
      crashingClient.execute("SET trivet.node_shares = uniform");
      BlockingQueue<RunFragment> runs = new LinkedBlockingQueue<>();
      Map<Long, CompletableFuture<Void>> releases = new ConcurrentHashMap<>();
      LongFunction<CompletableFuture<Void>> getRelease =
          queryId -> releases.computeIfAbsent(queryId, _ -> new CompletableFuture<>());
      Consumer<RunFragment> awaitRelease = run -> Futures.await(getRelease.apply(run.queryId()));
      Consumer<RunFragment> recordRun = runs::add;
      intercept("worker-0", RunFragment.class, awaitRelease);
      intercept("worker-1", RunFragment.class, awaitRelease);
      intercept("worker-2", RunFragment.class, recordRun.andThen(awaitRelease));
      CompletableFuture<List<String>> rows = Futures.supplyAsync(() -> client.selectRows(QUERY));
      long otherQueryId = runs.take().queryId();
      CompletableFuture<Void> failure =
          CompletableFuture.runAsync(
              () -> crashingClient.assertError(QUERY, "58000", "crashed while they ran it"),
              Thread::startVirtualThread);
      long crashingQueryId = runs.take().queryId();

      crashWorker("worker-0");
      waitForRuns(
          runs,
          run -> !run.layout().taskNodeIds().contains("worker-0"),
          otherQueryId,
          crashingQueryId);
      cluster.startNode("worker-0");
      cluster.waitUntilReady();
      intercept("worker-0", RunFragment.class, awaitRelease);
      runs.clear();
      crashWorker("worker-1");
      cluster.startNode("worker-1");
      // The first attempt under the lock shows that the second crash has ended the earlier ones.
      long firstHolderId = runs.take().queryId();
      getRelease.apply(otherQueryId).complete(null);
      if (firstHolderId != crashingQueryId) {
        waitForRuns(runs, _ -> true, crashingQueryId);
      }
      cluster.waitUntilReady();
      crashWorker("worker-0");
      cluster.startNode("worker-0");

      failure.join();
      assertThat(rows.join()).containsExactly("5050");
      getRelease.apply(crashingQueryId).complete(null);
    }
  }

  /** A crash marker names no cause, so the only running query is taken for it. */
  @Test
  void queryOutlastsCrashesThatNoQueryCauses() throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 100)) {
      stopInTurn("worker-0", "worker-1", this::crashWorker);
      ExpectedFailure.assertBugShows(93, "crashed while they ran it", () -> client.execute(QUERY));
    }
  }

  @Test
  void queryOutlastsOneHundredBrokenConnections() throws SQLException {
    try (SqlClient client = startLoadedCluster(2, 100)) {
      failAttempts(100);
      ExpectedFailure.assertBugShows(89, "injected", () -> client.execute(QUERY));
    }
  }

  @Test
  void queryOutlastsThirtyBrokenConnections() throws SQLException {
    try (SqlClient client = startLoadedCluster(2, 100)) {
      failAttempts(30);
      client.assertRows(QUERY, "5050");
      assertThat(failedAttemptIds).hasSize(30);
    }
  }

  /** Each pair of three workers shares buckets, so the query can avoid only one of them. */
  @ParameterizedTest
  @EnumSource(names = {"CONNECTION_FAILURE", "IO_ERROR"})
  void queryStopsUsingAWorkerThatEndsEachOfItsRuns(SqlState sqlState) throws SQLException {
    try (SqlClient client = startLoadedCluster(3, 3000)) {
      AtomicInteger faultyRunCount = new AtomicInteger();
      intercept(
          "worker-2",
          RunFragment.class,
          _ -> {
            faultyRunCount.incrementAndGet();
            throw createError(sqlState);
          });
      intercept("worker-0", RunFragment.class, run -> failAttemptsWithout("worker-2", run, 0));
      intercept("worker-1", RunFragment.class, run -> failAttemptsWithout("worker-2", run, 2));
      client.assertRows(QUERY, "4501500");
      assertThat(failedAttemptIds).hasSize(4);
      assertThat(faultyRunCount).hasValue(3);
    }
  }

  /** Fails two attempts that avoid {@code nodeId}, after {@code firstIndex} others have failed. */
  private synchronized void failAttemptsWithout(String nodeId, RunFragment run, int firstIndex) {
    int index = failedAttemptIds.size();
    if (!run.layout().taskNodeIds().contains(nodeId)
        && (index == firstIndex || index == firstIndex + 1)
        && failedAttemptIds.add(run.attemptId())) {
      throw createError(SqlState.CONNECTION_FAILURE);
    }
  }

  private static void waitForRuns(
      BlockingQueue<RunFragment> runs, Predicate<RunFragment> condition, Long... queryIds)
      throws InterruptedException {
    Set<Long> pendingIds = new HashSet<>(List.of(queryIds));
    while (!pendingIds.isEmpty()) {
      RunFragment run = runs.take();
      if (condition.test(run)) {
        pendingIds.remove(run.queryId());
      }
    }
  }

  private void assertEndsAfterTwoCrashes(SqlClient client, List<String> nodeIds) {
    client.assertError(QUERY, "58000", "processes of " + String.join(", ", nodeIds) + " crashed");
    assertThat(failedAttemptIds).hasSize(2);
  }

  private List<String> getEmptyWorkerIds() throws IOException {
    List<String> nodeIds = new ArrayList<>();
    for (String nodeId : cluster.getWorkerIds()) {
      if (listFiles(nodeId, ".*\\.data").isEmpty()) {
        nodeIds.add(nodeId);
      }
    }
    return nodeIds;
  }

  /** Has each attempt stop the first of its workers that stores no rows. */
  private void stopEmptyWorkers(Consumer<String> stopWorker) throws IOException {
    List<String> nodeIds = getEmptyWorkerIds();
    for (String nodeId : nodeIds) {
      List<String> earlierIds = nodeIds.subList(0, nodeIds.indexOf(nodeId));
      intercept(
          nodeId,
          RunFragment.class,
          run -> {
            if (Collections.disjoint(earlierIds, run.layout().taskNodeIds())) {
              failedAttemptIds.add(run.attemptId());
              stopWorker.accept(nodeId);
            }
          });
    }
  }

  /** Stops {@code nodeId} when it gets a fragment, but only after {@code nextId} is ready again. */
  private void stopInTurn(String nodeId, String nextId, Consumer<String> stopWorker) {
    intercept(
        nodeId,
        RunFragment.class,
        run -> {
          if (failedAttemptIds.size() == STOP_COUNT || !failedAttemptIds.add(run.attemptId())) {
            return;
          }
          if (failedAttemptIds.size() > 1) {
            cluster.startNode(nextId);
            cluster.waitUntilReady();
          }
          stopInTurn(nextId, nodeId, stopWorker);
          stopWorker.accept(nodeId);
        });
  }

  private void failAttempts(int attemptCount) {
    for (String nodeId : cluster.getWorkerIds()) {
      intercept(
          nodeId,
          RunFragment.class,
          run -> {
            if (failedAttemptIds.size() < attemptCount && failedAttemptIds.add(run.attemptId())) {
              throw createError(SqlState.CONNECTION_FAILURE);
            }
          });
    }
  }

  private <Q> void intercept(String nodeId, Class<Q> requestClass, Consumer<Q> action) {
    cluster
        .getNode(nodeId)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (requestClass.isInstance(request)) {
                action.accept(requestClass.cast(request));
              }
            });
  }

  private static void delayFirstDial(ServerSocket listener) {
    try (listener;
        Socket _ = listener.accept()) {
      Clock.getSystemClock().sleep(Duration.ofSeconds(3));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TrivetException createError(SqlState sqlState) {
    return new TrivetException(sqlState, "injected error");
  }

  /** No test waits for a failure timeout, so the cluster has the default ones. */
  private SqlClient startLoadedCluster(int workerCount, int rowCount) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(workerCount));
    SqlClient client = new SqlClient(cluster.connect());
    client.execute(
        "CREATE TABLE numbers AS SELECT id FROM generate_series(1, %d) id; SET trivet.node_shares = uniform"
            .formatted(rowCount));
    return client;
  }
}
