package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory in which Ratis writes the log's segments.
 *
 * <p>After a failed sync, Linux keeps the unwritten pages in its cache as clean ones, so a second
 * sync succeeds without writing them. Therefore one failure fails every later sync of this member,
 * and the next member {@linkplain #rewriteLastSegments rewrites} what may be affected.
 */
final class LogDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectory.class);
  private static final String DIRECTORY_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/current";
  private static final Pattern OPEN_SEGMENT_NAME = Pattern.compile("log_inprogress_(\\d+)");
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(?<start>\\d+)(?:-(?<end>\\d+))?");

  /** Ratis would take a segment's name with any suffix for a segment. */
  private static final String COPY_NAME = DIRECTORY_NAME + "/segment-copy";

  /** The open segment, and the one that was truncated before its creation. */
  private static final int MAX_UNSYNCED_SEGMENT_COUNT = 2;

  private final Disk disk;
  private final SyncedIndexFile syncedIndexFile;
  private List<String> syncedNames = List.of();
  private volatile CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
  private volatile boolean isTruncating;

  LogDirectory(Disk disk) {
    this.disk = disk;
    syncedIndexFile = new SyncedIndexFile(disk);
  }

  SyncedIndexFile getSyncedIndexFile() {
    return syncedIndexFile;
  }

  /**
   * Returns the entries that Ratis would keep, in order, and truncates none. Throws if a later
   * release has written one, or if an intact entry follows a corrupt one and so may have been
   * acknowledged. The remains of a {@linkplain #findTornIndex torn write} are no corruption.
   * Neither is a gap that ends by {@code snapshotIndex}: the result then starts after it.
   */
  List<EntryChecksum> listEntries(long snapshotIndex) throws IOException {
    List<EntryChecksum> entries = new ArrayList<>();
    List<LogSegmentPath> segments = listSegments();
    int unreachableCount = 0;
    for (LogSegmentPath segment : segments) {
      int readableCount = readSegment(segment, entry -> entries.add(EntryChecksum.of(entry)));
      SegmentScan scan = new SegmentScan(segment.getPath());
      int followingCount = scan.listIntactEntries().size() - readableCount;
      if (followingCount <= 0) {
        continue;
      }
      OptionalLong tornIndex =
          segment.equals(segments.getLast())
              ? findTornIndex(segment, scan, readableCount)
              : OptionalLong.empty();
      if (tornIndex.isPresent()
          && (entries.isEmpty() || entries.getLast().index() == tornIndex.getAsLong() - 1)) {
        LOG.warn(
            "{} ends with an unsynced write from index {}, which a power loss has torn",
            segment.getPath(),
            tornIndex.getAsLong());
      } else {
        unreachableCount += followingCount;
      }
    }
    entries.sort(Comparator.comparingLong(EntryChecksum::index));
    int startOffset = 0;
    for (int offset = 1; offset < entries.size(); offset++) {
      long index = entries.get(offset).index();
      long expectedIndex = entries.get(offset - 1).index() + 1;
      if (index > expectedIndex && index <= snapshotIndex + 1) {
        startOffset = offset;
      } else if (index != expectedIndex) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "the log continues at index %d; expected %d".formatted(index, expectedIndex));
      }
    }
    if (unreachableCount > 0) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "%d intact log entries follow a corrupt one".formatted(unreachableCount));
    }
    return entries.subList(startOffset, entries.size());
  }

  /**
   * Makes the segments match {@code entries}, which {@link #listEntries} has returned.
   *
   * <p>Ratis truncates a segment before it renames it, and a crash between the two leaves the old
   * last index in the name. Ratis opens such a file, but its purge fails, which later leaves a gap.
   * So this renames it, and deletes the segments before a gap.
   */
  void repairSegments(List<EntryChecksum> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    long nextIndex = entries.getLast().index() + 1;
    for (LogSegmentPath segment : listSegments().reversed()) {
      String fileName = String.valueOf(segment.getPath().getFileName());
      Matcher name = SEGMENT_NAME.matcher(fileName);
      if (!name.matches()) {
        continue;
      }
      long startIndex = Long.parseLong(name.group("start"));
      String endText = name.group("end");
      if (startIndex < entries.getFirst().index() && nextIndex <= entries.getFirst().index()) {
        LOG.warn("deleting {}, which precedes a gap that the snapshot covers", segment.getPath());
        disk.delete(DIRECTORY_NAME + "/" + fileName);
        disk.syncDirectory(DIRECTORY_NAME);
      } else if (endText != null
          && startIndex < nextIndex
          && nextIndex <= Long.parseLong(endText)
          && readSegment(segment, _ -> {}) == nextIndex - startIndex) {
        String newName = "log_" + startIndex + "-" + (nextIndex - 1);
        LOG.warn("renaming the truncated segment {} to {}", segment.getPath(), newName);
        disk.rename(DIRECTORY_NAME + "/" + fileName, DIRECTORY_NAME + "/" + newName);
        disk.syncDirectory(DIRECTORY_NAME);
      }
      nextIndex = Math.min(nextIndex, startIndex);
    }
  }

  /** Returns every entry whose checksum is right, wherever it lies in a segment. */
  List<TermIndex> scanIntactEntries() throws IOException {
    List<TermIndex> entries = new ArrayList<>();
    for (LogSegmentPath segment : listSegments()) {
      entries.addAll(new SegmentScan(segment.getPath()).listIntactEntries());
    }
    return entries;
  }

  /**
   * Replaces the newest segments by durable copies, before Ratis opens them. Every start does this,
   * because a failing disk cannot record that an earlier process's sync has failed.
   */
  void rewriteLastSegments() throws IOException {
    List<Path> paths =
        listSegments().reversed().stream()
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
    return lastSync.isCompletedExceptionally() || syncedIndexFile.hasFailed();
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
    syncedIndexFile.saveIndex();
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

  /**
   * Returns the index of the first unreadable entry of the last segment, if it is torn.
   *
   * <p>Ratis appends several entries with one write to the open segment, and syncs them before the
   * next. A power loss can store any subset of that write's sectors. So an unreadable entry is torn
   * if it was not synced, and lacks a sector. Any other damage is corruption.
   */
  private OptionalLong findTornIndex(LogSegmentPath segment, SegmentScan scan, int readableCount) {
    Matcher name = OPEN_SEGMENT_NAME.matcher(String.valueOf(segment.getPath().getFileName()));
    if (!name.matches()) {
      return OptionalLong.empty();
    }
    long index = Long.parseLong(name.group(1)) + readableCount;
    return index > syncedIndexFile.readIndex().orElse(Long.MAX_VALUE)
            && scan.hasUnwrittenSectorAfter(readableCount)
        ? OptionalLong.of(index)
        : OptionalLong.empty();
  }

  /** Returns the segments, oldest first. */
  private List<LogSegmentPath> listSegments() {
    return disk.list(DIRECTORY_NAME).stream()
        .map(name -> LogSegmentPath.matchLogSegment(disk.getRoot().resolve(DIRECTORY_NAME, name)))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  /** Returns the number of entries before the first unreadable one. */
  private static int readSegment(LogSegmentPath segment, Consumer<LogEntryProto> consumer)
      throws IOException {
    return LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        RaftSettings.MAX_FRAMED_ENTRY_SIZE,
        CorruptionPolicy.WARN_AND_RETURN,
        null,
        consumer);
  }
}
