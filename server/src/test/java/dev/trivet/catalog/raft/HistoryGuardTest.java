package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.raft.HistoryGuard.LogSummary;
import dev.trivet.catalog.raft.RaftRpc.Operation;
import dev.trivet.catalog.raft.RaftRpc.RaftMessage;
import dev.trivet.catalog.raft.RestartGuard.GetLogPosition;
import dev.trivet.catalog.raft.RestartGuard.LogPosition;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.CatalogHistory;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose directories come from different histories. */
@Tag("external")
class HistoryGuardTest extends RaftGroupFixture {
  private static final String CONFLICT = "different catalog histories";

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void membersThatStartedEmptyCopyTheFirstRestoredCatalog(int emptyStartCount) throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    saveGroup("kept", ".newest");
    memberIds.forEach(this::eraseDirectory);
    for (int count = 0; count < emptyStartCount; count++) {
      stopAllMembers();
      startGroup("");
    }

    restoreMember(waitForRoles().getLast(), ".newest");
    waitUntil(() -> memberIds.stream().allMatch(this::hasAppliedAView));
    assertViews(memberIds, "kept");
  }

  @Test
  void rolledBackMembersKeepOffTheLogsThatAreRestoredOneAtATime() throws IOException {
    rollBackGroup();
    List<String> nodeIds = waitForRoles();
    for (String nodeId : nodeIds.subList(0, 2)) {
      restoreMember(nodeId, ".newest");
      assertRefusal(nodeId, CONFLICT);
    }
    restoreMember(nodeIds.getLast(), ".newest");
    assertViews(memberIds, "kept,newer");
  }

  /**
   * The restored group has only been read, so the other log is as long and looks like its future.
   */
  @Test
  void memberFromBeforeARestoreNeitherServesNorLeads() throws IOException {
    rollBackGroup();
    stopAllMembers();
    copyDirectory(THIRD + ".newest", THIRD);
    memberIds.forEach(this::startMember);
    assertRefusal(THIRD, CONFLICT);
    assertRefusal(FIRST, CONFLICT);

    // With these declarations every member takes part, and must refuse the other history's
    // messages.
    for (String nodeId : List.of(FIRST, SECOND)) {
      RestartGuard.declareGone(members.get(THIRD).disk(), nodeId);
      RestartGuard.declareGone(members.get(nodeId).disk(), THIRD);
    }
    assertViews(List.of(FIRST, SECOND), "kept");
    createView(FIRST, "restored");
    assertViews(List.of(FIRST, SECOND), "kept,restored");
    assertThat(members.get(THIRD).catalog().findLeaderId()).isEmpty();
    assertThat(findSegment(THIRD, "newer")).exists();
  }

  /** Each group has one member, so that both elect their leaders in the same terms. */
  @Test
  void entriesWithOneTermAndIndexAreComparedWithoutAHistoryFile() throws IOException {
    createLoneLog("own");
    List<EntryChecksum> ownEntries = listEntries();
    createLoneLog("other");
    startGroup("other");

    assertThatThrownBy(() -> requestPosition(ownEntries)).hasMessageContaining(CONFLICT);
    assertThat(requestPosition(listEntries()).lastIndex()).isPositive();
  }

  /**
   * The leader's history is a prefix of the member's, so only the commit index protects the log.
   */
  @Test
  void leaderNeverReplacesACommittedEntry() throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    saveGroup("kept", ".unused");
    Transport leader = startWithScriptedPeers();
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(SECOND))
            .setLeaderTerm(1000)
            .addEntries(LogEntryProto.newBuilder().setTerm(1000))
            .build();
    RaftMessage message = new RaftMessage(Operation.APPEND, request.toByteArray());

    waitForError(leader, message, "the leader lacks the committed entry");
    assertThat(findSegment(FIRST, "kept")).exists();
  }

  /** Bug 3040. The peer has won elections with a replaced process, so its terms are the highest. */
  @Test
  void peerOfALaterTermReplacesNoEntryAppliedSinceTheStart() {
    startGroup("");
    createView(FIRST, "kept");
    assertViews(memberIds, "kept");
    Transport peer = members.get(SECOND).transport();
    RequestVoteRequestProto vote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(SECOND))
            .setPreVote(true)
            .setCandidateTerm(1000)
            .setCandidateLastEntry(TermIndex.valueOf(1000, 0).toProto())
            .build();
    AppendEntriesRequestProto append =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(SECOND))
            .setLeaderTerm(1000)
            .addEntries(LogEntryProto.newBuilder().setTerm(1000))
            .build();

    waitForError(
        peer, new RaftMessage(Operation.VOTE, vote.toByteArray()), "before a committed entry");
    waitForError(
        peer, new RaftMessage(Operation.APPEND, append.toByteArray()), "lacks the committed entry");
  }

  @Test
  void memberListsInDifferentOrdersFormOneGroup() throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    memberIds = memberIds.reversed();
    stopMember(SECOND);
    startMember(SECOND);
    assertViews(memberIds, "kept");
  }

  /** Fails if the first member accepts {@code message} before it gives the error. */
  private static void waitForError(Transport sender, RaftMessage message, String expectedError) {
    waitUntil(
        () ->
            assertThatThrownBy(() -> Futures.await(sender.call(FIRST, message)))
                .actual()
                .toString()
                .contains(expectedError));
  }

  private void createLoneLog(String viewName) throws IOException {
    memberIds = List.of(FIRST);
    eraseDirectory(FIRST);
    startGroup("");
    createView(FIRST, viewName);
    stopAllMembers();
  }

  private List<EntryChecksum> listEntries() throws IOException {
    return new LogDirectory(new Disk(directory.resolve(FIRST)))
        .listEntries(RaftLog.INVALID_LOG_INDEX);
  }

  private LogPosition requestPosition(List<EntryChecksum> entries) {
    LogSummary log = new LogSummary(CatalogHistory.EMPTY, true, entries);
    return Futures.await(
        members.get(FIRST).transport().call(FIRST, new GetLogPosition(SECOND, log)));
  }

  /** Runs the group on a backup that lacks the view {@code newer}. */
  private void rollBackGroup() throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    saveGroup("kept", ".backup");
    startGroup("kept");
    createView(FIRST, "newer");
    saveGroup("kept,newer", ".newest");
    for (String nodeId : memberIds) {
      copyDirectory(nodeId + ".backup", nodeId);
    }
    startGroup("kept");
  }

  private void saveGroup(String expectedViews, String suffix) throws IOException {
    assertViews(memberIds, expectedViews);
    stopAllMembers();
    for (String nodeId : memberIds) {
      copyDirectory(nodeId, nodeId + suffix);
    }
  }

  private void restoreMember(String nodeId, String suffix) throws IOException {
    stopMember(nodeId);
    copyDirectory(nodeId + suffix, nodeId);
    startMember(nodeId);
  }

  private boolean hasAppliedAView(String nodeId) {
    return !members.get(nodeId).catalog().getLocalState().views().isEmpty();
  }
}
