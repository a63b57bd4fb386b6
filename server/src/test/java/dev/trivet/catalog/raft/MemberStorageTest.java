package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.raft.RaftRpc.Operation;
import dev.trivet.catalog.raft.RaftRpc.RaftMessage;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt, missing, stalled and slow files of the group's members. */
@Tag("external")
class MemberStorageTest extends RaftGroupFixture {
  private static final long TERM = 1000;

  @Test
  void entriesAfterACorruptOneAreKeptUntilAPeerHasThem() throws IOException {
    startGroup("");
    createView(FIRST, "earlier");
    createView(FIRST, "later");
    assertViews(memberIds, "earlier,later");
    stopAllMembers();
    copyDirectory(FIRST, "intact");
    for (String nodeId : memberIds) {
      copyDirectory("intact", nodeId);
      Files.delete(directory.resolve(nodeId, HistoryFile.FILE_NAME));
      replaceText(findSegment(nodeId, "earlier"), "earlier", "corrupt");
      startMember(nodeId);
    }

    assertRefusal(FIRST, "catalog is corrupt");
    assertThat(findSegment(FIRST, "later")).exists();
    stopMember(FIRST);
    copyDirectory("intact", FIRST);
    startMember(FIRST);
    assertViews(memberIds, "earlier,later");
  }

  @Test
  void loneMemberDropsADamagedLastEntryOnlyIfItWasNotApplied() throws IOException {
    memberIds = List.of(FIRST);
    startGroup("");
    createView(FIRST, "kept");
    assertViews(memberIds, "kept");
    Path historyFile = directory.resolve(FIRST, HistoryFile.FILE_NAME);
    byte[] earlierHistory = Files.readAllBytes(historyFile);
    createView(FIRST, "torn");
    Member member = members.get(FIRST);
    waitUntil(
        () ->
            new HistoryFile(List.of(member.disk()))
                .getHistory()
                .equals(member.catalog().getLocalState().history()));
    stopAllMembers();
    replaceText(findSegment(FIRST, "torn"), "torn", "\0\0\0\0");

    assertThatThrownBy(() -> startMember(FIRST))
        .hasMessageContaining("expected the committed version");
    stopAllMembers();
    Files.write(historyFile, earlierHistory);
    startGroup("kept");
    createView(FIRST, "later");
    stopAllMembers();
    startGroup("kept,later");
  }

  /** Bug 3000. Only the synced index shows whether the zeroed entry was acknowledged. */
  @Test
  void loneMemberDropsAZeroedSectorOnlyIfItWasNotSynced() throws IOException {
    memberIds = List.of(FIRST);
    startGroup("");
    Path indexFile = directory.resolve(FIRST, SyncedIndexFile.FILE_NAME);
    createView(FIRST, "kept");
    byte[] earlierIndex = Files.readAllBytes(indexFile);
    String sql = "x".repeat(2 * SegmentScan.SECTOR_BYTES);
    createView(FIRST, "torn", sql);
    byte[] acknowledgedIndex = Files.readAllBytes(indexFile);
    createView(FIRST, "later");
    stopAllMembers();
    Files.deleteIfExists(directory.resolve(FIRST, HistoryFile.FILE_NAME));
    replaceText(findSegment(FIRST, "torn"), sql, "\0".repeat(sql.length()));

    Files.write(indexFile, acknowledgedIndex);
    assertThatThrownBy(() -> startMember(FIRST)).hasMessageContaining("follow a corrupt one");
    stopAllMembers();
    Files.write(indexFile, earlierIndex);
    startGroup("kept");
    createView(FIRST, "next");
    stopAllMembers();
    startGroup("kept,next");
  }

  @Test
  void backupOverNewerFilesIsRefusedWithItsRemedy() throws IOException {
    memberIds = List.of(FIRST);
    startGroup("");
    createView(FIRST, "kept");
    stopAllMembers();
    Path segment = findSegment(FIRST, "kept");
    byte[] backup = Files.readAllBytes(segment);
    startGroup("kept");
    stopAllMembers();
    Files.write(segment, backup);

    assertThatThrownBy(() -> startMember(FIRST)).hasMessageContaining("empty the data directories");
  }

