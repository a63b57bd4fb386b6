package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
  private static final String SNAPSHOT_DIRECTORY = RaftMember.GROUP_DIRECTORY_NAME + "/sm";

  @Test
  void failedWritePurgesNothingAndIsRepeated(@TempDir Path directory) throws IOException {
    Disk disk = new Disk(directory);
    try (CatalogStateMachine machine =
        new CatalogStateMachine(
            disk, new LogDirectory(disk), new MemberStateFile(disk, List.of()), () -> {})) {
      assertThat(takeSnapshot(machine, 600)).isNegative();

      Files.writeString(directory.resolve(SNAPSHOT_DIRECTORY, "snapshot.1_1200.tmp"), "partial");
      disk.setFault(DiskFault.FULL);
      assertThatThrownBy(() -> takeSnapshot(machine, 1200)).isInstanceOf(IOException.class);
      assertThat(disk.list(SNAPSHOT_DIRECTORY)).containsExactly("snapshot.1_600");

      disk.setFault(DiskFault.NONE);
      assertThat(takeSnapshot(machine, 1300)).isEqualTo(600);
      assertThat(takeSnapshot(machine, 1400)).isNegative();
      assertThat(takeSnapshot(machine, 1900)).isEqualTo(1300);
      assertThat(disk.list(SNAPSHOT_DIRECTORY))
          .containsExactly("snapshot.1_1300", "snapshot.1_1900");
    }
  }

  /** Returns the index up to which the log may be purged. */
  private static long takeSnapshot(CatalogStateMachine machine, long appliedIndex)
      throws IOException {
    machine.notifyTermIndexUpdated(1, appliedIndex);
    return machine.takeSnapshot();
  }
}
