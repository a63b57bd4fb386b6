package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.disk.DiskStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot files: the latest and its predecessor. A file becomes the latest only after it has
 * been decoded. One thread at a time reads or writes a snapshot.
 */
final class SnapshotStore implements StateMachineStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
  static final String DIRECTORY_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/sm";
  private static final String RECEIVED_DIRECTORY_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/tmp";
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** The image after the log entry {@code lastEntry}. */
  record Snapshot(TermIndex lastEntry, CatalogImage image) {}

  private final Disk disk;
  private volatile @Nullable SingleFileSnapshotInfo latest;
  private volatile TermIndex lastReceivedEntry = TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX);

  SnapshotStore(Disk disk) {
    this.disk = disk;
  }

  /** Makes the newest readable file the latest snapshot, and returns its contents. */
  Optional<Snapshot> readNewestSnapshot() {
    for (TermIndex lastEntry : listSnapshots()) {
      try (DiskFile file = disk.open(getFileName(lastEntry))) {
        MD5Hash digest = computeDigest(file);
        CatalogImage image = StoredFormat.read(() -> openInput(file), CatalogImage.class);
        latest = describeFile(lastEntry, digest);
        return Optional.of(new Snapshot(lastEntry, image));
      } catch (TrivetException e) {
        if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        LOG.error("ignoring {} in {}: {}", getFileName(lastEntry), disk.getRoot(), e.getMessage());
      }
    }
    return Optional.empty();
  }

  /** Stores {@code snapshot} durably. A failure leaves the latest snapshot's file in place. */
  void writeSnapshot(Snapshot snapshot) {
    long previousIndex = getLatestIndex();
    String name = getFileName(snapshot.lastEntry());
    MD5Hash digest;
    try {
      digest = writeImage(snapshot.image(), name + TEMPORARY_SUFFIX);
      disk.rename(name + TEMPORARY_SUFFIX, name);
      disk.syncDirectory(DIRECTORY_NAME);
    } finally {
      deleteAuxiliaryFiles();
    }
    latest = describeFile(snapshot.lastEntry(), digest);
    // A newer snapshot may have arrived from the leader meanwhile.
    listSnapshots().stream()
        .filter(old -> old.getIndex() < getLatestIndex() && old.getIndex() != previousIndex)
        .forEach(old -> disk.delete(getFileName(old)));
  }

  /** Makes the received chunks durable, before Ratis deletes the files that they replace. */
  void syncReceivedChunks() throws IOException {
    try (Stream<Path> paths = Files.walk(disk.getRoot().resolve(RECEIVED_DIRECTORY_NAME))) {
      paths.forEach(path -> disk.syncFile(disk.getRoot().relativize(path).toString()));
    }
  }

  /** Must precede the replacement of the log by a snapshot that ends at {@code lastEntry}. */
  void recordReceipt(TermIndex lastEntry) {
    if (lastEntry.compareTo(lastReceivedEntry) > 0) {
      lastReceivedEntry = lastEntry;
    }
  }

  /** Returns the end of the newest received snapshot, which may not be the latest one yet. */
  TermIndex getLastReceivedEntry() {
    return lastReceivedEntry;
  }

  /**
   * Returns whether the latest snapshot's file is unreadable, or has changed since its decoding.
   */
  boolean isLatestCorrupt() {
    SingleFileSnapshotInfo snapshot = latest;
    if (snapshot == null) {
      return false;
    }
    try (DiskFile file = disk.open(getFileName(snapshot.getTermIndex()))) {
      return !computeDigest(file).equals(snapshot.getFile().getFileDigest());
    } catch (TrivetException _) {
      return !Thread.currentThread().isInterrupted();
    }
  }

  long getLatestIndex() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
  }

  /** Returns the index of the newest file, readable or not. That entry was committed. */
  long findCommittedIndex() {
    List<TermIndex> snapshots = listSnapshots();
    return snapshots.isEmpty() ? RaftLog.INVALID_LOG_INDEX : snapshots.getFirst().getIndex();
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  /** Deletes the partly received snapshots that a crash or a failed transfer has left. */
  @Override
  public void init(RaftStorage storage) {
    disk.deleteDirectory(RECEIVED_DIRECTORY_NAME);
  }

  // writeSnapshot creates the directory and deletes the old files.

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  /** Deletes what a failed write has left, and Ratis's digest files, which nothing reads. */
  private void deleteAuxiliaryFiles() {
    disk.list(DIRECTORY_NAME).stream()
        .filter(name -> name.endsWith(TEMPORARY_SUFFIX) || name.endsWith(MD5FileUtil.MD5_SUFFIX))
        .forEach(name -> disk.delete(DIRECTORY_NAME + "/" + name));
  }

  /** Returns the last entry of each snapshot, newest first. */
  private List<TermIndex> listSnapshots() {
    return disk.list(DIRECTORY_NAME).stream()
        .map(SimpleStateMachineStorage.SNAPSHOT_REGEX::matcher)
        .filter(Matcher::matches)
        .map(
            name -> TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** Returns the digest of the new file, which is synced and decodes. */
  private MD5Hash writeImage(CatalogImage image, String name) {
    try (DiskFile file = disk.create(name)) {
      StoredFormat.write(image, DiskStreams.openOutput(file, new IoAccount()));
      file.sync();
    }
    try (DiskFile file = disk.open(name)) {
      MD5Hash digest = computeDigest(file);
      StoredFormat.verify(() -> openInput(file), CatalogImage.class);
      return digest;
    }
  }

  private static InputStream openInput(DiskFile file) {
    return DiskStreams.openInput(file, new IoAccount());
  }

  /** A follower compares the digest before it replaces its own snapshots and log. */
  private SingleFileSnapshotInfo describeFile(TermIndex lastEntry, MD5Hash digest) {
    return new SingleFileSnapshotInfo(
        new FileInfo(disk.getRoot().resolve(getFileName(lastEntry)), digest), lastEntry);
  }

  private static MD5Hash computeDigest(DiskFile file) {
    MessageDigest digest = MD5FileUtil.newMD5();
    try (InputStream input = openInput(file)) {
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return MD5Hash.newInstance(digest.digest());
  }

  private static String getFileName(TermIndex lastEntry) {
    return DIRECTORY_NAME
        + "/"
        + SimpleStateMachineStorage.getSnapshotFileName(lastEntry.getTerm(), lastEntry.getIndex());
  }
}
