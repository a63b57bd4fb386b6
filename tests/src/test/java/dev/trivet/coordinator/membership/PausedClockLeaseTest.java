package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.NodeConfig.Timing;
import dev.trivet.node.NodeMessages.Ping;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PausedClockLeaseTest {
  /** The clocks of {@code a} stand still, as during a pause of its virtual machine. */
  @Test
  void leaseEndsOnceAPeerRefusesThePausedProcess() {
    try (Transport local = new Transport(TransportConfig.forLoopback("a", "secret"));
        Transport peer = new Transport(TransportConfig.forLoopback("b", "secret"))) {
      peer.registerOnEventLoop(Ping.class, _ -> true);
      local.setAddress("b", peer.getAddress());
      Membership membership = new HeartbeatMonitor(local, Timing.DEFAULT, 1, () -> {}, () -> 0);
      try (CoordinatorLease lease =
          new CoordinatorLease(
              local,
              membership,
              List.of("a", "b"),
              Timing.DEFAULT,
              () -> null,
              _ -> CompletableFuture.completedFuture(null),
              () -> 0,
              () -> 0)) {
        InProcessCluster.waitUntil("the lease is held", lease::isHeld);

        peer.setPeerCheck((_, _) -> false);

        ExpectedFailure.assertBugShows(510, "false", () -> assertThat(lease.isHeld()).isFalse());
      }
    }
  }
}
