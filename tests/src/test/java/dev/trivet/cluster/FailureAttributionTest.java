package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.write.WriteSummary;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement fails only for a real fault, and its error names the right cause. */
class FailureAttributionTest extends LoadFixture {
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM t a, t b, t c, t d WHERE a.id + b.id < c.id * d.id";

  enum ExitCause {
    SHUTDOWN,
    KILL,
    CRASH
  }

  @Test
  void loadAndQueryOutlastStalledSyncsOnEveryNode() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    stallAllDisks();
    Future<?> load = CompletableFuture.runAsync(() -> commitLoad(0), Thread::startVirtualThread);
    try {
      Clock.getSystemClock()
          .sleep(InProcessOptions.QUICK_FAILURES.failureTimeout().multipliedBy(3));
      assertLoads();
      assertThat(load).isNotDone();
    } finally {
      setDiskFaults(DiskFault.NONE);
    }
    Futures.await(load);
    assertLoads(0);
  }

  @Test
  void coordinatorThatIsCutOffBlamesNoWorker() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    commitLoad(0);
    try (SqlClient client = new SqlClient(cluster.connect(COORDINATOR))) {
      Future<?> failure =
          CompletableFuture.runAsync(
              () -> client.assertError(ENDLESS_QUERY, "57P03", "coordinator-0 is cut off"),
              Thread::startVirtualThread);
      waitUntilRunningOn("worker-0");
      cluster.partitionNodes(Set.of(COORDINATOR));
      Futures.await(failure);

      cluster.healNetwork();
      client.assertRows("SELECT sum(id) FROM t", "499500");
    }
  }

  @Test
  void coordinatorWithAQuorumWaitsForTheWorkersThatOthersReach() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    String followerId = getFollowerIds().getFirst();
    Membership membership = cluster.getCoordinator(followerId).getMembership();
    try (SqlClient client = new SqlClient(cluster.connect(followerId))) {
      cluster.setNetworkFault(followerId, NetworkFault.ofPartition(Set.of("worker-0")));
      InProcessCluster.waitUntil("worker-0 is missing", () -> !membership.isUp("worker-0"));
      client.assertError("INSERT INTO t VALUES (1)", "57P03", followerId + " is cut off");

      cluster.healNetwork();
      client.execute("INSERT INTO t VALUES (2)");
      client.assertRows("SELECT id FROM t", "2");
    }
  }

  /** Bug 3152. The second coordinator has no workers either, as just after its start. */
  @Test
  void coordinatorWithoutWorkersConfirmsNoViewBeforeTheThirdHasReplied() {
    startCluster(
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES));
    CompletableFuture<Void> replyBarrier = new CompletableFuture<>();
    cluster
        .getNode("coordinator-2")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request.getClass().getSimpleName().equals("FindOtherWorkers")) {
                replyBarrier.join();
              }
            });
    Set<String> isolatedIds = Set.of(COORDINATOR, "coordinator-1");
    cluster.setNetworkFault("worker-0", NetworkFault.ofPartition(isolatedIds));
    InProcessCluster.waitUntil(
        "both miss worker-0",
        () ->
            isolatedIds.stream()
                .allMatch(
                    id -> cluster.getCoordinator(id).getMembership().getAdmittedIds().isEmpty()));
    FailureDiagnoser diagnoser =
        cluster.getCoordinator(COORDINATOR).getTransactions().getDiagnoser();

    try {
      assertFails(SqlState.CANNOT_CONNECT_NOW, "is cut off", diagnoser::awaitConfirmedView);
    } finally {
      replyBarrier.complete(null);
    }

    cluster.killNode("worker-0");
    InProcessCluster.waitUntil(
        "the loss of all workers is confirmed",
        () -> catchThrowable(diagnoser::awaitConfirmedView) == null);
  }

  @Test
  void actionIsRepeatedIfAWorkerHasReconnectedDuringIt() {
    startCluster(InProcessOptions.ofWorkers(1));
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    AtomicInteger attemptCount = new AtomicInteger();

    int result =
        new FailureDiagnoser(cluster.getNode(COORDINATOR), membership)
            .callWithConfirmedView(
                () -> {
                  if (attemptCount.incrementAndGet() == 1) {
                    cluster
                        .getNode(COORDINATOR)
                        .getTransport()
                        .disconnect("worker-0", "the coordinator was paused");
                    InProcessCluster.waitUntil("worker-0 is up", () -> membership.isUp("worker-0"));
                    throw new TrivetException(SqlState.CONNECTION_FAILURE, "worker-0 is down");
                  }
                  return attemptCount.get();
                });

    assertThat(result).isEqualTo(2);
  }

  @Test
  void simultaneousCrashesDuringALoadAskForARetry() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      cluster.getWorkerIds().forEach(cluster::killNode);
      cluster.getWorkerIds().forEach(cluster::startNode);
      cluster.waitUntilReady();
      assertFails(SqlState.SERIALIZATION_FAILURE, "retry the load", () -> load.finish(summary));
    }
    commitLoad(0);
    assertLoads(0);
  }

  @ParameterizedTest
  @EnumSource
  void onlyCrashesOfTwoWorkersEndAQuery(ExitCause cause) throws Exception {
    boolean isCrash = cause == ExitCause.CRASH;
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    List<AtomicInteger> runCounts = List.of(countRuns("worker-0"), countRuns("worker-1"));
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      Future<?> result =
          CompletableFuture.runAsync(
              () ->
                  SqlClient.assertFailure(
                      () -> statement.execute(ENDLESS_QUERY),
                      isCrash ? "58000" : "57014",
                      isCrash ? "worker-0, worker-1 crashed" : "user request"),
              Thread::startVirtualThread);
      for (int index : List.of(0, 1)) {
        String nodeId = "worker-" + index;
        // Two crashes in one run count as one, so the second must wait for the restart.
        InProcessCluster.waitUntil(
            nodeId + " runs the query", () -> runCounts.get(index).get() > index);
        if (cause == ExitCause.SHUTDOWN) {
          cluster.getWorker(nodeId).close();
        }
        if (isCrash) {
          crashWorker(nodeId);
        } else {
          cluster.killNode(nodeId);
        }
        restartNode(nodeId);
      }
      if (!isCrash) {
        waitUntilRunningOn("worker-0");
        statement.cancel();
      }
      result.get();
    }
  }

  private AtomicInteger countRuns(String nodeId) {
    AtomicInteger runCount = new AtomicInteger();
    cluster
        .getNode(nodeId)
        .getTransport()
        .setRequestInterceptor(
            request -> runCount.addAndGet(request instanceof RunFragment ? 1 : 0));
    return runCount;
  }

  private void waitUntilRunningOn(String nodeId) {
    InProcessCluster.waitUntil(
        nodeId + " runs the query",
        () -> cluster.getWorker(nodeId).getFragments().getQueryCount() > 0);
  }

  /**
   * The reader's disk stalls last: it could not apply an entry that the others commit meanwhile.
   */
  private void stallAllDisks() {
    cluster.getNodeIds().stream()
        .filter(nodeId -> !nodeId.equals(COORDINATOR))
        .forEach(nodeId -> setDiskFault(nodeId, DiskFault.STALLED));
    openSnapshot(COORDINATOR).close();
    setDiskFault(COORDINATOR, DiskFault.STALLED);
  }

  private void setDiskFaults(DiskFault fault) {
    cluster.getNodeIds().forEach(nodeId -> setDiskFault(nodeId, fault));
  }

  private void setDiskFault(String nodeId, DiskFault fault) {
    cluster.getNode(nodeId).getDisks().forEach(disk -> disk.setFault(fault));
  }
}
