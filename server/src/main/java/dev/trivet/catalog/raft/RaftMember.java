package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.CatalogEntry.Outcome;
import dev.trivet.catalog.raft.RestartGuard.GetLogPosition;
import dev.trivet.catalog.raft.RestartGuard.LogPosition;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.io.Request;
import dev.trivet.io.Serialization;
import dev.trivet.io.Transport;
import dev.trivet.node.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One member of the Raft group, and the requests that it serves as leader or follower. */
final class RaftMember implements AutoCloseable {
  static final String DIRECTORY_NAME = "catalog";
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  static final String GROUP_DIRECTORY_NAME = DIRECTORY_NAME + "/" + GROUP_ID.getUuid();

  /** To the leader. CANNOT_CONNECT_NOW means that the entry was not appended. */
  record SubmitEntry(byte[] entry) implements Request<Outcome> {}

  /** To the leader: returns a version that contains every entry committed before the request. */
  record ReadVersion() implements Request<Long> {}

  /** To a follower: fails if it knows of a later term. */
  record ConfirmLeader(long term) implements Request<Void> {}

  /** Returns a member's leader, or else its own id. Fails unless the member takes part in Raft. */
  record GetLeader() implements Request<String> {}

  private final Transport transport;
  private final List<String> peerIds;
  private final Duration requestTimeout;
  private final RestartGuard guard;
  private final FollowerProgress followers = new FollowerProgress();
  private final RaftRpc rpc;
  private final CatalogStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Elections elections;
  private final PeriodicTask peerPolls;
  private final PeriodicTask historyWrites;
  private final ClientId clientId = ClientId.randomId();
  private volatile @Nullable String refusal;

  RaftMember(Transport transport, Disk disk, List<String> memberIds, Duration electionTimeout)
      throws IOException {
    this.transport = transport;
    peerIds = memberIds.stream().filter(id -> !id.equals(transport.getNodeId())).toList();
    requestTimeout = electionTimeout.multipliedBy(2);
    guard = new RestartGuard(transport, disk, peerIds, electionTimeout);
    LogDirectory logDirectory = new LogDirectory(disk);
    stateMachine = new CatalogStateMachine(disk, logDirectory, followers::triggerHeartbeats);
    List<TermIndex> entries = logDirectory.listEntries();
    checkLogRange(entries, stateMachine.getStateMachineStorage());
    if (!entries.isEmpty()) {
      logDirectory.repairTermFile(entries.getLast().getTerm());
    }
    rpc = new RaftRpc(transport, guard, followers, logDirectory, stateMachine, requestTimeout);
    server = buildServer(disk, memberIds, electionTimeout);
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
      checkMembers(memberIds);
      logDirectory.syncParentDirectories();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    elections = new Elections(transport, division, peerIds, electionTimeout);
    peerPolls = new PeriodicTask("restart-guard", electionTimeout.dividedBy(10), this::pollPeers);
    historyWrites =
        new PeriodicTask(
            "catalog-history",
            electionTimeout,
            () -> guard.recordHistory(stateMachine.getState().history()));
    rpc.serveMessages(server);
    transport.register(GetLogPosition.class, this::getLogPosition);
    transport.register(SubmitEntry.class, this::submitEntry);
    transport.register(ReadVersion.class, _ -> readVersion());
    transport.registerAction(ConfirmLeader.class, this::confirmLeader);
    transport.registerOnEventLoop(GetLeader.class, _ -> getLeaderOrOwnId());
    peerPolls.start();
    historyWrites.start();
  }

  CatalogStateMachine getStateMachine() {
    return stateMachine;
  }

  boolean isLeader() {
    return division.getInfo().isLeaderReady() && !hasFailed();
  }

  /** Returns whether the storage has failed, or Ratis has shut this member down. Both are final. */
  boolean hasFailed() {
    return stateMachine.hasStorageFailed() || !division.getInfo().isAlive();
  }

  void acceptDisconnect(String nodeId) {
    if (!isAbstaining() && !hasFailed()) {
      elections.acceptDisconnect(nodeId);
    }
  }

  boolean isAbstaining() {
    return guard.isAbstaining();
  }

