package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Placement;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.WorkerDescription;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Two processes have one node id. A partition hides the end of its connections from the first. */
class LeaseOverlapTest {
  private static final NodeConfig.Timing TIMING = NodeConfig.Timing.DEFAULT;
  private static final Placement PLACEMENT =
      Placement.create(
          List.of(
              new Placement.Node("worker-0", "host-0", 1),
              new Placement.Node("worker-1", "host-1", 1)));

  private final AtomicLong nowNanos = new AtomicLong();

  @Test
  void successorHoldsNoLeaseWhileItsPredecessorDoes() {
    try (Transport oldTransport = new Transport(TransportConfig.forLoopback("a", "secret"));
        Transport newTransport = new Transport(TransportConfig.forLoopback("a", "secret"));
        CoordinatorLease predecessor = openGrantedLease(oldTransport)) {
      assertThat(predecessor.isHeld()).isTrue();
      nowNanos.addAndGet(Duration.ofSeconds(7).toNanos());

      try (CoordinatorLease successor = openGrantedLease(newTransport)) {
        boolean areBothHeld = predecessor.isHeld() && successor.isHeld();
        ExpectedFailure.assertBugShows(510, "to be false", () -> assertThat(areBothHeld).isFalse());
      }
    }
  }

  private CoordinatorLease openGrantedLease(Transport transport) {
    HeartbeatMonitor monitor = new HeartbeatMonitor(transport, TIMING, 1, () -> {}, nowNanos::get);
    CoordinatorLease lease =
        new CoordinatorLease(
            transport, monitor, List.of("a", "b", "c"), TIMING, () -> PLACEMENT, nowNanos::get);
    for (String nodeId : PLACEMENT.getNodeIds()) {
      WorkerDescription worker =
          new WorkerDescription(new NodeAddress(nodeId, NodeConfig.LOOPBACK, 1), 1, 1, 1, 1, false);
      // The second heartbeat grants the lease, because it echoes the reply to the first.
      HeartbeatReply reply = null;
      for (int sequence = 1; sequence <= 2; sequence++) {
        reply =
            monitor.acceptHeartbeat(
                new Heartbeat(worker, 0, sequence, null, true, true, true, reply));
      }
    }
    return lease;
  }
}
