package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.node.NodeState;
import dev.trivet.server.Coordinator;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes that answer messages, but whose disks do not complete a sync. */
class PartialFailureTest extends LoadFixture {
  @Test
  void followerWithAStalledDiskIsNotReady() {
    startCluster(3, 2);
    String followerId = getFollowerIds().getFirst();
    getDisk(followerId).setFault(DiskFault.STALLED);
    try {
      createTable(cluster.waitForLeader(), "t");
      InProcessCluster.waitUntil(
          "the follower is not ready",
          () -> cluster.getCoordinator(followerId).getStatus().state() == NodeState.CATCHING_UP);
    } finally {
      getDisk(followerId).setFault(DiskFault.NONE);
    }
    cluster.waitUntilReady();
  }

  @Test
  void definitionIsRecordedOnTwoWorkersAlthoughTheFirstOnesAreSlow() {
    startCluster(1, 4);
    List<Disk> stalledDisks = List.of(getDisk("worker-0"), getDisk("worker-1"));
    Semaphore blockedRounds = new Semaphore(0);
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    // A maintenance round would record the entry too.
    cluster
        .getNode("worker-3")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof BeginRound) {
                blockedRounds.release();
                Futures.await(testEnd);
              }
            });
    try {
      InProcessCluster.waitUntil("maintenance is blocked", blockedRounds::tryAcquire);
      stalledDisks.forEach(disk -> disk.setFault(DiskFault.STALLED));
      long reservationVersion = createTable(COORDINATOR, "t");

      for (String nodeId : List.of("worker-2", "worker-3")) {
        assertThat(new HistoryFile(List.of(getDisk(nodeId))).getHistory().findLastVersion())
            .as(nodeId)
            .isGreaterThan(reservationVersion);
      }
    } finally {
      testEnd.complete(null);
      stalledDisks.forEach(disk -> disk.setFault(DiskFault.NONE));
    }
  }

  @Test
  void canceledWaitDoesNotEndTheRecordingOfADefinition() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    cluster.killNode("worker-1");
    Coordinator coordinator = cluster.getCoordinator(COORDINATOR);
    long version = coordinator.getCatalog().commitChanges(List.of());

    Thread.currentThread().interrupt();
    coordinator.getTransactions().recordCommit(version, Stream.empty(), false);
    assertThat(Thread.interrupted()).isTrue();

    InProcessCluster.waitUntil(
        "the only record is marked",
        () ->
            new HistoryFile(List.of(getDisk("worker-0"))).getHistory().findSingleRecordVersion()
                > version);
  }

  private Disk getDisk(String nodeId) {
    return cluster.getNode(nodeId).getDisks().getFirst();
  }
}
