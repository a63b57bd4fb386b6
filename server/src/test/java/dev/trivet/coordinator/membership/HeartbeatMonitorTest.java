package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.node.NodeState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeartbeatMonitorTest {
  private static final int TIMEOUT_TICKS = 6;
  private static final WorkerDescription WORKER = describeWorker("w", 1);

  @AutoClose
  private final Transport transport = new Transport(TransportConfig.forLoopback("c", "secret"));

  private long nowNanos;
  private final HeartbeatMonitor monitor =
      new HeartbeatMonitor(transport, NodeConfig.Timing.DEFAULT, 1, () -> {}, () -> nowNanos);
  private final List<WorkerStatus> failures = new ArrayList<>();
  private long sequence;

  @BeforeEach
  void admitWorker() {
    var _ = monitor.addFailureListener(failures::add);
    admitWorker(WORKER, 1);
  }

  @Test
  void silenceIsCountedInTicks() {
    for (int tick = 0; tick < TIMEOUT_TICKS; tick++) {
      monitor.advanceTick();
    }
    assertThat(getState()).isEqualTo(NodeState.READY);
    monitor.advanceTick();
    assertThat(getState()).isEqualTo(NodeState.UNREACHABLE);
    assertThat(failures).hasSize(1);
  }

  @Test
  void aLastingLossOfMostWorkersIsAwaitedOnce() {
    monitor.setMembers(3, _ -> true);
    for (int tick = 0; tick <= TIMEOUT_TICKS; tick++) {
      monitor.advanceTick();
    }
    monitor.awaitStableView();
    monitor.advanceTick();
    assertThat(waitsForStableView()).isFalse();

    admitWorker(describeWorker("returning", 1), 1);
    assertThat(waitsForStableView()).isTrue();
  }

  /** Any wait of an interrupted thread throws. */
  private boolean waitsForStableView() {
    Thread.currentThread().interrupt();
    Throwable cancellation = catchThrowable(monitor::awaitStableView);
    Thread.interrupted();
    return cancellation != null;
  }

  @Test
  void heartbeatsWithoutFreshEchoAreSilence() {
    HeartbeatReply oldReply = sendHeartbeat(WORKER, null);
    for (int tick = 0; tick <= TIMEOUT_TICKS; tick++) {
      monitor.advanceTick();
      sendHeartbeat(WORKER, oldReply);
    }
    assertThat(getState()).isEqualTo(NodeState.UNREACHABLE);
  }

  @Test
  void anIdleWorkerMayBeAsLateAsABusyOne() {
    HeartbeatReply reply = sendHeartbeat(WORKER, null);
    for (int tick = 0; tick < Heartbeat.IDLE_INTERVAL_COUNT; tick++) {
      monitor.advanceTick();
    }
    monitor.acceptHeartbeat(new Heartbeat(WORKER, 0, ++sequence, null, true, true, true, reply));
    // A busy worker's next heartbeat is due when its echo is 2 ticks old.
    for (int tick = 0; tick < Heartbeat.IDLE_INTERVAL_COUNT + TIMEOUT_TICKS - 2; tick++) {
      monitor.advanceTick();
    }
    assertThat(getState()).isEqualTo(NodeState.READY);
    monitor.advanceTick();
    assertThat(getState()).isEqualTo(NodeState.UNREACHABLE);
  }

  @Test
  void newIncarnationEndsTheOldOneWithinOneTick() {
    sendHeartbeat(describeWorker("w", 2), null);
    assertThat(failures).extracting(WorkerStatus::incarnation).containsExactly(1L);
    assertThat(getState().isUp()).isFalse();
  }

  @Test
  void repeatedSuspicionExcludesForLonger() {
    assertThat(List.of(countExcludedTicks(), countExcludedTicks()))
        .containsExactly(2 * TIMEOUT_TICKS, 4 * TIMEOUT_TICKS);
    assertThat(failures).hasSize(2);
  }

  @Test
  void workersOfOneHostGetItsMedianCpuShare() {
    admitWorker(describeWorker("x", 1), 0.1);
    admitWorker(describeWorker("y", 1), 0.2);
    assertThat(monitor.getUpWorkers())
        .extracting(worker -> worker.rates().coreCount())
        .containsExactly(0.2, 0.2, 0.2);
  }

  @Test
  void readmittedWorkerIsReadyOnlyAfterItHasEchoedItsAbsence() {
    HeartbeatReply oldReply = sendHeartbeat(WORKER, null);
    monitor.acceptDisconnect("w", "its connection is closed");
    HeartbeatReply newReply = sendHeartbeat(WORKER, oldReply);
    monitor.admitWorker(WORKER, new NodeRates(List.of(1.0), 1, 1));
    assertThat(getState()).isEqualTo(NodeState.CATCHING_UP);

    sendHeartbeat(WORKER, newReply);
    assertThat(getState()).isEqualTo(NodeState.READY);
  }

  @Test
  void noWorkerIsReadyOrFailedAfterTheCoordinatorsOwnPause() {
    assertThat(getState()).isEqualTo(NodeState.READY);
    nowNanos += 2 * NodeConfig.Timing.DEFAULT.failureTimeout().toNanos();
    assertThat(getState()).isEqualTo(NodeState.CATCHING_UP);
    assertThat(failures).isEmpty();
  }

  private int countExcludedTicks() {
    monitor.reportSuspect("w", "its data path is cut");
    int tickCount = 0;
    for (; !getState().isUp(); tickCount++) {
      monitor.advanceTick();
      sendHeartbeat(WORKER, sendHeartbeat(WORKER, null));
    }
    return tickCount;
  }

  private void admitWorker(WorkerDescription worker, double coreCount) {
    sendHeartbeat(worker, sendHeartbeat(worker, null));
    monitor.admitWorker(worker, new NodeRates(List.of(1.0), 1, coreCount));
  }

  private HeartbeatReply sendHeartbeat(WorkerDescription worker, HeartbeatReply lastReply) {
    return monitor.acceptHeartbeat(
        new Heartbeat(worker, 0, ++sequence, null, true, true, false, lastReply));
  }

  private NodeState getState() {
    return monitor.findWorker("w").orElseThrow().state();
  }

  private static WorkerDescription describeWorker(String nodeId, long incarnation) {
    return new WorkerDescription(
        new NodeAddress(nodeId, "127.0.0.1", 0), incarnation, 1, 1, 1, false);
  }
}
