package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis's messages over the transport, through the {@link RestartGuard} and the {@link
 * HistoryGuard}.
 *
 * <p>Ratis sends no heartbeat while a follower syncs entries, so a slow disk would end the term,
 * and the election needs that disk too. {@link CheckWrite} replaces the heartbeats meanwhile. It
 * affects only when elections start, so not Raft's safety.
 */
final class RaftRpc implements ServerFactory, RaftServerRpc {
  enum Operation {
    VOTE,
    APPEND,
    INSTALL_SNAPSHOT
  }

  /** A serialized Ratis request. The response is the serialized reply. */
  @MessageId("raft.raft_message")
  record RaftMessage(Operation operation, byte[] protobuf) implements Request<byte[]> {}

  /** From the leader: returns whether the follower is still handling a leader's message. */
  @MessageId("raft.check_write")
  record CheckWrite() implements Request<Boolean> {}

  /** From a candidate: returns whether the voter is still handling a request for its vote. */
  @MessageId("raft.check_vote")
  record CheckVote() implements Request<Boolean> {}

  private static final int CHECKS_PER_TIMEOUT = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final Transport transport;
  private final RestartGuard guard;
  private final Duration timeout;
  private final FollowerProgress followers;
  private final HistoryGuard history;
  private final CatalogStateMachine stateMachine;
  private final AppendLock appendLock;
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger voteCount = new AtomicInteger();
  private final AdvanceVotes votes = new AdvanceVotes(this::sendVoteRequest);
  private volatile long votesAllowedNanos = System.nanoTime();
  private volatile long sendsAllowedNanos = System.nanoTime();
  private final CandidacyDelay candidacy = new CandidacyDelay();

  RaftRpc(
      Transport transport,
      RestartGuard guard,
      FollowerProgress followers,
      HistoryGuard history,
      CatalogStateMachine stateMachine,
      Duration timeout) {
    this.history = history;
    this.stateMachine = stateMachine;
    this.followers = followers;
    this.transport = transport;
    this.guard = guard;
    this.timeout = timeout;
    appendLock = new AppendLock(stateMachine::endAppend);
  }

  /** Starts passing incoming messages to {@code server}. */
  void serveMessages(RaftServer server) {
    transport.register(RaftMessage.class, message -> handleMessage(server, message));
    transport.registerOnEventLoop(CheckWrite.class, _ -> checkWrite());
    transport.registerOnEventLoop(CheckVote.class, _ -> voteCount.get() > 0);
  }

  /**
   * Sends no request for {@code duration}, so that the others elect a leader among themselves.
   * Unlike a step-down in Ratis, this needs no lock that a stalled write may hold.
   */
  void suspendRequests(Duration duration) {
    sendsAllowedNanos = System.nanoTime() + duration.toNanos();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return followers.createAppender(division, leader, follower);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    try {
      checkCandidate(request);
      if (!request.getPreVote()) {
        appendLock.awaitPendingWrite(timeout);
      }
      // Ratis discards the vote of an empty log, so a survivor could never lead two replacements.
      // The guard has made such a vote safe, and Ratis counts a reply that names no last entry.
      return votes.requestVote(request).toBuilder().clearLastEntry().build();
    } catch (TrivetException e) {
      throw toIoException(e);
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    byte[] reply =
        sendMessage(
            request.getServerRequest(),
            Operation.APPEND,
            FollowerProgress.limitCommitIndex(request));
    return followers.avoidPurgedEntry(
        followers.reviewReply(request, AppendEntriesReplyProto.parseFrom(reply)));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        sendMessage(request.getServerRequest(), Operation.INSTALL_SNAPSHOT, request));
  }

  /**
   * Ratis repeats a failed transfer of a snapshot without a pause, even if it cannot read the file
   * or the follower finds it corrupt. A new term's first entry causes the rewrite.
   */
  @Override
  public void handleException(RaftPeerId peerId, Exception error, boolean reconnect) {
    boolean isPeerFailure =
        error.getCause() instanceof TrivetException cause
            && cause.getSqlState() != SqlState.DATA_CORRUPTED;
    if (!isPeerFailure
        && stateMachine.getStateMachineStorage().isLatestCorrupt()
        && stateMachine.requestRewrite("the latest snapshot")) {
      followers.startNewTerm(peerId.toString());
    }
    LockSupport.parkNanos(RETRY_DELAY.toNanos());
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("leadership is never transferred: all coordinators have one priority");
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return transport.getAddress();
  }

