package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.HistoryGuard.LogSummary;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Raft safe when a member restarts with an empty or old disk, which it cannot detect itself.
 *
 * <p>Such a member has forgotten votes and acknowledged entries. Each of those is known to another
 * member, so after every start it takes no part until it has asked <em>all</em> others for their
 * term and last entry. The maxima are its floor. From then on it acts as if it had voted in the
 * floor's term and stored the floor's entry: it follows no older leader, and supports no candidate,
 * itself included, whose log is behind. That is at least as strict as its lost state would be.
 *
 * <p>Members of different {@linkplain HistoryGuard histories} do not answer each other, so both
 * logs stay intact.
 */
public final class RestartGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RestartGuard.class);
  private static final String GONE_FILE_PREFIX = "gone-coordinators/";

  /** A member's current term, and the term and index of its last entry. */
  record LogPosition(long term, long lastTerm, long lastIndex) {
    static final LogPosition EMPTY = new LogPosition(0, 0, -1);

    TermIndex getLastEntry() {
      return TermIndex.valueOf(lastTerm, lastIndex);
    }

    LogPosition raiseTo(LogPosition other) {
      LogPosition longer = getLastEntry().compareTo(other.getLastEntry()) >= 0 ? this : other;
      return new LogPosition(Math.max(term, other.term), longer.lastTerm, longer.lastIndex);
    }
  }

  /** Fails if the receiver has another history than {@code log}. */
  @MessageId("raft.get_log_position")
  record GetLogPosition(String nodeId, LogSummary log) implements Request<LogPosition> {}

  /** One term of one process. */
  private record SenderTerm(long incarnation, long term) {}

  private final Transport transport;
  private final Disk disk;
  private final Supplier<LogSummary> summaries;
  private final List<String> peerIds;
  private final Duration timeout;
  private final long initialRefusalCount;
  private final Map<String, LogPosition> positions = new HashMap<>();
  private final CompletableFuture<LogPosition> floor = new CompletableFuture<>();
  private final Map<String, SenderTerm> checkedSenders = new ConcurrentHashMap<>();
  private final Map<String, String> conflictsByPeerId = new ConcurrentHashMap<>();
  private List<String> reportedMissingIds = List.of();

  RestartGuard(
      Transport transport,
      Disk disk,
      Supplier<LogSummary> summaries,
      List<String> peerIds,
      Duration timeout) {
    this.transport = transport;
    this.disk = disk;
    this.summaries = summaries;
    this.peerIds = peerIds;
    this.timeout = timeout;
    initialRefusalCount = transport.getRefusalCount();
  }

  /**
   * Stops the coordinator that owns {@code disk} from waiting for {@code nodeId}, now and after
   * later starts, until that node answers again. An entry that only the gone node and a lost copy
   * of this disk held is then lost.
   */
  public static void declareGone(Disk disk, String nodeId) {
    disk.replaceFile(GONE_FILE_PREFIX + nodeId, new byte[0], new IoAccount());
    // The coordinator must be able to find and delete the file, whichever user runs this.
    disk.copyRootOwner(GONE_FILE_PREFIX);
  }

  /** Asks the peers that have not answered yet. One thread calls it until the floor is known. */
  void pollPeers() {
    if (floor.isDone()) {
      return;
    }
    List<String> askedIds = peerIds.stream().filter(id -> !positions.containsKey(id)).toList();
    positions.putAll(fetchPositions(askedIds, timeout));
    List<String> missingIds =
        askedIds.stream()
            .filter(id -> !positions.containsKey(id) && !disk.exists(GONE_FILE_PREFIX + id))
            .toList();
    if (missingIds.isEmpty()) {
      floor.complete(positions.values().stream().reduce(LogPosition.EMPTY, LogPosition::raiseTo));
    } else if (!missingIds.equals(reportedMissingIds)) {
      reportedMissingIds = missingIds;
      LOG.info("abstaining until coordinators {} answer", missingIds);
    }
  }

  /** Withdraws the declarations for peers that are back, which need not have restarted. */
  void pollGonePeers() {
    var _ =
        fetchPositions(
            peerIds.stream().filter(id -> disk.exists(GONE_FILE_PREFIX + id)).toList(), timeout);
  }

  /** Returns the error of a peer that has another history. */
  Optional<String> findConflict() {
    return conflictsByPeerId.values().stream().findAny();
  }

  /**
   * Returns whether a node has since refused this process as replaced. Another process may then
   * have voted and acknowledged entries under this node id, so the member needs a new floor.
   */
  boolean isOutdated() {
    return transport.getRefusalCount() != initialRefusalCount;
  }

  boolean isAbstaining() {
    return !floor.isDone();
  }

  /**
   * Returns whether the peers that have answered store every committed entry of this member's
   * corrupt files. Their {@code lastEntry} may never have been committed, so once all peers have
   * answered, it is enough that one has reached {@code committedIndex}.
   *
   * @param lastEntry null if the end of the log is unreadable
   */
  boolean hasPeerWithCatalog(long committedIndex, @Nullable TermIndex lastEntry) {
    return positions.values().stream()
        .filter(peer -> peer.lastIndex >= Math.max(0, committedIndex))
        .anyMatch(
            peer ->
                floor.isDone()
                    || (lastEntry != null && peer.getLastEntry().compareTo(lastEntry) >= 0));
  }

  /** Withdraws a declaration that {@code nodeId} is gone. A failure must not lock that node out. */
  void markPresent(String nodeId) {
    conflictsByPeerId.remove(nodeId);
    try {
      if (disk.exists(GONE_FILE_PREFIX + nodeId)) {
        disk.delete(GONE_FILE_PREFIX + nodeId);
        disk.syncDirectory(GONE_FILE_PREFIX);
      }
    } catch (TrivetException e) {
      LOG.error("{} is back, but is still declared gone: {}", nodeId, e.getMessage());
    }
  }

  /**
   * Throws unless the sender of a message has this member's history. The comparison at the start
   * omits peers that are declared gone, so it is repeated once for each term.
   */
  void checkSender(RaftRpcRequestProto header, long term) {
    String peerId = header.getRequestorId().toStringUtf8();
    SenderTerm sender = new SenderTerm(transport.getPeerIncarnation(peerId), term);
    if (!sender.equals(checkedSenders.get(peerId))) {
      if (fetchPositions(List.of(peerId), timeout.multipliedBy(2)).isEmpty()) {
        throw createRefusal(peerId + " has not confirmed that it has the same catalog history");
      }
      checkedSenders.put(peerId, sender);
    }
  }

  /** Throws unless this member may follow the leader of {@code term}. */
  void checkLeader(long term) {
    if (term < awaitFloor().term) {
      throw createRefusal("the leader's term " + term + " has ended");
    }
  }

  /** Throws unless this member may grant, or itself send, the request. */
  void checkCandidate(RequestVoteRequestProto request) {
    LogPosition minimum = awaitFloor();
    TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
    if (lastEntry.compareTo(minimum.getLastEntry()) < 0) {
      throw createRefusal("the candidate's last entry " + lastEntry + " is behind " + minimum);
    }
    if (!request.getPreVote() && request.getCandidateTerm() <= minimum.term) {
      throw createRefusal("it may have voted in term " + request.getCandidateTerm());
    }
  }

  private Map<String, LogPosition> fetchPositions(List<String> nodeIds, Duration replyTimeout) {
    Map<String, LogPosition> answers = new HashMap<>();
    transport
        .callAll(nodeIds, new GetLogPosition(transport.getNodeId(), summaries.get()))
        .forEach(
            (peerId, reply) -> {
              try {
                answers.put(peerId, Futures.await(reply, replyTimeout));
                markPresent(peerId);
              } catch (TrivetException e) {
                Futures.checkInterrupted();
                recordFailure(peerId, e);
              }
            });
    return answers;
  }

  private void recordFailure(String peerId, TrivetException error) {
    String message = String.valueOf(error.getMessage());
    if (error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
        && conflictsByPeerId.put(peerId, message) == null) {
      LOG.error(message);
    }
    LOG.debug("coordinator {} did not answer: {}", peerId, message);
  }

  /** Waits briefly, so that the first election of a starting cluster is not wasted. */
  private LogPosition awaitFloor() {
    if (isOutdated()) {
      throw createRefusal("another process has used its node_id");
    }
    return Futures.await(floor.copy(), timeout);
  }

  private TrivetException createRefusal(String reason) {
    return new TrivetException(
        SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " abstains: " + reason);
  }
}