  Optional<String> findLeaderId() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .filter(_ -> !hasFailed())
        .map(RaftPeerId::toString);
  }

  void refuseRequests(String reason) {
    refusal = reason;
  }

  @Override
  public void close() throws IOException {
    peerPolls.close();
    historyWrites.close();
    server.close();
  }

  private RaftServer buildServer(Disk disk, List<String> memberIds, Duration electionTimeout)
      throws IOException {
    Parameters parameters = new Parameters();
    parameters.put(TransportRpcType.RPC_PARAMETER, rpc, RaftRpc.class);
    List<RaftPeer> members =
        memberIds.stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    return RaftServer.newBuilder()
        .setServerId(RaftPeerId.valueOf(transport.getNodeId()))
        .setGroup(RaftGroup.valueOf(GROUP_ID, members))
        .setStateMachine(stateMachine)
        .setProperties(
            RaftSettings.createProperties(
                disk.getRoot().resolve(DIRECTORY_NAME), electionTimeout, memberIds.size()))
        .setParameters(parameters)
        .setOption(RaftStorage.StartupOption.RECOVER)
        .build();
  }

  private void pollPeers() {
    guard.pollPeers();
    followers.replaceDeadAppenders(this::confirmsTerm);
  }

  private boolean confirmsTerm(String peerId) {
    try {
      ConfirmLeader request = new ConfirmLeader(division.getInfo().getCurrentTerm());
      Futures.await(transport.call(peerId, request), requestTimeout);
      return true;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return false;
    }
  }

  private void checkMembers(List<String> memberIds) {
    Set<String> storedIds =
        division.getRaftConf().getCurrentPeers().stream()
            .map(peer -> peer.getId().toString())
            .collect(Collectors.toCollection(TreeSet::new));
    if (!storedIds.equals(Set.copyOf(memberIds))) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "coordinators = %s; expected %s, with which the catalog was created"
              .formatted(memberIds, storedIds));
    }
  }

  /**
   * Ratis opens a log that does not adjoin its snapshot, because the log was cut short or the
   * snapshot is unreadable, but can never append to it or apply it.
   */
  private static void checkLogRange(List<TermIndex> entries, SnapshotStore snapshots) {
    long snapshotIndex = snapshots.getLatestIndex();
    long committedIndex = snapshots.findCommittedIndex();
    long firstIndex = entries.isEmpty() ? snapshotIndex + 1 : entries.getFirst().getIndex();
    long lastIndex = entries.isEmpty() ? snapshotIndex : entries.getLast().getIndex();
    if (firstIndex > snapshotIndex + 1 || lastIndex < committedIndex) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          ("the log has %d entries from index %d; expected them to adjoin the newest readable"
                  + " snapshot at index %d, and to reach index %d")
              .formatted(entries.size(), firstIndex, snapshotIndex, committedIndex));
    }
  }

  private LogPosition getLogPosition(GetLogPosition request) {
    if (hasFailed()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog log of " + transport.getNodeId() + " is closed");
    }
    guard.checkHistory(request);
    guard.markPresent(request.nodeId());

    TermIndex logEnd = division.getRaftLog().getLastEntryTermIndex();
    // The log is empty if a snapshot has replaced all of it.
    TermIndex last = logEnd == null ? stateMachine.getLastAppliedTermIndex() : logEnd;
    return new LogPosition(division.getInfo().getCurrentTerm(), last.getTerm(), last.getIndex());
  }

  private String getLeaderOrOwnId() {
    if (hasFailed() || isAbstaining()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " takes no part in the catalog");
    }
    return findLeaderId().orElse(transport.getNodeId());
  }

  private Outcome submitEntry(SubmitEntry request) {
    checkLeadership();
    RaftClientRequest write =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(request.entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // Ratis fails the write when this leader steps down, as it does without a quorum.
      RaftClientReply reply = Futures.await(server.submitClientRequestAsync(write));
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
      return Serialization.fromBytes(reply.getMessage().getContent().toByteArray(), Outcome.class);
    } catch (IOException | TrivetException e) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, "replication failed: " + e, e);
    }
  }

  /**
   * Raft's read index. Ratis's own skips the quorum while the commit index stays the same, so a
   * leader that has been cut off and replaced would answer with an old version.
   */
  private long readVersion() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    checkLeadership();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    awaitMajority(transport.callAll(peerIds, new ConfirmLeader(term)).values());
    if (info.getCurrentTerm() != term || !stateMachine.awaitLogIndex(commitIndex, requestTimeout)) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "leader of term " + term + " ended");
    }
    return stateMachine.getState().version();
  }

  private void awaitMajority(Collection<CompletableFuture<Void>> confirmations) {
    AtomicInteger missingCount = new AtomicInteger((peerIds.size() + 1) / 2);
    CompletableFuture<Boolean> majority = new CompletableFuture<>();
    for (CompletableFuture<Void> confirmation : confirmations) {
      var _ =
          confirmation.thenApply(
              _ -> missingCount.decrementAndGet() == 0 && majority.complete(true));
    }
    try {
      if (!peerIds.isEmpty()) {
        Futures.await(majority, requestTimeout);
      }
    } finally {
      confirmations.forEach(confirmation -> confirmation.cancel(false));
    }
  }

  private void confirmLeader(ConfirmLeader request) {
    guard.checkLeader(request.term);
    if (division.getInfo().getCurrentTerm() > request.term) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "term " + request.term + " has ended");
    }
  }

  private void checkLeadership() {
    if (refusal != null) {
      throw new TrivetException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, refusal);
    }
    if (!isLeader()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " is not the leader");
    }
  }
}
