package dev.trivet.catalog.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory in which Ratis writes the log's segments, and the member's term and vote. */
final class LogDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectory.class);
  private static final String DIRECTORY_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/current";
  private static final String TERM_FILE_NAME = DIRECTORY_NAME + "/raft-meta";

  private final Disk disk;
  private List<String> syncedNames = List.of();
  private String syncedTermFile = "";

  LogDirectory(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the entries of each segment up to its first corrupt one, in order, and truncates none.
   * Throws if a later release has written one.
   */
  List<TermIndex> listEntries() throws IOException {
    List<TermIndex> entries = new ArrayList<>();
    for (String name : disk.list(DIRECTORY_NAME)) {
      readSegment(
          disk.getRoot().resolve(DIRECTORY_NAME, name),
          entry -> {
            StoredFormat.checkVersion(entry);
            entries.add(TermIndex.valueOf(entry));
          });
    }
    entries.sort(Comparator.comparingLong(TermIndex::getIndex));
    return entries;
  }

  /**
   * Replaces an unreadable term file, which Ratis installs if its write fails. {@link RestartGuard}
   * makes the loss of a vote, and of a term after the log's {@code lastTerm}, safe.
   */
  void repairTermFile(long lastTerm) throws IOException {
    if (!disk.exists(TERM_FILE_NAME) || !hasTermAndVote(readTermFile(), lastTerm)) {
      LOG.error("{} in {} is corrupt; using term {}", TERM_FILE_NAME, disk.getRoot(), lastTerm);
      String contents = "term=" + lastTerm + "\nvotedFor=\n";
      disk.replaceFile(TERM_FILE_NAME, contents.getBytes(ISO_8859_1), new IoAccount());
    }
  }

  /** Makes the directories that Ratis has created at its start durable. */
  void syncParentDirectories() {
    List.of(RaftMember.GROUP_DIRECTORY_NAME, RaftMember.DIRECTORY_NAME, "")
        .forEach(disk::syncDirectory);
  }

  /**
   * Ratis syncs what it appends, but no creation, rename or truncation. This must precede every
   * acknowledgment of an entry, term or vote. It syncs only after such a change.
   */
  synchronized void syncChanges() throws IOException {
    String termFile = readTermFile();
    List<String> names = disk.list(DIRECTORY_NAME);
    if (!names.equals(syncedNames) || !termFile.equals(syncedTermFile)) {
      names.stream().filter(name -> !syncedNames.contains(name)).forEach(this::syncFileIfExists);
      disk.syncDirectory(DIRECTORY_NAME);
      syncedNames = names;
      syncedTermFile = termFile;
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

  private String readTermFile() throws IOException {
    return Files.readString(disk.getRoot().resolve(TERM_FILE_NAME), ISO_8859_1);
  }

  private static boolean hasTermAndVote(String termFile, long minimumTerm) throws IOException {
    Properties values = new Properties();
    try {
      values.load(new StringReader(termFile));
      return Long.parseLong(values.getProperty("term", "")) >= minimumTerm
          && values.containsKey("votedFor");
    } catch (IllegalArgumentException _) {
      return false;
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
