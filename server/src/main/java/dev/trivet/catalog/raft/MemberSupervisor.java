package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.HistoryGuard.LogSummary;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.DirectoryIdentity;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.SpaceErrors;
import dev.trivet.io.network.Transport;
import dev.trivet.node.PeriodicTask;
import dev.trivet.storage.file.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link RaftMember} running. After one failed write, Ratis fails all later ones
 * but goes on leading, so that no coordinator could commit. Such a member is closed, and opened
 * again once its disk accepts writes. To the group that is a restart.
 *
 * <p>A member whose files are corrupt keeps them, and stays out of the group, until a peer has the
 * catalog. Only then does it start empty.
 */
final class MemberSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
  private static final String CORRUPT_DIRECTORY_NAME = RaftMember.DIRECTORY_NAME + ".corrupt";
  private static final String PROBE_FILE_NAME = RaftMember.DIRECTORY_NAME + ".probe";
  private static final String RESTORE_HINT =
      "; to restore a backup, first empty the data directories of all nodes";
  private static final int PROBE_BYTES = 1 << 20;

  /** Ratis waits 5 s for a leader's appenders, and version 3.2.2 can deadlock (RATIS-2719). */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  /** Why the files do not open, and what {@link RestartGuard#hasPeerWithCatalog} needs of them. */
  private record Corruption(String message, long committedIndex, @Nullable TermIndex lastEntry) {}

  private final Transport transport;
  private final Disk disk;
  private final DirectoryIdentity identity;
  private final List<String> memberIds;
  private final Duration electionTimeout;
  private final PeriodicTask checks;
  private volatile @Nullable RaftMember member;
  private volatile @Nullable Corruption corruption;
  private volatile boolean isDirectoryReplaced;
  private volatile boolean isCloseOverdue;

  MemberSupervisor(
      Transport transport, Disk disk, List<String> memberIds, Duration electionTimeout) {
    this.transport = transport;
    this.disk = disk;
    identity = new DirectoryIdentity(disk);
    this.memberIds = memberIds;
    this.electionTimeout = electionTimeout;
    startMember();
    transport.addDisconnectListener(
        (nodeId, _) -> findMember().ifPresent(current -> current.acceptDisconnect(nodeId)));
    checks =
        new PeriodicTask("catalog-supervisor", electionTimeout.dividedBy(2), this::checkMember);
    checks.start();
  }

  /** Returns the last member that has started. It is closed while the disk refuses writes. */
  Optional<RaftMember> findMember() {
    return Optional.ofNullable(member);
  }

  /** Returns why this node knows of no leader. */
  String explainMissingLeader() {
    if (isDirectoryReplaced) {
      return "its data directory %s has been mounted over or replaced; restart it"
          .formatted(disk.getRoot());
    }
    if (isCloseOverdue) {
      return "its catalog log has not closed within %d s; check its disk, and restart it"
          .formatted(CLOSE_TIMEOUT.toSeconds());
    }
    Corruption current = corruption;
    if (current != null) {
      return "its catalog is corrupt, and it has found no coordinator with a complete copy: "
          + current.message
          + RESTORE_HINT;
    }
    if (transport.isRefused()) {
      return "another process has replaced it; stop this one";
    }
    if (findMember().map(RaftMember::hasFailed).orElse(true)) {
      return "it cannot write its catalog log; check its disk";
    }
    String reason =
        isAbstaining()
            ? "it has restarted, and abstains until all other coordinators have answered"
            : "no leader is elected";
    return findMember()
        .flatMap(RaftMember::findHistoryConflict)
        .map(conflict -> reason + ": " + conflict)
        .orElse(reason);
  }

  boolean isAbstaining() {
    return findMember().map(RaftMember::isAbstaining).orElse(true);
  }

  @Override
  public void close() throws IOException {
    checks.close();
    closeMember();
  }

  /** After a timeout the close continues, and no new member may open its files before it ends. */
  private void closeMember() throws IOException {
    RaftMember current = member;
    if (current == null) {
      return;
    }
    CompletableFuture<Void> closing = current.closeAsync();
    isCloseOverdue = !Futures.awaitQuietly(List.of(closing), CLOSE_TIMEOUT);
    if (isCloseOverdue) {
      throw new IOException(
          "the catalog in %s has not closed within %d s; check the disk, and restart the coordinator"
              .formatted(disk.getRoot(), CLOSE_TIMEOUT.toSeconds()));
    }
    if (closing.isCompletedExceptionally()) {
      LOG.warn("the catalog in {} did not close cleanly", disk.getRoot(), closing.exceptionNow());
    }
  }

  private void checkMember() {
    // Ratis would rename and delete files of the other directory as if they were its own.
    if (!isDirectoryReplaced && identity.hasChanged()) {
      isDirectoryReplaced = true;
      LOG.error("the catalog is closed: {}", explainMissingLeader());
    }
    if (!isDirectoryReplaced && !findMember().map(RaftMember::hasFailed).orElse(true)) {
      return;
    }
    try {
      closeMember();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isDirectoryReplaced) {
      member = null;
      return;
    }
    Corruption current = corruption;
    if (transport.isRefused() || (current != null && !hasPeerWithCatalog(current))) {
      return;
    }
    disk.replaceFile(PROBE_FILE_NAME, new byte[PROBE_BYTES], new IoAccount());
    disk.delete(PROBE_FILE_NAME);
    if (current != null) {
      moveCorruptFiles();
    } else if (findMember().filter(RaftMember::isLogObsolete).isPresent()) {
      LOG.warn("discarding a log without catalog entries, because a peer has a catalog");
      disk.deleteDirectory(RaftMember.DIRECTORY_NAME);
    }
    LOG.warn("opening the catalog in {} again after a failure", disk.getRoot());
    startMember();
  }

  private void startMember() {
    try {
      member = new RaftMember(transport, disk, memberIds, electionTimeout);
    } catch (IOException | RuntimeException e) {
      if (memberIds.size() > 1 && SpaceErrors.isDiskFull(e)) {
        LOG.error(
            "the catalog in {} opens once its disk has space: {}", disk.getRoot(), e.toString());
        return;
      }
      if (memberIds.size() == 1 || !isCorruption(e)) {
        throw new TrivetException(
            SqlState.IO_ERROR,
            "cannot open the catalog in "
                + disk.getRoot()
                + ": "
                + e
                + (isCorruption(e) ? RESTORE_HINT : ""),
            e);
      }
      LOG.error(
          "the catalog in {} is corrupt; waiting for a coordinator that has a complete copy",
          disk.getRoot(),
          e);
      long committedIndex = new SnapshotStore(disk).findCommittedIndex();
      corruption =
          new Corruption(
              String.valueOf(e.getMessage()), committedIndex, findLastEntry(committedIndex));
    }
  }

  /** Returns null if the log is unreadable, or was cut short before {@code committedIndex}. */
  private @Nullable TermIndex findLastEntry(long committedIndex) {
    try {
      return new LogDirectory(disk)
          .scanIntactEntries().stream()
              .max(Comparator.naturalOrder())
              .filter(entry -> entry.getIndex() >= committedIndex)
              .orElse(null);
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  private boolean hasPeerWithCatalog(Corruption current) {
    List<String> peerIds =
        memberIds.stream().filter(id -> !id.equals(transport.getNodeId())).toList();
    LogSummary log = LogSummary.ofHistory(new HistoryFile(List.of(disk)).getHistory());
    RestartGuard guard = new RestartGuard(transport, disk, () -> log, peerIds, electionTimeout);
    guard.pollPeers();
    return guard.hasPeerWithCatalog(current.committedIndex, current.lastEntry);
  }

  private void moveCorruptFiles() {
    LOG.warn("moving the catalog to {} and copying it from the leader", CORRUPT_DIRECTORY_NAME);
    disk.deleteDirectory(CORRUPT_DIRECTORY_NAME);
    disk.rename(RaftMember.DIRECTORY_NAME, CORRUPT_DIRECTORY_NAME);
    corruption = null;
    disk.syncDirectory("");
  }

  /** Ratis reports bad bytes by many exception types, so this rules out the other causes. */
  private static boolean isCorruption(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof Error
          || cause instanceof FileSystemException
          || SpaceErrors.isDiskFull(cause)) {
        return false;
      }
      if (cause instanceof TrivetException known) {
        return known.getSqlState() == SqlState.DATA_CORRUPTED;
      }
    }
    return true;
  }
}
