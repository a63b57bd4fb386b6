package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bug 3401. The member runs alone, so it has no catalog to copy. Each start closes a segment. */
class LogGapTest extends RaftGroupFixture {
  private Path firstSegment;
  private Path secondSegment;

  @BeforeEach
  void writeThreeSegments() throws IOException {
    memberIds = List.of(FIRST);
    startGroup("");
    createView(FIRST, "kept", "SELECT 'first text'");
    restartMember();
    createView(FIRST, "kept", "SELECT 'second text'");
    restartMember();
    stopAllMembers();
    firstSegment = findSegment(FIRST, "first text");
    secondSegment = findSegment(FIRST, "second text");
  }

  @Test
  void segmentWithItsNameFromBeforeATruncationIsPurged() throws IOException {
    Files.move(firstSegment, firstSegment.resolveSibling("log_0-9"));
    startGroup("kept");

    assertThat(firstSegment).exists();
    purgeSecondSegment();
    assertThat(listFiles(FIRST, LOG_DIRECTORY, "log_0-.*")).isEmpty();
    restartMember();
  }

  @Test
  void segmentsBeforeAGapThatTheSnapshotCoversAreDeleted() throws IOException {
    byte[] bytes = Files.readAllBytes(firstSegment);
    startGroup("kept");
    purgeSecondSegment();
    createView(FIRST, "later");
    stopAllMembers();
    Path staleSegment = Files.write(firstSegment.resolveSibling("log_0-9"), bytes);

    startGroup("kept,later");

    assertThat(staleSegment).doesNotExist();
  }

  @Test
  void gapThatNoSnapshotCoversIsCorruption() throws IOException {
    Files.delete(secondSegment);

    assertThatThrownBy(() -> startMember(FIRST)).hasMessageContaining("the log continues at index");
    assertThat(firstSegment).exists();
  }

  /** The second snapshot purges the log up to the first. */
  private void purgeSecondSegment() {
    for (int index = 0; index < 3 * RaftSettings.SNAPSHOT_INTERVAL_ENTRIES; index++) {
      if (Files.exists(secondSegment)) {
        createView(FIRST, "kept");
      }
    }
    waitUntil(() -> !Files.exists(secondSegment));
  }

  private void restartMember() throws IOException {
    stopAllMembers();
    startGroup("kept");
  }
}
