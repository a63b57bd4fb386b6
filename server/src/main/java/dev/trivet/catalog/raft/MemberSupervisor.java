package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Transport;
import dev.trivet.node.PeriodicTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link RaftMember} running. After one failed write, Ratis fails all later ones
 * but goes on leading, so that no coordinator could commit. Such a member is closed, and opened
 * again once its disk accepts writes. To the group that is a restart.
 */
final class MemberSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
  private static final String CORRUPT_DIRECTORY_NAME = RaftMember.DIRECTORY_NAME + ".corrupt";
  private static final String PROBE_FILE_NAME = RaftMember.DIRECTORY_NAME + ".probe";
  private static final int PROBE_BYTES = 1 << 20;

  private final Transport transport;
  private final Disk disk;
  private final List<String> memberIds;
  private final Duration electionTimeout;
  private final PeriodicTask checks;
  private volatile RaftMember member;

  MemberSupervisor(
      Transport transport, Disk disk, List<String> memberIds, Duration electionTimeout) {
    this.transport = transport;
    this.disk = disk;
    this.memberIds = memberIds;
    this.electionTimeout = electionTimeout;
    member = startMember();
    transport.addDisconnectListener((nodeId, _) -> getMember().acceptDisconnect(nodeId));
    checks =
        new PeriodicTask("catalog-supervisor", electionTimeout.dividedBy(2), this::checkMember);
    checks.start();
  }

  /** Returns the current member, which is closed while the disk refuses writes. */
  RaftMember getMember() {
    return member;
  }

  @Override
  public void close() throws IOException {
    checks.close();
    member.close();
  }

  private void checkMember() {
    if (!member.hasFailed()) {
      return;
    }
    try {
      member.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.replaceFile(PROBE_FILE_NAME, new byte[PROBE_BYTES], new IoAccount());
    disk.delete(PROBE_FILE_NAME);
    LOG.warn("opening the catalog in {} again after a failure", disk.getRoot());
    member = startMember();
  }

  /** A member of a group starts again from nothing if its files are corrupt. */
  private RaftMember startMember() {
    for (boolean mayReset = memberIds.size() > 1; ; mayReset = false) {
      try {
        return new RaftMember(transport, disk, memberIds, electionTimeout);
      } catch (IOException | RuntimeException e) {
        if (!mayReset || !isCorruption(e)) {
          throw new TrivetException(
              SqlState.IO_ERROR, "cannot open the catalog in " + disk.getRoot() + ": " + e, e);
        }
        LOG.error(
            "the catalog is corrupt; moving it to {} and copying it from the leader",
            CORRUPT_DIRECTORY_NAME,
            e);
        disk.deleteDirectory(CORRUPT_DIRECTORY_NAME);
        disk.rename(RaftMember.DIRECTORY_NAME, CORRUPT_DIRECTORY_NAME);
        disk.syncDirectory("");
      }
    }
  }

  /** Ratis reports bad bytes by many exception types, so this rules out the other causes. */
  private static boolean isCorruption(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof Error
          || cause instanceof FileSystemException
          || cause.toString().contains("No space left")) {
        return false;
      }
      if (cause instanceof TrivetException known) {
        return known.getSqlState() == SqlState.DATA_CORRUPTED;
      }
    }
    return true;
  }
}
