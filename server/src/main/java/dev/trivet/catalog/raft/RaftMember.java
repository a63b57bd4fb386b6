package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.CatalogEntry.Outcome;
import dev.trivet.catalog.raft.RestartGuard.GetLogPosition;
import dev.trivet.catalog.raft.RestartGuard.LogPosition;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskWatchdog;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.message.Serialization;
import dev.trivet.io.network.Transport;
import dev.trivet.node.PeriodicTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the Raft group, and the requests that it serves as leader or follower. */
final class RaftMember {
  static final String DIRECTORY_NAME = "catalog";
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  static final String GROUP_DIRECTORY_NAME = DIRECTORY_NAME + "/" + GROUP_ID.getUuid();
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final int POLLS_PER_ELECTION_TIMEOUT = 10;
  private static final int MAX_STALLED_POLL_COUNT = 6 * POLLS_PER_ELECTION_TIMEOUT;

  /**
   * To the leader. CANNOT_CONNECT_NOW means that the entry was not appended, and so does
   * PROGRAM_LIMIT_EXCEEDED for one that would take the catalog past {@code limitBytes}.
   */
  @MessageId("raft.submit_entry")
  record SubmitEntry(byte[] entry, long limitBytes) implements Request<Outcome> {
    SubmitEntry(byte[] entry) {
      this(entry, CatalogSizeLimit.UNLIMITED);
    }
  }

  /** To the leader: returns a version that contains every entry committed before the request. */
  @MessageId("raft.read_version")
  record ReadVersion() implements Request<ConfirmedVersion> {}

  /** A version, and the incarnations of the quorum that has confirmed it, by node id. */
  record ConfirmedVersion(long version, Map<String, Long> incarnations) {}

  /** To a follower: returns its incarnation, or fails if it knows of a later term. */
  @MessageId("raft.confirm_leader")
  record ConfirmLeader(long term) implements Request<Long> {}

  /** Returns a member's leader, or else its own id. Fails unless the member takes part in Raft. */
  @MessageId("raft.get_leader")
  record GetLeader() implements Request<String> {}

  private final Transport transport;
  private final List<String> peerIds;
  private final Duration requestTimeout;
  private final RestartGuard guard;
  private final HistoryGuard history;
  private final FollowerProgress followers = new FollowerProgress();
  private final RaftRpc rpc;
  private final CatalogStateMachine stateMachine;
  private final SyncedIndexFile syncedIndexFile;
  private final CatalogSizeLimit sizeLimit;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Elections elections;
  private final DiskWatchdog diskWatchdog;
  private final PeriodicTask peerPolls;
  private final PeriodicTask historyWrites;
  private final ClientId clientId = ClientId.randomId();
  private volatile @Nullable String refusal;
  private volatile boolean isLogObsolete;
  private volatile boolean isDiskStalled;
  private @Nullable CompletableFuture<Void> closing;

  // Used only by the thread of peerPolls.
  private long lastFlushIndex;
  private int stalledPollCount;
  private int firstElectionPollCount;
  private boolean isFirstElectionOver;

