package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;

/** What a member has synced when it acknowledges an entry. */
class LogSyncTest extends FollowerFixture {
  private static final String MARKER_NAME = LOG_DIRECTORY + "/marker";

  /** A simulated power loss reverts no file of Ratis, so a marker shows the directory's sync. */
  @Test
  void recreatedSegmentGetsADirectorySync() throws IOException {
    disk.create(MARKER_NAME).close();
    assertThat(isAcknowledged(sendEntry(2, 1))).isTrue();
    var names = disk.list(LOG_DIRECTORY);
    disk.create(MARKER_NAME).close();

    assertThat(isAcknowledged(sendEntry(3, 1))).isTrue();

    assertThat(disk.list(LOG_DIRECTORY)).isEqualTo(names).contains("log_inprogress_1");
    disk.cutPower();
    assertThat(disk.getRoot().resolve(MARKER_NAME)).exists();
  }

  /** An fsync of /dev/null fails. A repeated entry needs no write, so Ratis sees no failure. */
  @Test
  void failedSyncIsNotRetried() throws IOException {
    Path link = Files.createSymbolicLink(disk.getRoot().resolve(MARKER_NAME), Path.of("/dev/null"));
    assertThat(isAcknowledged(sendEntry(1, 0))).isFalse();
    Files.delete(link);

    assertThat(isAcknowledged(sendEntry(1, 0))).isFalse();
    assertThat(follower.hasFailed()).isTrue();
  }

  /** After a failed sync, the pages of that inode revert to the device's bytes when evicted. */
  @Test
  void restartedMemberDoesNotRelyOnPagesThatItsPredecessorWrote() throws IOException {
    Path segment = disk.getRoot().resolve(LOG_DIRECTORY, "log_inprogress_0");
    Path oldInode = Files.createLink(directory.resolve("old-inode"), segment);
    byte[] deviceBytes = Files.readAllBytes(oldInode);
    assertThat(isAcknowledged(sendEntry(1, 1))).isTrue();
    stopFollower();

    startFollower();
    assertThat(isAcknowledged(sendEntry(1, 1))).isTrue();
    Files.write(oldInode, deviceBytes);

    assertThat(new LogDirectory(disk).listEntries(RaftLog.INVALID_LOG_INDEX))
        .map(EntryChecksum::index)
        .containsExactly(0L, 1L);
  }
}
