package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.raft.RaftRpc.Operation;
import dev.trivet.catalog.raft.RaftRpc.RaftMessage;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** One real member with entry 0 of term 1. The test sends the messages of its two peers. */
abstract class FollowerFixture extends RaftGroupFixture {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  /** Completes when a peer is asked for its vote. */
  final CompletableFuture<Void> voteRequest = new CompletableFuture<>();

  Disk disk;
  RaftMember follower;
  private Transport followerTransport;
  private Transport peerTransport;

  @BeforeEach
  void storeFirstEntry() throws IOException {
    peerTransport = startPeer(SECOND);
    startPeer(THIRD);
    followerTransport = openTransport(FIRST);
    startFollower();
    assertThat(isAcknowledged(sendEntry(1, 0))).isTrue();
  }

  @AfterEach
  void stopFollower() throws IOException {
    follower.closeAsync().join();
  }

  void startFollower() throws IOException {
    disk = new Disk(directory.resolve(FIRST));
    follower = new RaftMember(followerTransport, disk, memberIds, ELECTION_TIMEOUT);
    waitUntil(() -> !follower.isAbstaining());
  }

  CompletableFuture<byte[]> sendMessage(Operation operation, MessageLite.Builder request) {
    return peerTransport.call(FIRST, new RaftMessage(operation, request.build().toByteArray()));
  }

  CompletableFuture<byte[]> sendEntry(long term, long index) {
    return sendMessage(Operation.APPEND, createAppend(term, index));
  }

  /** Returns a request of the leader of {@code term}, whose previous entry has term 1. */
  static AppendEntriesRequestProto.Builder createAppend(long term, long index) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(SECOND))
            .setLeaderTerm(term)
            .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
            .addEntries(
                LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setMetadataEntry(
                        MetadataProto.newBuilder().setCommitIndex(RaftLog.INVALID_LOG_INDEX)));
    return index == 0 ? request : request.setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
  }

  static boolean isAcknowledged(CompletableFuture<byte[]> reply) throws IOException {
    return isAnswered(reply)
        && AppendEntriesReplyProto.parseFrom(reply.resultNow()).getResult() == AppendResult.SUCCESS;
  }

  /** Waits for {@code reply}, and returns false if it is an error. */
  static boolean isAnswered(CompletableFuture<byte[]> reply) {
    return Futures.await(reply.handle((_, error) -> error == null));
  }

  private Transport startPeer(String peerId) {
    Transport peer = openTransport(peerId);
    peer.register(RestartGuard.GetLogPosition.class, _ -> RestartGuard.LogPosition.EMPTY);
    peer.register(RaftMessage.class, this::refuseVote);
    return peer;
  }

  private byte[] refuseVote(RaftMessage message) {
    try {
      if (!RequestVoteRequestProto.parseFrom(message.protobuf()).getPreVote()) {
        voteRequest.complete(null);
      }
    } catch (IOException e) {
      voteRequest.completeExceptionally(e);
    }
    throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "a scripted peer does not vote");
  }
}
