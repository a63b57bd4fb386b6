package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A lock of the log blocks Ratis's close, as its deadlock does. Each test waits for the timeout.
 */
@Tag("external")
class MemberCloseTest extends RaftGroupFixture {
  @Test
  void blockedCloseEndsWithAnError() throws ReflectiveOperationException {
    startGroup("");
    try (AutoCloseableLock _ = getLog(FIRST).writeLock()) {
      assertThatThrownBy(() -> stopMember(FIRST)).hasMessageContaining("has not closed");
    }
  }

  @Test
  void failedMemberOpensAgainOnlyAfterItsCloseHasEnded() throws ReflectiveOperationException {
    startGroup("");
    RaftMember member = getMember(FIRST);
    try (AutoCloseableLock _ = getLog(FIRST).writeLock()) {
      findField(member, "isLogObsolete").set(member, true);
      assertRefusal(FIRST, "has not closed");
      findField(member, "isLogObsolete").set(member, false);
    }
    createView(SECOND, "a");
    assertViews(List.of(FIRST), "a");
  }

  private RaftMember getMember(String nodeId) throws ReflectiveOperationException {
    RaftCatalog catalog = members.get(nodeId).catalog();
    return ((MemberSupervisor) findField(catalog, "supervisor").get(catalog))
        .findMember()
        .orElseThrow();
  }

  private RaftLogBase getLog(String nodeId) throws ReflectiveOperationException {
    RaftMember member = getMember(nodeId);
    return (RaftLogBase)
        ((RaftServer.Division) findField(member, "division").get(member)).getRaftLog();
  }
}
