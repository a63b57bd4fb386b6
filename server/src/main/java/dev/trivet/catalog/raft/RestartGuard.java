package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.HistoryFile;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
 * <p>Raft takes two entries with one term and index to be equal, which holds only within one
 * history. Members whose histories have diverged therefore do not answer each other, and both logs
 * stay intact.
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

  /** From a member that has just started. */
  record GetLogPosition(String nodeId, CatalogHistory history) implements Request<LogPosition> {}

  private final Transport transport;
  private final Disk disk;
  private final HistoryFile historyFile;
  private final List<String> peerIds;
  private final Duration timeout;
  private final Map<String, LogPosition> positions = new HashMap<>();
  private final CompletableFuture<LogPosition> floor = new CompletableFuture<>();
  private final Set<String> reportedForeignIds = new HashSet<>();
  private List<String> reportedMissingIds = List.of();

  RestartGuard(Transport transport, Disk disk, List<String> peerIds, Duration timeout) {
    this.transport = transport;
    this.disk = disk;
    historyFile = new HistoryFile(List.of(disk));
    this.peerIds = peerIds;
    this.timeout = timeout;
  }

  /**
   * Stops the coordinator that owns {@code disk} from waiting for {@code nodeId}, now and after
   * later starts, until that node answers again. An entry that only the gone node and a lost copy
   * of this disk held is then lost.
   */
  public static void declareGone(Disk disk, String nodeId) {
    disk.replaceFile(GONE_FILE_PREFIX + nodeId, new byte[0], new IoAccount());
  }

  /** Asks the peers that have not answered yet. One thread calls it until the floor is known. */
  void pollPeers() {
    if (floor.isDone()) {
      return;
    }
    List<String> askedIds = peerIds.stream().filter(id -> !positions.containsKey(id)).toList();
    transport
        .callAll(askedIds, new GetLogPosition(transport.getNodeId(), historyFile.getHistory()))
        .forEach(this::awaitPosition);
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

  /** Saves the applied history, which a restarted member cannot derive without a leader. */
  void recordHistory(CatalogHistory applied) {
    if (!historyFile.getHistory().containsAll(applied)) {
      historyFile.replaceHistory(applied);
    }
  }

  /** Throws unless the history of one of the two members continues that of the other. */
  void checkHistory(GetLogPosition request) {
    CatalogHistory history = historyFile.getHistory();
    if (!history.containsAll(request.history) && !request.history.containsAll(history)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the data directories of %s (cluster %d) and %s (cluster %d) have different catalog"
                  + " histories; restore or empty the wrong one")
              .formatted(
                  request.nodeId,
                  request.history.clusterId(),
                  transport.getNodeId(),
                  history.clusterId()));
    }
  }

  /** Withdraws a declaration that {@code nodeId} is gone. */
  void markPresent(String nodeId) {
    if (disk.exists(GONE_FILE_PREFIX + nodeId)) {
      disk.delete(GONE_FILE_PREFIX + nodeId);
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

  private void awaitPosition(String peerId, CompletableFuture<LogPosition> reply) {
    try {
      positions.put(peerId, Futures.await(reply, timeout));
      markPresent(peerId);
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      if (e.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
          && reportedForeignIds.add(peerId)) {
        LOG.error(e.getMessage());
      }
      LOG.debug("coordinator {} did not answer: {}", peerId, e.getMessage());
    }
  }

  /** Waits briefly, so that the first election of a starting cluster is not wasted. */
  private LogPosition awaitFloor() {
    return Futures.await(floor.copy(), timeout);
  }

  private TrivetException createRefusal(String reason) {
    return new TrivetException(
        SqlState.CANNOT_CONNECT_NOW, transport.getNodeId() + " abstains: " + reason);
  }
}
