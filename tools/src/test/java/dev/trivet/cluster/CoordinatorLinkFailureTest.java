package dev.trivet.cluster;

import dev.trivet.io.NetworkFault;
import dev.trivet.knownbugs.ExpectedFailure;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CoordinatorLinkFailureTest extends LoadFixture {
  @Test
  void followerThatIsCutOffOnlyFromTheLeaderServesReads() {
    startCluster(3, 2);
    String leaderId = cluster.waitForLeader();
    String followerId = getFollowerIds().getFirst();
    cluster.getNode(followerId).getTransport().setFault(NetworkFault.ofPartition(Set.of(leaderId)));

    // Whichever of the two leads, the other one refuses.
    ExpectedFailure.assertBugShows(
        341,
        "quorum|leader|cut off",
        () -> {
          openSnapshot(followerId).close();
          openSnapshot(leaderId).close();
        });
  }
}
