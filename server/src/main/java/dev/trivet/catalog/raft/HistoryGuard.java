package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * Keeps the logs of different histories apart. Raft takes two entries with one term and index to be
 * equal, and a leader's log to contain every committed entry. Neither holds across clusters, or
 * across a restore.
 */
final class HistoryGuard {
  private static final int MAX_SUMMARY_ENTRIES = 2 * RaftSettings.SNAPSHOT_INTERVAL_ENTRIES;

  /**
   * What identifies a member's history.
   *
   * @param history the entries that it knows to be committed
   * @param startedWithCatalog whether its files had any catalog entry when it started
   * @param entries the end of its log when it started, committed or not
   */
  record LogSummary(
      CatalogHistory history, boolean startedWithCatalog, List<EntryChecksum> entries) {
    static LogSummary ofHistory(CatalogHistory history) {
      return new LogSummary(history, history.findLastVersion() > 0, List.of());
    }
  }

  private final String nodeId;
  private final HistoryFile historyFile;
  private final CatalogStateMachine stateMachine;
  private final List<EntryChecksum> initialEntries;
  private final boolean startedWithCatalog;

  /** Ratis does not store its commit index, so this lower bound comes from the saved history. */
  private final long committedIndex;

  /** Throws unless {@code entries} and the restored snapshot reach the saved history's version. */
  HistoryGuard(
      String nodeId, Disk disk, CatalogStateMachine stateMachine, List<EntryChecksum> entries) {
    this.nodeId = nodeId;
    this.stateMachine = stateMachine;
    if (!disk.exists(RaftMember.DIRECTORY_NAME)) {
      disk.delete(HistoryFile.FILE_NAME);
    }
    historyFile = new HistoryFile(List.of(disk));
    initialEntries =
        entries.stream().skip(Math.max(0, entries.size() - MAX_SUMMARY_ENTRIES)).toList();
    long snapshotIndex = stateMachine.getStateMachineStorage().getLatestIndex();
    long snapshotVersion = stateMachine.getState().version();
    List<EntryChecksum> unapplied =
        entries.stream()
            .filter(entry -> entry.changesCatalog() && entry.index() > snapshotIndex)
            .toList();
    startedWithCatalog = snapshotVersion + unapplied.size() > 0;
    long savedVersion = historyFile.getHistory().findLastVersion();
    if (savedVersion > snapshotVersion + unapplied.size()) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the readable log ends at catalog version %d; expected the committed version %d"
              .formatted(snapshotVersion + unapplied.size(), savedVersion));
    }
    committedIndex =
        savedVersion > snapshotVersion
            ? unapplied.get((int) (savedVersion - snapshotVersion - 1)).index()
            : snapshotIndex;
  }

  LogSummary summarizeLog() {
    return new LogSummary(getCommittedHistory(), startedWithCatalog, initialEntries);
  }

  /** Saves the applied history, which a restarted member cannot derive without a leader. */
  synchronized void saveHistory() {
    CatalogHistory history = getCommittedHistory();
    if (!history.equals(historyFile.getHistory())) {
      historyFile.replaceHistory(history);
    }
  }

  /** Throws unless {@code peer} and this member's {@code log} can belong to one history. */
  void checkPeer(String peerId, LogSummary peer, RaftLog log) {
    CatalogHistory history = getCommittedHistory();
    if ((!history.containsAll(peer.history) && !peer.history.containsAll(history))
        || hasConflictingEntry(peer.entries, log)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the data directories of %s (cluster %d) and %s (cluster %d) have different catalog"
                  + " histories; restore or empty the wrong one")
              .formatted(peerId, peer.history.clusterId(), nodeId, history.clusterId()));
    }
  }

  /**
   * Throws if a candidate's log ends before an applied entry. Its last term can still be the
   * highest, after elections in a quorum with a replaced process.
   */
  void checkCandidate(TermIndex lastEntry) {
    if (lastEntry.getIndex() < stateMachine.getLastChangeIndex()
        && lastEntry.getTerm() > stateMachine.getLastAppliedTermIndex().getTerm()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "the candidate's log ends at %s, before a committed entry of %s"
              .formatted(lastEntry, nodeId));
    }
  }

  /** Throws if {@code request} would replace a committed entry of {@code log}. */
  void checkAppend(AppendEntriesRequestProto request, RaftLog log) {
    // Ratis itself rejects the leader of an earlier term.
    long lastIndex =
        request.getLeaderTerm() < stateMachine.getLastAppliedTermIndex().getTerm()
            ? committedIndex
            : Math.max(committedIndex, stateMachine.getLastChangeIndex());
    for (LogEntryProto entry : request.getEntriesList()) {
      TermIndex stored = entry.getIndex() <= lastIndex ? log.getTermIndex(entry.getIndex()) : null;
      if (stored != null && stored.getTerm() != entry.getTerm()) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            ("the leader lacks the committed entry %s of %s, so their data directories have"
                    + " different catalog histories; restore or empty the wrong one")
                .formatted(stored, nodeId));
      }
    }
  }

  /**
   * Returns whether {@code log} has entries, but only those of elections. Members that all start on
   * empty directories write such logs, whose terms can outrank those of the real catalog.
   */
  boolean hasOnlyElections(RaftLog log) {
    return log.getStartIndex() == RaftLog.LEAST_VALID_LOG_INDEX
        && log.getNextIndex() > 0
        && getCommittedHistory().findLastVersion() == 0
        && LongStream.range(0, log.getNextIndex())
            .allMatch(index -> readEntry(log, index).filter(e -> !e.changesCatalog()).isPresent());
  }

  private CatalogHistory getCommittedHistory() {
    CatalogHistory saved = historyFile.getHistory();
    CatalogHistory applied = stateMachine.getState().history();
    return saved.containsAll(applied) ? saved : applied;
  }

  /** Two logs that share a catalog entry are equal up to it, so the last one decides. */
  private static boolean hasConflictingEntry(List<EntryChecksum> peerEntries, RaftLog log) {
    for (EntryChecksum peerEntry : peerEntries.reversed()) {
      if (log.contains(peerEntry.getTermIndex())) {
        Optional<EntryChecksum> entry =
            readEntry(log, peerEntry.index()).filter(own -> own.term() == peerEntry.term());
        if (entry.isPresent() && !entry.get().equals(peerEntry)) {
          return true;
        }
        if (peerEntry.changesCatalog()) {
          return false;
        }
      }
    }
    return false;
  }

  /** Returns nothing for an entry that is purged or unreadable. */
  private static Optional<EntryChecksum> readEntry(RaftLog log, long index) {
    try {
      return Optional.ofNullable(log.get(index)).map(EntryChecksum::of);
    } catch (RaftLogIOException _) {
      return Optional.empty();
    }
  }
}