  RaftMember(Transport transport, Disk disk, List<String> memberIds, Duration electionTimeout)
      throws IOException {
    this.transport = transport;
    peerIds = memberIds.stream().filter(id -> !id.equals(transport.getNodeId())).toList();
    requestTimeout = electionTimeout.multipliedBy(2);
    LogDirectory logDirectory = new LogDirectory(disk);
    MemberStateFile stateFile = new MemberStateFile(disk, memberIds);
    stateMachine =
        new CatalogStateMachine(disk, logDirectory, stateFile, followers::triggerHeartbeats);
    sizeLimit = new CatalogSizeLimit(stateMachine::getImage);
    logDirectory.rewriteLastSegments();
    SnapshotStore snapshots = stateMachine.getStateMachineStorage();
    List<EntryChecksum> entries = logDirectory.listEntries(snapshots.getLatestIndex());
    checkLogRange(entries, snapshots);
    history = new HistoryGuard(transport.getNodeId(), disk, stateMachine, entries);
    logDirectory.repairSegments(entries);
    guard = new RestartGuard(transport, disk, history::summarizeLog, peerIds, electionTimeout);
    stateFile.restoreRatisFiles(
        entries.isEmpty()
            ? stateMachine.getLastAppliedTermIndex().getTerm()
            : entries.getLast().term());
    syncedIndexFile = logDirectory.getSyncedIndexFile();
    syncedIndexFile.resetIndex(
        entries.isEmpty() ? RaftLog.INVALID_LOG_INDEX : entries.getLast().index());
    rpc = new RaftRpc(transport, guard, followers, history, stateMachine, requestTimeout);
    server = buildServer(disk, memberIds, electionTimeout);
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
      stateFile.checkMembers(
          division.getRaftConf().getCurrentPeers().stream()
              .map(peer -> peer.getId().toString())
              .toList());
      logDirectory.syncOtherDirectories();
      syncedIndexFile.attachLog(division.getRaftLog()::getFlushIndex);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    elections = new Elections(transport, division, peerIds, electionTimeout);
    Duration pollInterval = electionTimeout.dividedBy(POLLS_PER_ELECTION_TIMEOUT);
    diskWatchdog =
        new DiskWatchdog(disk, pollInterval, pollInterval.multipliedBy(MAX_STALLED_POLL_COUNT));
    peerPolls = new PeriodicTask("restart-guard", pollInterval, this::pollPeers);
    historyWrites =
        new PeriodicTask(
            "catalog-history",
            electionTimeout,
            () -> {
              history.saveHistory();
              guard.pollGonePeers();
            });
    rpc.serveMessages(server);
    transport.register(GetLogPosition.class, this::getLogPosition);
    transport.register(SubmitEntry.class, this::submitEntry);
    transport.register(ReadVersion.class, _ -> readVersion());
    transport.register(ConfirmLeader.class, this::confirmLeader);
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

  /**
   * Returns whether the storage has failed or is obsolete, or Ratis has shut down. All are final.
   */
  boolean hasFailed() {
    return stateMachine.hasStorageFailed()
        || isLogObsolete
        || guard.isOutdated()
        || !division.getInfo().isAlive();
  }

  /** Returns whether a peer has a catalog, while this member's log has only elections. */
  boolean isLogObsolete() {
    return isLogObsolete;
  }

  boolean isDiskStalled() {
    return isDiskStalled;
  }

  Optional<String> findHistoryConflict() {
    return guard.findConflict();
  }

  void saveHistory() {
    history.saveHistory();
  }

  /** Lets the other members elect a leader among themselves. */
  void resignLeadership(String reason) {
    LOG.warn("resigning as leader: {}", reason);
    rpc.suspendRequests(requestTimeout.multipliedBy(3));
  }

  void startElection(String reason) {
    if (!isAbstaining() && !hasFailed()) {
      LOG.warn("starting an election: {}", reason);
      Elections.startElection(division);
    }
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

  void refuseRequests(@Nullable String reason) {
    refusal = reason;
  }

  /** Starts to close this member on another thread, unless an earlier call has done so. */
  synchronized CompletableFuture<Void> closeAsync() {
    if (closing == null) {
      closing =
          CompletableFuture.runAsync(
              this::closeServer, Thread.ofPlatform().name("catalog-close").daemon()::start);
    }
    return closing;
  }

  private void closeServer() {
    peerPolls.close();
    historyWrites.close();
    try (syncedIndexFile) {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
            RaftSettings.createProperties(disk.getRoot().resolve(DIRECTORY_NAME), electionTimeout))
        .setParameters(parameters)
        .setOption(RaftStorage.StartupOption.RECOVER)
        .build();
  }

  private void pollPeers() {
    // Ratis appends to its log without Disk, so diskWatchdog does not see those calls.
    isDiskStalled = diskWatchdog.advanceTick() || rpc.pollAppend() > MAX_STALLED_POLL_COUNT;
    guard.pollPeers();
    followers.replaceDeadAppenders(this::confirmsTerm, this::verifyLog);
    resignIfStalled();
    endFailedFirstElection();
  }

  /**
   * Ratis also applies its short timeout for the first election to the replies, and keeps it until
   * a round is rejected. With slower replies it would repeat rounds for ever, so this rejects one.
   */
  private void endFailedFirstElection() {
    if (findLeaderId().isPresent()) {
      isFirstElectionOver = true;
    } else if (!isFirstElectionOver
        && !isAbstaining()
        && ++firstElectionPollCount == POLLS_PER_ELECTION_TIMEOUT) {
      isFirstElectionOver = true;
      rpc.suspendRequests(requestTimeout.dividedBy(2));
    }
  }

  /**
   * Ratis commits nothing that the leader has not synced. Only a lag behind a whole quorum counts,
   * so disks that are all slow cause no election.
   */
  private void resignIfStalled() {
    long flushIndex = division.getRaftLog().getFlushIndex();
    boolean isStalled =
        flushIndex == lastFlushIndex
            && 2 * followers.countFollowersBeyond(flushIndex) > peerIds.size() + 1;
    lastFlushIndex = flushIndex;
    stalledPollCount = isStalled ? stalledPollCount + 1 : 0;
    if (stalledPollCount == MAX_STALLED_POLL_COUNT) {
      stalledPollCount = 0;
      resignLeadership("its disk has not synced log entry " + (flushIndex + 1));
    }
  }

  private void verifyLog() {
    RaftLog log = division.getRaftLog();
    for (long index = log.getStartIndex(); index < log.getNextIndex(); index++) {
      try {
        var _ = log.get(index);
      } catch (RaftLogIOException _) {
        var _ = stateMachine.requestRewrite("log entry " + index);
        return;
      }
    }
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

  /**
   * Ratis opens a log that does not adjoin its snapshot, because the log was cut short or the
   * snapshot is unreadable, but can never append to it or apply it.
   */
  private static void checkLogRange(List<EntryChecksum> entries, SnapshotStore snapshots) {
    long snapshotIndex = snapshots.getLatestIndex();
    long committedIndex = snapshots.findCommittedIndex();
    long firstIndex = entries.isEmpty() ? snapshotIndex + 1 : entries.getFirst().index();
    long lastIndex = entries.isEmpty() ? snapshotIndex : entries.getLast().index();
    if (firstIndex > snapshotIndex + 1 || lastIndex < committedIndex) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          ("the log has %d entries from index %d; expected them to adjoin the newest readable"
                  + " snapshot at index %d, and to reach index %d")
              .formatted(entries.size(), firstIndex, snapshotIndex, committedIndex));
    }
  }

  private LogPosition getLogPosition(GetLogPosition request) {
    if (!hasFailed()
        && request.log().startedWithCatalog()
        && history.hasOnlyElections(division.getRaftLog())) {
      isLogObsolete = true;
    }
    if (hasFailed()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog log of " + transport.getNodeId() + " is closed");
    }
    history.checkPeer(request.nodeId(), request.log(), division.getRaftLog());
    guard.markPresent(request.nodeId());

    TermIndex logEnd = division.getRaftLog().getLastEntryTermIndex();
    // The log is empty if a snapshot has replaced all of it.
    TermIndex last =
        logEnd == null
            ? Collections.max(
                List.of(
                    stateMachine.getLastAppliedTermIndex(),
                    stateMachine.getStateMachineStorage().getLastReceivedEntry()))
            : logEnd;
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
    long reservedBytes = sizeLimit.reserveGrowth(request.entry, request.limitBytes);
    try {
      // Ratis fails the write when this leader steps down, as it does without a quorum.
      RaftClientReply reply = Futures.await(server.submitClientRequestAsync(write));
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
      syncedIndexFile.saveIndex();
      return Serialization.fromBytes(reply.getMessage().getContent().toByteArray(), Outcome.class);
    } catch (IOException | TrivetException e) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, "replication failed: " + e, e);
    } finally {
      sizeLimit.releaseBytes(reservedBytes);
    }
  }

  /**
   * Raft's read index. Ratis's own skips the quorum while the commit index stays the same, so a
   * leader that has been cut off and replaced would answer with an old version.
   */
  private ConfirmedVersion readVersion() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    checkLeadership();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    Map<String, Long> incarnations =
        awaitMajority(transport.callAll(peerIds, new ConfirmLeader(term)));
    if (info.getCurrentTerm() != term || !stateMachine.awaitLogIndex(commitIndex, requestTimeout)) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "leader of term " + term + " ended");
    }
    long version = stateMachine.getState().version();
    String reason = refusal;
    if (version == 0 && reason != null) {
      throw new TrivetException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
    }
    return new ConfirmedVersion(version, incarnations);
  }

  private Map<String, Long> awaitMajority(Map<String, CompletableFuture<Long>> confirmations) {
    AtomicInteger missingCount = new AtomicInteger((peerIds.size() + 1) / 2);
    Map<String, Long> incarnations = new ConcurrentHashMap<>();
    incarnations.put(transport.getNodeId(), transport.getIncarnation());
    CompletableFuture<Boolean> majority = new CompletableFuture<>();
    for (Map.Entry<String, CompletableFuture<Long>> confirmation : confirmations.entrySet()) {
      var _ =
          confirmation
              .getValue()
              .thenAccept(incarnation -> incarnations.put(confirmation.getKey(), incarnation))
              .thenApply(_ -> missingCount.decrementAndGet() == 0 && majority.complete(true));
    }
    try {
      if (!peerIds.isEmpty()) {
        Futures.await(majority, requestTimeout);
      }
      return Map.copyOf(incarnations);
    } finally {
      confirmations.values().forEach(confirmation -> confirmation.cancel(false));
    }
  }

  private long confirmLeader(ConfirmLeader request) {
    guard.checkLeader(request.term);
    if (division.getInfo().getCurrentTerm() > request.term) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "term " + request.term + " has ended");
    }
    return transport.getIncarnation();
  }

  private void checkLeadership() {
    if (!isLeader()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " is not the leader");
    }
  }
}
