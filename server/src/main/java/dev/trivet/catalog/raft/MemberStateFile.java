package dev.trivet.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.RecordFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The group's members, and this member's term and vote, with a checksum. Ratis's own files for them
 * have none, so each start replaces those.
 */
final class MemberStateFile {
  static final String FILE_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/member-state";
  static final String RATIS_TERM_FILE_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/current/raft-meta";
  static final String RATIS_MEMBERS_FILE_NAME = RATIS_TERM_FILE_NAME + ".conf";

  /** {@code votedFor} is empty until the member votes in {@code term}. */
  record MemberState(List<String> memberIds, long term, String votedFor) {}

  private final Disk disk;
  private final List<String> memberIds;

  private @Nullable MemberState stored;
  private @Nullable RaftStorage storage;

  /** Throws if the file names other members than the configured {@code memberIds}. */
  MemberStateFile(Disk disk, List<String> memberIds) {
    this.disk = disk;
    this.memberIds = memberIds;
    stored = RecordFiles.readRecord(disk, FILE_NAME, MemberState.class).orElse(null);
    if (stored != null) {
      checkMembers(stored.memberIds);
    }
  }

  void checkMembers(List<String> storedIds) {
    if (!Set.copyOf(storedIds).equals(Set.copyOf(memberIds))) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "coordinators = %s; expected %s, with which the catalog was created"
              .formatted(memberIds, storedIds.stream().sorted().toList()));
    }
  }

  /**
   * Prepares the files from which Ratis starts. Without its members file, it takes the members from
   * the log or the configuration. Its term file is kept only if this file is missing or corrupt.
   * {@link RestartGuard} covers the loss of both.
   *
   * @param lastTerm the term of the last stored entry
   */
  synchronized void restoreRatisFiles(long lastTerm) throws IOException {
    disk.delete(RATIS_MEMBERS_FILE_NAME);
    if (stored != null && stored.term >= lastTerm) {
      writeTermFile(stored.term, stored.votedFor);
    } else if (stored != null || !hasTermFile(lastTerm)) {
      writeTermFile(lastTerm, "");
    }
  }

  /** Takes the term and vote from {@code ratisStorage} from now on. */
  synchronized void attachStorage(RaftStorage ratisStorage) {
    storage = ratisStorage;
  }

  /** Writes the file if the term or the vote has changed. */
  synchronized void saveState() throws IOException {
    // Ratis returns what it has written from memory.
    RaftStorageMetadata metadata = Objects.requireNonNull(storage).getMetadataFile().getMetadata();
    MemberState state =
        new MemberState(memberIds, metadata.getTerm(), metadata.getVotedFor().toString());
    if (!state.equals(stored)) {
      RecordFiles.writeRecord(disk, FILE_NAME, state);
      stored = state;
    }
  }

  private void writeTermFile(long term, String votedFor) {
    String contents = "term=" + term + "\nvotedFor=" + votedFor + "\n";
    disk.replaceFile(RATIS_TERM_FILE_NAME, contents.getBytes(UTF_8), new IoAccount());
  }

  private boolean hasTermFile(long minimumTerm) throws IOException {
    if (!disk.exists(RATIS_TERM_FILE_NAME)) {
      return false;
    }
    Properties values = new Properties();
    try {
      values.load(new ByteArrayInputStream(disk.readFile(RATIS_TERM_FILE_NAME, new IoAccount())));
      return Long.parseLong(values.getProperty("term", "")) >= minimumTerm
          && values.containsKey("votedFor");
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
