package dev.trivet.cluster;

import dev.trivet.io.network.NetworkFault;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CoordinatorLinkFailureTest extends LoadFixture {
  @Test
  void followerThatIsCutOffOnlyFromTheLeaderServesReads() {
    // With the usual timeouts, the reads outlast the election on a saturated machine too.
    cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    String leaderId = cluster.waitForLeader();
    String followerId = getFollowerIds().getFirst();
    String thirdId = getFollowerIds().getLast();
    cluster.getNode(followerId).getTransport().setFault(NetworkFault.ofPartition(Set.of(leaderId)));

    openSnapshot(followerId).close();
    openSnapshot(leaderId).close();
    InProcessCluster.waitUntil(
        "the third coordinator leads", () -> cluster.waitForLeader().equals(thirdId));
  }
}
