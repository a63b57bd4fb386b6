package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.storage.format.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/**
 * The directory in which Ratis writes the log's segments.
 *
 * <p>After a failed sync, Linux keeps the unwritten pages in its cache as clean ones, so a second
 * sync succeeds without writing them. Therefore one failure fails every later sync of this member,
 * and the next member {@linkplain #rewriteLastSegments rewrites} what may be affected.
 */
final class LogDirectory {
  private static final String DIRECTORY_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/current";
  private static final int MAX_LENGTH_BYTES = 4;

  /** Ratis would take a segment's name with any suffix for a segment. */
  private static final String COPY_NAME = DIRECTORY_NAME + "/segment-copy";

  /** The open segment, and the one that was truncated before its creation. */
  private static final int MAX_UNSYNCED_SEGMENT_COUNT = 2;

  /** The first byte of every entry. Testing it avoids a checksum at most offsets. */
  private static final int TERM_FIELD_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private final Disk disk;
  private List<String> syncedNames = List.of();
  private volatile CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
  private volatile boolean isTruncating;

  LogDirectory(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the entries that Ratis would keep, in order, and truncates none. Throws if a later
   * release has written one, or if an intact entry follows a corrupt one: a power loss tears only
   * the end of the log, so that entry may have been acknowledged.
   */
  List<EntryChecksum> listEntries() throws IOException {
    List<EntryChecksum> entries = new ArrayList<>();
    for (String name : disk.list(DIRECTORY_NAME)) {
      readSegment(
          disk.getRoot().resolve(DIRECTORY_NAME, name),
          entry -> entries.add(EntryChecksum.of(entry)));
    }
    entries.sort(Comparator.comparingLong(EntryChecksum::index));
    for (int offset = 1; offset < entries.size(); offset++) {
      long expectedIndex = entries.getFirst().index() + offset;
      if (entries.get(offset).index() != expectedIndex) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "the log continues at index %d; expected %d"
                .formatted(entries.get(offset).index(), expectedIndex));
      }
    }
    int intactCount = scanIntactEntries().size();
    if (intactCount > entries.size()) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "%d intact log entries follow a corrupt one".formatted(intactCount - entries.size()));
    }
    return entries;
  }

  /** Returns every entry whose checksum is right, wherever it lies in a segment. */
  List<TermIndex> scanIntactEntries() throws IOException {
    List<TermIndex> entries = new ArrayList<>();
    for (String name : disk.list(DIRECTORY_NAME)) {
      Path path = disk.getRoot().resolve(DIRECTORY_NAME, name);
      if (LogSegmentPath.matchLogSegment(path) != null) {
        scanSegment(Files.readAllBytes(path), entries);
      }
    }
    return entries;
  }

  /**
   * Replaces the newest segments by durable copies, before Ratis opens them. Every start does this,
   * because a failing disk cannot record that an earlier process's sync has failed.
   */
  void rewriteLastSegments() throws IOException {
    List<Path> paths =
        disk.list(DIRECTORY_NAME).stream()
            .map(
                name ->
                    LogSegmentPath.matchLogSegment(disk.getRoot().resolve(DIRECTORY_NAME, name)))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd).reversed())
            .limit(MAX_UNSYNCED_SEGMENT_COUNT)
            .map(LogSegmentPath::getPath)
            .toList();
    for (Path path : paths) {
      byte[] bytes = Files.readAllBytes(path);
      try {
        try (DiskFile copy = disk.create(COPY_NAME)) {
          copy.append(bytes, new IoAccount());
          copy.sync();
        }
        disk.rename(COPY_NAME, DIRECTORY_NAME + "/" + path.getFileName());
      } finally {
        disk.delete(COPY_NAME);
      }
    }
    if (!paths.isEmpty()) {
      disk.syncDirectory(DIRECTORY_NAME);
    }
  }

  /** Syncs the directories that Ratis creates at its start, and for a received snapshot. */
  void syncOtherDirectories() {
    runSync(
        () ->
            List.of(
                    SnapshotStore.DIRECTORY_NAME,
                    RaftMember.GROUP_DIRECTORY_NAME,
                    RaftMember.DIRECTORY_NAME,
                    "")
                .forEach(this::syncDirectoryIfExists));
  }

  /** An append that truncates the log can delete a segment and create one of the same name. */
  void setTruncating(boolean newIsTruncating) {
    isTruncating = newIsTruncating;
  }

  boolean hasSyncFailed() {
    return lastSync.isCompletedExceptionally();
  }

  /**
   * Ratis syncs what it appends, but no creation, rename or truncation. This must precede every
   * acknowledgment of an entry. It syncs only after such a change.
   */
  synchronized void syncChanges() throws IOException {
    List<String> names = disk.list(DIRECTORY_NAME);
    if (isTruncating || !names.equals(syncedNames)) {
      List<String> newNames = names.stream().filter(name -> !syncedNames.contains(name)).toList();
      syncedNames = names;
      runSync(
          () -> {
            newNames.forEach(this::syncFileIfExists);
            disk.syncDirectory(DIRECTORY_NAME);
          });
    } else {
      Futures.await(lastSync);
    }
  }

  /** Runs {@code sync} unless an earlier one has failed. An interrupt ends only the wait for it. */
  private synchronized void runSync(Runnable sync) {
    CompletableFuture<Void> previousSync = lastSync;
    lastSync = previousSync.thenRunAsync(sync, Thread::startVirtualThread);
    Futures.await(lastSync);
  }

  private void syncDirectoryIfExists(String name) {
    if (disk.exists(name)) {
      disk.syncDirectory(name);
    }
  }

  /** Another thread of Ratis may have renamed or purged the file since it was listed. */
  private void syncFileIfExists(String name) {
    try {
      disk.syncFile(DIRECTORY_NAME + "/" + name);
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
    }
  }

  /** A frame is a varint length, an entry, and the CRC32C of both. */
  private static void scanSegment(byte[] bytes, List<TermIndex> entries) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int start = 0;
    while (start + MAX_LENGTH_BYTES + Integer.BYTES < bytes.length) {
      int entryStart = start;
      int length = 0;
      do {
        length |= (bytes[entryStart] & 0x7f) << (7 * (entryStart - start));
      } while (bytes[entryStart++] < 0 && entryStart - start < MAX_LENGTH_BYTES);
      int end = entryStart + length;
      if (bytes[entryStart] == TERM_FIELD_TAG
          && end + Integer.BYTES <= bytes.length
          && buffer.getInt(end) == Checksums.compute(bytes, start, end - start)) {
        entries.add(TermIndex.valueOf(LogEntryProto.parseFrom(buffer.slice(entryStart, length))));
        start = end + Integer.BYTES;
      } else {
        start++;
      }
    }
  }

  private static void readSegment(Path path, Consumer<LogEntryProto> consumer) throws IOException {
    LogSegmentPath segment = LogSegmentPath.matchLogSegment(path);
    if (segment != null) {
      LogSegment.readSegmentFile(
          path.toFile(),
          segment.getStartEnd(),
          RaftSettings.MAX_FRAMED_ENTRY_SIZE,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          consumer);
    }
  }
}
