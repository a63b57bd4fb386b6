package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.Placement;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.NodeMessages.WorkerDescription;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node without an address fails every ping, so only its heartbeats can grant the lease. */
@Timeout(60)
class CoordinatorLeaseTest {
  private static final NodeConfig.Timing TIMING = NodeConfig.Timing.DEFAULT;

  /** Shortens the monitor's wait for workers, which takes real time. */
  private static final NodeConfig.Timing MONITOR_TIMING =
      new NodeConfig.Timing(
          Duration.ofMillis(1),
          Duration.ofMillis(6),
          TIMING.maintenanceInterval(),
          TIMING.replacementDelay(),
          TIMING.leaseTimeout());

  @AutoClose
  private final Transport transport = new Transport(TransportConfig.forLoopback("a", "secret"));

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong suspendedNanos = new AtomicLong();
  private final HeartbeatMonitor monitor =
      new HeartbeatMonitor(transport, MONITOR_TIMING, 1, () -> {}, nowNanos::get);
  private final Map<String, HeartbeatReply> lastReplies = new HashMap<>();
  private CompletableFuture<Void> replacedFetch = CompletableFuture.completedFuture(null);
  private long sequence;

  @Test
  void suspensionEndsTheLease() {
    try (CoordinatorLease lease = openLease(3)) {
      sendHeartbeats(3);
      sendHeartbeats(3);
      assertThat(lease.isHeld()).isTrue();

      advanceSeconds(1);
      suspendedNanos.addAndGet(Duration.ofMinutes(1).toNanos());
      assertThat(lease.isHeld()).isFalse();
      sendHeartbeats(3);
      assertThat(lease.isHeld()).as("after an echo from before the suspension").isFalse();

      sendHeartbeats(3);
      assertThat(lease.isHeld()).isTrue();
    }
  }

  /** Bug 3040. */
  @Test
  void grantsThatRevealAReplacedQuorumConfirmNoSnapshotOfIt() {
    replacedFetch = new CompletableFuture<>();
    try (CoordinatorLease lease = openLease(3)) {
      sendHeartbeats(3);
      sendHeartbeats(3);
      assertThat(lease.isHeld()).isFalse();
      Runnable check = lease.createSnapshotCheck(replacedFetch::isDone);

      replacedFetch.complete(null);

      assertThat(lease.isHeld()).isTrue();
      assertThatThrownBy(check::run).hasMessageContaining("quorum with a replaced process");
    }
  }

  @Test
  void idleHeartbeatsOfMostWorkersKeepTheLease() {
    try (CoordinatorLease lease = openLease(1000)) {
      sendHeartbeats(501);
      advanceSeconds(Heartbeat.IDLE_INTERVAL_COUNT);
      for (int round = 0; round < 5; round++) {
        sendHeartbeats(501);
        advanceSeconds(Heartbeat.IDLE_INTERVAL_COUNT);
        assertThatCode(lease.createSnapshotCheck()::run).doesNotThrowAnyException();
      }

      sendHeartbeats(500);
      advanceSeconds(2);

      assertNoLease(lease);
    }
  }

  /** Each letter is a worker's host. The first {@code runningCount} workers send heartbeats. */
  @ParameterizedTest
  @CsvSource({"bcaa, 2", "bbaa, 2", "bcaaa, 2", "bcdaaa, 3"})
  void workersOutsideOneHostKeepTheLease(String hosts, int runningCount) {
    try (CoordinatorLease lease = openLease(hosts.length(), hosts::charAt)) {
      sendHeartbeats(runningCount);
      sendHeartbeats(runningCount);
      assertThatCode(lease.createSnapshotCheck()::run).doesNotThrowAnyException();

      advanceSeconds(12);

      assertNoLease(lease);
    }
  }

  @ParameterizedTest
  @CsvSource({"ba, 1", "baa, 1", "abaa, 2", "bcab, 2", "bcdaaa, 2"})
  void singleWorkerOrMinorityWithFailuresOnTwoHostsGrantsNoLease(String hosts, int runningCount) {
    try (CoordinatorLease lease = openLease(hosts.length(), hosts::charAt)) {
      sendHeartbeats(runningCount);
      sendHeartbeats(runningCount);

      assertNoLease(lease);
    }
  }