  /** The peers report empty logs, so only the voter's files know of its vote. */
  @Test
  void noCorruptFileYieldsASecondVoteInATerm() throws IOException {
    Transport peer = startWithScriptedPeers();
    assertThat(requestVote(peer, SECOND)).isTrue();

    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, SECOND, THIRD);
    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, "term=" + TERM, "term=0100");
    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, "term=" + TERM, "term=9000");
    assertVoteSurvives(MemberStateFile.FILE_NAME, SECOND, THIRD);
  }

  @Test
  void corruptMembersFilesDoNotChangeTheGroup() throws IOException {
    startGroupWithPurgedLog();
    stopAllMembers();
    for (String nodeId : memberIds) {
      Path file = directory.resolve(nodeId, MemberStateFile.RATIS_MEMBERS_FILE_NAME);
      replaceText(file, SECOND, "coordinator-3");
    }
    startGroup("kept");

    assertThatThrownBy(() -> new MemberStateFile(members.get(THIRD).disk(), List.of(THIRD)))
        .hasMessageContaining("expected " + memberIds);
  }

  @Test
  void emptyFollowerCatchesUpAlthoughTheLeadersSnapshotIsMissing() throws IOException {
    startGroupWithPurgedLog();
    List<String> nodeIds = waitForRoles();
    for (String nodeId : nodeIds) {
      for (Path snapshot : listFiles(nodeId, SNAPSHOT_DIRECTORY, ".*")) {
        Files.deleteIfExists(snapshot);
      }
    }
    assertReplacementCatchesUp(nodeIds.getLast());
  }

  /** Ratis caches two closed segments, and closes one with each term. */
  @Test
  void emptyFollowerCatchesUpAlthoughTheLeadersLogIsCorrupt() throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    for (int count = 0; count < 4; count++) {
      stopAllMembers();
      startGroup("kept");
    }
    for (String nodeId : memberIds) {
      replaceText(findSegment(nodeId, "kept"), "kept", "lost");
    }
    assertReplacementCatchesUp(waitForRoles().getLast());
  }

  /** A power loss can leave the received snapshot beside the old log, or neither in place. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerRecoversFromAnInterruptedInstallation(boolean hasSnapshot) throws IOException {
    startGroup("");
    createView(FIRST, "kept");
    assertViews(memberIds, "kept");
    stopMember(THIRD);
    purgeFirstSegment();
    stopAllMembers();
    if (hasSnapshot) {
      copyDirectory(FIRST + "/" + SNAPSHOT_DIRECTORY, THIRD + "/" + SNAPSHOT_DIRECTORY);
    } else {
      for (Path segment : listFiles(THIRD, LOG_DIRECTORY, "log_.*")) {
        Files.delete(segment);
      }
    }
    startGroup("kept");
  }

  @Test
  void memberThatStartsOnAFullDiskJoinsOnceItHasSpace() throws IOException {
    startGroup("");
    stopMember(THIRD);
    createView(FIRST, "kept");

    startMember(THIRD, DiskFault.FULL);
    members.get(THIRD).disk().setFault(DiskFault.NONE);

    assertViews(memberIds, "kept");
  }

  @Test
  void leaderWithAStalledDiskIsReplaced() {
    startGroup("");
    List<String> nodeIds = waitForRoles();
    Disk disk = members.get(nodeIds.getFirst()).disk();
    disk.setFault(DiskFault.STALLED);
    createView(nodeIds.getLast(), "kept");
    disk.setFault(DiskFault.NONE);
    assertViews(memberIds, "kept");
  }

  /** Storing a vote takes about three times the longest election timeout. */
  @Test
  void leaderIsElectedAlthoughVotesAreSlow() throws IOException {
    startGroup("");
    String leaderId = waitForRoles().getFirst();
    long voteBytes = members.get(leaderId).disk().getFileSize(MemberStateFile.FILE_NAME);
    members.values().forEach(member -> member.disk().getThrottle().setRate(voteBytes * 2 / 3));
    stopMember(leaderId);
    assertViews(List.copyOf(members.keySet()), "");
  }

  /** The first rounds of an election end after at most 50 ms. */
  @Test
  void firstLeaderIsElectedAlthoughRepliesAreSlow() {
    for (String nodeId : memberIds) {
      startMember(nodeId);
      members
          .get(nodeId)
          .transport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RaftMessage) {
                  Clock.getSystemClock().sleep(Duration.ofMillis(100));
                }
              });
    }
    assertViews(memberIds, "");
  }

  private void startGroupWithPurgedLog() {
    startGroup("");
    purgeFirstSegment();
  }

  /** Fills the first segment, which the second snapshot purges. */
  private void purgeFirstSegment() {
    for (int count = 0; count < 3; count++) {
      createView(FIRST, "kept", "x".repeat(3_000_000));
    }
    RaftCatalog catalog = members.get(FIRST).catalog();
    createView(FIRST, "kept");
    while (members.keySet().stream()
        .anyMatch(
            nodeId -> !listFiles(nodeId, LOG_DIRECTORY, "log_(inprogress_)?0\\b.*").isEmpty())) {
      Futures.awaitAll(
          Stream.generate(() -> Futures.supplyAsync(() -> catalog.commitChanges(List.of())))
              .limit(32)
              .toList());
    }
  }

  private void assertReplacementCatchesUp(String nodeId) throws IOException {
    stopMember(nodeId);
    eraseDirectory(nodeId);
    startMember(nodeId);
    assertViews(memberIds, "kept");
  }

  private void assertVoteSurvives(String fileName, String text, String replacement)
      throws IOException {
    stopAllMembers();
    replaceText(directory.resolve(FIRST, fileName), text, replacement);
    Transport peer = startWithScriptedPeers();
    assertThat(requestVote(peer, THIRD)).as("%s in %s", replacement, fileName).isFalse();
    assertThat(requestVote(peer, SECOND)).as("%s in %s", replacement, fileName).isTrue();
  }

  private static boolean requestVote(Transport peer, String candidateId) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(candidateId))
            .setCandidateTerm(TERM)
            .setCandidateLastEntry(TermIndex.valueOf(TERM - 1, 0).toProto())
            .build();
    RaftMessage message = new RaftMessage(Operation.VOTE, request.toByteArray());
    // The voter abstains if its own request to the candidate times out.
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    waitUntil(
        () ->
            Futures.await(
                peer.call(FIRST, message).thenApply(reply::complete).exceptionally(_ -> false)));
    return RequestVoteReplyProto.parseFrom(reply.resultNow()).getServerReply().getSuccess();
  }
}
