package dev.trivet.cluster;

import dev.trivet.io.NetworkFault;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CoordinatorLinkFailureTest extends LoadFixture {
  @Test
  void followerThatIsCutOffOnlyFromTheLeaderServesReads() {
    startCluster(3, 2);
    String leaderId = cluster.waitForLeader();
    String followerId = getFollowerIds().getFirst();
    String thirdId = getFollowerIds().getLast();
    cluster.getNode(followerId).getTransport().setFault(NetworkFault.ofPartition(Set.of(leaderId)));

    InProcessCluster.waitUntil(
        "the third coordinator leads", () -> cluster.waitForLeader().equals(thirdId));
    openSnapshot(followerId).close();
    openSnapshot(leaderId).close();
  }
}
