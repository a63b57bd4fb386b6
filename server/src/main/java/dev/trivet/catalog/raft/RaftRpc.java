package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis's messages over the transport, through the {@link RestartGuard}.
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
  record RaftMessage(Operation operation, byte[] protobuf) implements Request<byte[]> {}

  /** From the leader: returns whether the follower is still handling a leader's message. */
  record CheckWrite() implements Request<Boolean> {}

  private static final int CHECKS_PER_TIMEOUT = 8;

  private final Transport transport;
  private final RestartGuard guard;
  private final Duration timeout;
  private final FollowerProgress followers;
  private final LogDirectory logDirectory;
  private final CatalogStateMachine stateMachine;
  private final Object appendLock = new Object();
  private final AtomicInteger writeCount = new AtomicInteger();
  private volatile long votesAllowedNanos = System.nanoTime();

  RaftRpc(
      Transport transport,
      RestartGuard guard,
      FollowerProgress followers,
      LogDirectory logDirectory,
      CatalogStateMachine stateMachine,
      Duration timeout) {
    this.logDirectory = logDirectory;
    this.stateMachine = stateMachine;
    this.followers = followers;
    this.transport = transport;
    this.guard = guard;
    this.timeout = timeout;
  }

  /** Starts passing incoming messages to {@code server}. */
  void serveMessages(RaftServer server) {
    transport.register(RaftMessage.class, message -> handleMessage(server, message));
    transport.registerOnEventLoop(CheckWrite.class, _ -> checkWrite());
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
      logDirectory.syncChanges();
    } catch (TrivetException e) {
      throw toIoException(e);
    }
    // Ratis discards the vote of an empty log, so a survivor could never lead two replacements. The
    // guard has made such a vote safe, and Ratis counts a reply that names no last entry.
    return RequestVoteReplyProto.parseFrom(
            sendMessage(request.getServerRequest(), Operation.VOTE, request))
        .toBuilder()
        .clearLastEntry()
        .build();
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
    try {
      return InstallSnapshotReplyProto.parseFrom(
          sendMessage(request.getServerRequest(), Operation.INSTALL_SNAPSHOT, request));
    } catch (IOException e) {
      // Ratis would send the same corrupt file until the next snapshot.
      if (e.getCause() instanceof TrivetException refusal
          && refusal.getSqlState() == SqlState.DATA_CORRUPTED) {
        stateMachine.verifySnapshot();
      }
      throw e;
    }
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

  @Override
  public void handleException(RaftPeerId peerId, Exception error, boolean reconnect) {}

  private byte[] sendMessage(RaftRpcRequestProto header, Operation operation, MessageLite request)
      throws IOException {
    String nodeId = header.getReplyId().toStringUtf8();
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException(
          "the sender of " + operation + " to " + nodeId + " has stopped");
    }
    CompletableFuture<byte[]> reply =
        transport.call(nodeId, new RaftMessage(operation, request.toByteArray()));
    try {
      return operation == Operation.VOTE
          ? Futures.await(reply, timeout)
          : awaitFollower(nodeId, reply);
    } catch (TrivetException e) {
      throw toIoException(e);
    } finally {
      reply.cancel(false);
    }
  }

  /** Waits until the follower has neither replied nor confirmed its write for {@link #timeout}. */
  private byte[] awaitFollower(String nodeId, CompletableFuture<byte[]> reply) {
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
              .call(nodeId, new CheckWrite())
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
    int addedWriteCount = message.operation == Operation.VOTE ? 0 : 1;
    writeCount.addAndGet(addedWriteCount);
    try {
      byte[] reply = dispatchMessage(server, message).toByteArray();
      logDirectory.syncChanges();
      return reply;
    } catch (CorruptedFileException e) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, e.toString(), e);
    } catch (IOException e) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, e.toString(), e);
    } finally {
      writeCount.addAndGet(-addedWriteCount);
    }
  }

  private MessageLite dispatchMessage(RaftServer server, RaftMessage message) throws IOException {
    return switch (message.operation) {
      case VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.protobuf);
        checkCandidate(request);
        yield server.requestVote(request);
      }
      case APPEND -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.protobuf);
        guard.checkLeader(request.getLeaderTerm());
        // A repeat must not be acknowledged while the first copy is still being synced.
        synchronized (appendLock) {
          yield server.appendEntries(request);
        }
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request =
            InstallSnapshotRequestProto.parseFrom(message.protobuf);
        guard.checkLeader(request.getLeaderTerm());
        // No later entry may be acknowledged before the snapshot is durable.
        synchronized (appendLock) {
          InstallSnapshotReplyProto reply = server.installSnapshot(request);
          if (request.getSnapshotChunk().getDone()) {
            stateMachine.getStateMachineStorage().syncReceivedSnapshot();
          }
          yield reply;
        }
      }
    };
  }

  private static IOException toIoException(TrivetException error) {
    return error.getSqlState() == SqlState.QUERY_CANCELED
        ? new InterruptedIOException(error.getMessage())
        : new IOException(error.getMessage(), error);
  }
}