  /**
   * Each letter is a worker's rack, and {@code worker-0} has substitutes. Successors serve without
   * the first {@code runningCount} workers, although those are a majority.
   */
  @ParameterizedTest
  @CsvSource({"abc, 2", "abbcc, 3", "abbbacc, 4"})
  void majorityThatSuccessorsDoNotAwaitGrantsNoLease(String racks, int runningCount) {
    Placement placement =
        Placement.create(
                IntStream.range(0, racks.length())
                    .mapToObj(
                        index ->
                            new Placement.Node(
                                "worker-" + index,
                                "host-" + index,
                                1,
                                "rack-" + racks.charAt(index)))
                    .toList())
            .withReplacedNodes(List.of("worker-0"));
    try (CoordinatorLease lease = openLease(placement)) {
      sendHeartbeats(runningCount);
      sendHeartbeats(runningCount);
      assertNoLease(lease);

      sendHeartbeats(runningCount + 1);
      sendHeartbeats(runningCount + 1);

      assertThatCode(lease.createSnapshotCheck()::run).doesNotThrowAnyException();
    }
  }

  @Test
  void heartbeatThatWasQueuedDuringAPauseGrantsNothing() {
    try (CoordinatorLease lease = openLease(3)) {
      sendHeartbeats(3);
      advanceSeconds(12);
      sendHeartbeats(3);

      assertNoLease(lease);
    }
  }

  @Test
  void snapshotOutlivesTheLeaseUnderWhichItWasRead() {
    try (CoordinatorLease lease = openLease(3)) {
      sendHeartbeats(2);
      sendHeartbeats(2);
      Runnable check = lease.createSnapshotCheck();

      advanceSeconds(12);

      assertNoLease(lease);
      assertThatCode(check::run).doesNotThrowAnyException();
    }
  }

  @Test
  void repliesThatTakeLongerThanTheLeaseDelayAStatementWithoutFailingIt() {
    AtomicInteger pingCount = new AtomicInteger();
    try (CoordinatorLease lease = openLease(1);
        Transport worker = new Transport(TransportConfig.forLoopback("worker-0", "secret"))) {
      worker.registerOnEventLoop(
          Ping.class,
          _ -> {
            advanceSeconds(pingCount.incrementAndGet() <= 5 ? 60 : 1);
            return true;
          });
      transport.setAddress(worker.getNodeId(), worker.getAddress());

      lease.createSnapshotCheck().run();
      lease.createSnapshotCheck().run();

      assertThat(pingCount).hasValue(6);
    }
  }

  /** Bug 3521. Like a frozen process, the socket completes a dial and sends nothing. */
  @Test
  void refusalDoesNotAwaitTheHandshakeOfAFrozenNode() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        CoordinatorLease lease = openLease(1)) {
      transport.setAddress("worker-0", (InetSocketAddress) frozen.getLocalSocketAddress());
      CompletableFuture<Boolean> otherPing = transport.call("worker-0", new Ping());

      CompletableFuture<Void> refusal =
          CompletableFuture.runAsync(() -> assertNoLease(lease), Thread::startVirtualThread);
      while (!Futures.awaitQuietly(List.of(refusal), Duration.ofMillis(10))
          && !otherPing.isDone()) {
        advanceSeconds(1);
      }

      assertThat(refusal).isCompleted();
      assertThat(otherPing).isNotDone();
    }
  }

  private CoordinatorLease openLease(int workerCount) {
    return openLease(workerCount, index -> index);
  }

  private CoordinatorLease openLease(int workerCount, IntUnaryOperator getHostId) {
    return openLease(
        Placement.create(
            IntStream.range(0, workerCount)
                .mapToObj(
                    index ->
                        new Placement.Node(
                            "worker-" + index, "host-" + getHostId.applyAsInt(index), 1))
                .toList()));
  }

  private CoordinatorLease openLease(Placement placement) {
    return new CoordinatorLease(
        transport,
        monitor,
        List.of("a", "b", "c"),
        TIMING,
        () -> placement,
        _ -> replacedFetch,
        nowNanos::get,
        () -> (nowNanos.get() + suspendedNanos.get()) / 1_000_000);
  }

  private void sendHeartbeats(int workerCount) {
    for (int index = 0; index < workerCount; index++) {
      String nodeId = "worker-" + index;
      WorkerDescription worker =
          new WorkerDescription(new NodeAddress(nodeId, NodeConfig.LOOPBACK, 1), 1, 1, 1, 1, false);
      lastReplies.put(
          nodeId,
          monitor.acceptHeartbeat(
              new Heartbeat(
                  worker, 0, ++sequence, null, true, true, true, lastReplies.get(nodeId))));
    }
  }

  private void advanceSeconds(int seconds) {
    nowNanos.addAndGet(Duration.ofSeconds(seconds).toNanos());
  }

  private static void assertNoLease(CoordinatorLease lease) {
    assertThatThrownBy(lease.createSnapshotCheck()::run).hasMessageContaining("a has no lease");
  }
}