  // The transport has its own life cycle and addresses, and reconnects by itself.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  private RequestVoteReplyProto sendVoteRequest(RequestVoteRequestProto request) {
    try {
      return RequestVoteReplyProto.parseFrom(
          sendMessage(request.getServerRequest(), Operation.VOTE, request));
    } catch (IOException e) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, String.valueOf(e.getMessage()), e);
    }
  }

  private byte[] sendMessage(RaftRpcRequestProto header, Operation operation, MessageLite request)
      throws IOException {
    String nodeId = header.getReplyId().toStringUtf8();
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException(
          "the sender of " + operation + " to " + nodeId + " has stopped");
    }
    if (System.nanoTime() - sendsAllowedNanos < 0) {
      throw toIoException(
          new TrivetException(
              SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " has resigned"));
    }
    CompletableFuture<byte[]> reply =
        transport.call(nodeId, new RaftMessage(operation, request.toByteArray()));
    try {
      return awaitReply(
          nodeId, reply, operation == Operation.VOTE ? new CheckVote() : new CheckWrite());
    } catch (TrivetException e) {
      throw toIoException(e);
    } finally {
      reply.cancel(false);
    }
  }

  /** Waits until the peer has neither replied nor confirmed its write for {@link #timeout}. */
  private byte[] awaitReply(
      String nodeId, CompletableFuture<byte[]> reply, Request<Boolean> check) {
    Duration interval = timeout.dividedBy(CHECKS_PER_TIMEOUT);
    AtomicInteger unconfirmedCount = new AtomicInteger();
    while (!Futures.awaitQuietly(List.of(reply), interval)) {
      if (unconfirmedCount.incrementAndGet() == CHECKS_PER_TIMEOUT) {
        throw new TrivetException(
            SqlState.CONNECTION_FAILURE,
            "no reply from " + nodeId + " within " + timeout.toMillis() + " ms");
      }
      var _ =
          transport
              .call(nodeId, check)
              .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
              .thenAccept(
                  isWriting -> {
                    if (isWriting) {
                      unconfirmedCount.set(0);
                      followers.recordContact(nodeId);
                    }
                  });
    }
    return Futures.await(reply);
  }

  private boolean checkWrite() {
    if (writeCount.get() == 0) {
      return false;
    }
    votesAllowedNanos = System.nanoTime() + timeout.toNanos() / 2;
    return true;
  }

  /** An election that skips the pre-vote follows a leader's exit, so it is never delayed. */
  private void checkCandidate(RequestVoteRequestProto request) {
    guard.checkCandidate(request);
    candidacy.checkElapsed(request);
    if (request.getPreVote() && System.nanoTime() - votesAllowedNanos < 0) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " still has a leader");
    }
  }

  private byte[] handleMessage(RaftServer server, RaftMessage message) {
    if (server.getLifeCycleState().isClosingOrClosed()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " is stopping");
    }
    AtomicInteger pendingCount = message.operation == Operation.VOTE ? voteCount : writeCount;
    pendingCount.incrementAndGet();
    try {
      byte[] reply = dispatchMessage(server, message).toByteArray();
      stateMachine.syncMetadata();
      return reply;
    } catch (CorruptedFileException e) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, e.toString(), e);
    } catch (IOException e) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, e.toString(), e);
    } finally {
      pendingCount.decrementAndGet();
    }
  }

  private MessageLite dispatchMessage(RaftServer server, RaftMessage message) throws IOException {
    return switch (message.operation) {
      case VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.protobuf);
        checkCandidate(request);
        history.checkCandidate(TermIndex.valueOf(request.getCandidateLastEntry()));
        guard.checkSender(request.getServerRequest(), request.getCandidateTerm());
        yield request.getPreVote() ? server.requestVote(request) : storeVote(server, request);
      }
      case APPEND -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.protobuf);
        guard.checkLeader(request.getLeaderTerm());
        guard.checkSender(request.getServerRequest(), request.getLeaderTerm());
        history.checkAppend(request, server.getDivision(RaftMember.GROUP_ID).getRaftLog());
        yield appendLock.appendEntries(server, request);
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request =
            InstallSnapshotRequestProto.parseFrom(message.protobuf);
        guard.checkLeader(request.getLeaderTerm());
        guard.checkSender(request.getServerRequest(), request.getLeaderTerm());
        // No later entry may be acknowledged before the snapshot is durable.
        yield appendLock.runExclusively(
            () ->
                request.getSnapshotChunk().getDone()
                    ? installLastChunk(server, request)
                    : server.installSnapshot(request));
      }
    };
  }

  int pollAppend() {
    return appendLock.pollAppend();
  }

  private RequestVoteReplyProto storeVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    long startNanos = candidacy.beginVote(request);
    try {
      RequestVoteReplyProto reply = server.requestVote(request);
      stateMachine.syncMetadata();
      if (reply.getServerReply().getSuccess()) {
        checkReceivedSnapshot(TermIndex.valueOf(request.getCandidateLastEntry()));
      }
      return reply;
    } finally {
      candidacy.endVote(startNanos);
    }
  }

  /** Between purging the log and loading a received snapshot, Ratis votes as if it had neither. */
  private void checkReceivedSnapshot(TermIndex candidateLastEntry) {
    TermIndex receivedEntry = stateMachine.getStateMachineStorage().getLastReceivedEntry();
    if (candidateLastEntry.compareTo(receivedEntry) < 0) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "the candidate's log ends at %s, before the committed entry %s"
              .formatted(candidateLastEntry, receivedEntry));
    }
  }

  /**
   * With the last chunk, Ratis deletes the old snapshots and the log, and syncs nothing first. So
   * it gets the chunk's bytes and the end of the transfer as two requests, with a sync between.
   */
  private InstallSnapshotReplyProto installLastChunk(
      RaftServer server, InstallSnapshotRequestProto request) throws IOException {
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    InstallSnapshotReplyProto reply =
        server.installSnapshot(
            request.toBuilder().setSnapshotChunk(chunk.toBuilder().setDone(false)).build());
    if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
      stateMachine.getStateMachineStorage().syncReceivedChunks();
      SnapshotChunkProto.Builder end =
          chunk.toBuilder().clearFileChunks().setRequestIndex(chunk.getRequestIndex() + 1);
      stateMachine.getStateMachineStorage().recordReceipt(TermIndex.valueOf(chunk.getTermIndex()));
      try {
        return server.installSnapshot(request.toBuilder().setSnapshotChunk(end).build());
      } finally {
        stateMachine.syncReceivedSnapshot();
      }
    }
    return reply;
  }

  private static IOException toIoException(TrivetException error) {
    return error.getSqlState() == SqlState.QUERY_CANCELED
        ? new InterruptedIOException(error.getMessage())
        : new IOException(error.getMessage(), error);
  }
}
