package dev.trivet.cluster;

import dev.trivet.coordinator.membership.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Occupies every carrier thread of this JVM. */
@Isolated
class CarrierStarvationTest extends ClusterFixture {
  private volatile boolean isReleased;

  @Test
  void workerThatRunsNoVirtualThreadIsFailedUntilItDoes() {
    startCluster(1, 1);
    Membership membership = cluster.getCoordinator("coordinator-0").getMembership();
    try {
      for (int index = 0; index < 2 * Runtime.getRuntime().availableProcessors(); index++) {
        Thread.startVirtualThread(this::spinUntilReleased);
      }
      InProcessCluster.waitUntil("the worker has failed", () -> !membership.isUp("worker-0"));
    } finally {
      isReleased = true;
    }
    cluster.waitUntilReady();
  }

  private void spinUntilReleased() {
    while (!isReleased) {
      Thread.onSpinWait();
    }
  }
}
