package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.raft.RaftRpc.Operation;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A member's term changes while Ratis has accepted a leader's request, but not completed it. */
class TermChangeTest extends FollowerFixture {
  private final CompletableFuture<Void> appendRelease = new CompletableFuture<>();

  @AfterEach
  void releaseAppend() {
    appendRelease.complete(null);
  }

  @Test
  void entryIsNotAcknowledgedAfterAVoteForACandidateThatLacksIt() throws Exception {
    CompletableFuture<byte[]> reply = startDelayedAppend();
    assertThat(requestVote(2, TermIndex.valueOf(1, 0))).isTrue();
    releaseAppend();
    assertThat(isAcknowledged(reply)).isFalse();
  }

  @Test
  void entryIsNotAcknowledgedAfterTheMembersOwnCandidacy() throws Exception {
    CompletableFuture<byte[]> reply = startDelayedAppend();
    startCandidacy();
    releaseAppend();
    assertThat(isAcknowledged(reply)).isFalse();
  }

  /** As leader, it would write entries that the delayed append then truncates. */
  @Test
  void candidateRequestsNoVoteWhileAnAppendIsPending() throws Exception {
    var _ = startDelayedAppend();
    startCandidacy();
    assertThat(Futures.awaitQuietly(List.of(voteRequest), Duration.ofMillis(500))).isFalse();
    releaseAppend();
    Futures.await(voteRequest);
  }

  @Test
  void receivedSnapshotCountsInAVoteBeforeItIsLoaded() throws IOException {
    CatalogStateMachine stateMachine = follower.getStateMachine();
    // The thread that applies entries and loads snapshots needs this monitor after each entry.
    synchronized (stateMachine) {
      assertThat(
              isAcknowledged(sendMessage(Operation.APPEND, createAppend(1, 1).setLeaderCommit(0))))
          .isTrue();
      waitUntil(() -> stateMachine.getLastAppliedTermIndex().getIndex() == 0);
      installSnapshot(100);

      assertThat(requestVote(2, TermIndex.valueOf(1, 0))).isFalse();
      assertThat(requestVote(3, TermIndex.valueOf(1, 100))).isTrue();
    }
  }

  /** Sends entry 1, and returns once Ratis has checked its term and queued the append. */
  private CompletableFuture<byte[]> startDelayedAppend() throws ReflectiveOperationException {
    ThreadPoolExecutor executor = (ThreadPoolExecutor) Executors.newFixedThreadPool(1);
    executor.execute(appendRelease::join);
    findField(getDivision(), "serverExecutor").set(getDivision(), executor);
    CompletableFuture<byte[]> reply = sendEntry(1, 1);
    waitUntil(() -> !executor.getQueue().isEmpty());
    return reply;
  }

  private void startCandidacy() throws ReflectiveOperationException {
    RaftServer.Division division = getDivision();
    follower.startElection("requested by the test");
    waitUntil(() -> division.getInfo().getCurrentTerm() > 1);
  }

  private boolean requestVote(long term, TermIndex lastEntry) throws IOException {
    CompletableFuture<byte[]> reply =
        sendMessage(
            Operation.VOTE,
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(THIRD))
                .setCandidateTerm(term)
                .setCandidateLastEntry(lastEntry.toProto()));
    return isAnswered(reply)
        && RequestVoteReplyProto.parseFrom(reply.resultNow()).getServerReply().getSuccess();
  }

  private void installSnapshot(long lastIndex) {
    byte[] bytes = StoredFormat.encode(CatalogImage.EMPTY);
    SnapshotChunkProto.Builder chunk =
        SnapshotChunkProto.newBuilder()
            .setRequestId(new UUID(0, 0).toString())
            .setTermIndex(TermIndex.valueOf(1, lastIndex).toProto())
            .setDone(true)
            .addFileChunks(
                FileChunkProto.newBuilder()
                    .setFilename("sm/snapshot.1_" + lastIndex)
                    .setData(ByteString.copyFrom(bytes))
                    .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(bytes)))
                    .setDone(true));
    Futures.await(
        sendMessage(
            Operation.INSTALL_SNAPSHOT,
            InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(SECOND))
                .setLeaderTerm(1)
                .setSnapshotChunk(chunk)));
  }

  private RaftServer.Division getDivision() throws ReflectiveOperationException {
    return (RaftServer.Division) findField(follower, "division").get(follower);
  }
}
