package dev.trivet.io;

import static dev.trivet.io.TransportTest.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.columnar.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  private static final long RATE = 1_600_000;
  private static final int SEEK_BYTES = 1600;

  private final ManualClock clock = new ManualClock();
  private final IoAccount account = new IoAccount();
  @TempDir private Path directory;

  @Test
  void readsAndWritesShareTheConfiguredRate() {
    byte[] block = new byte[80_000];
    List<CompletableFuture<?>> requests = new ArrayList<>();
    try (DiskFile file = new Disk(directory, clock, RATE, 0).create("data")) {
      for (int i = 0; i < 60; i++) {
        requests.add(file.appendAsync(block, 0, block.length, account));
        requests.add(file.readAsync(0, block.length, account));
      }
    }
    clock.advance(Duration.ofSeconds(4));
    long servedBytes = requests.stream().filter(CompletableFuture::isDone).count() * block.length;
    assertThat(servedBytes).isCloseTo(4 * RATE, withinPercentage(5));
  }

  @Test
  void onlyARequestThatDoesNotContinueThePreviousOneIsChargedASeek() {
    Disk disk = new Disk(directory, clock, RATE, SEEK_BYTES);
    try (DiskFile file = disk.create("data")) {
      file.append(new byte[400], new IoAccount());
      for (int position : new int[] {0, 100, 300, 200}) {
        file.read(position, 100, account);
      }
    }
    assertThat(account.getDiskBytes()).isEqualTo(400);
    assertThat(account.getDiskBusySeconds())
        .isCloseTo((400.0 + 3 * SEEK_BYTES) / RATE, withinPercentage(0.01));
  }

  @Test
  void anInterruptedReadLeavesTheFileOpen() {
    try (DiskFile file = new Disk(directory).create("a/b/data")) {
      file.append(new byte[] {1, 2, 3}, account);
      Thread.currentThread().interrupt();
      assertFailsWith(SqlState.QUERY_CANCELED, () -> file.read(0, 3, account));
      assertThat(Thread.interrupted()).isTrue();
      assertThat(file.read(1, 2, account)).containsExactly(2, 3);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> file.read(2, 2, account));
    }
  }

  @Test
  void identityLastsUntilTheDirectoryIsEmptied() {
    Disk disk = new Disk(directory.resolve("disk"));
    assertThat(new Disk(disk.getRoot()).getIdentity()).isEqualTo(disk.getIdentity());
    disk.deleteDirectory("");
    assertThat(new Disk(disk.getRoot()).getIdentity()).isNotEqualTo(disk.getIdentity());
  }

  @Test
  void refusesMissingFilesAndNamesOutsideTheRoot() {
    Disk disk = new Disk(directory);
    assertFailsWith(SqlState.UNDEFINED_FILE, () -> disk.open("absent"));
    assertThatIllegalArgumentException().isThrownBy(() -> disk.open("../outside"));
  }

  @Test
  void powerLossKeepsExactlyWhatWasSynced() {
    Disk disk = new Disk(directory);
    disk.replaceFile("loads/renamed", new byte[] {7}, account);
    try (DiskFile partial = disk.create("loads/partial")) {
      partial.append(new byte[] {1}, account);
      partial.sync();
      partial.append(new byte[] {2}, account);
    }
    disk.syncDirectory("loads");
    disk.rename("loads/renamed", "loads/unsynced-name");
    try (DiskFile unlisted = disk.create("loads/unlisted")) {
      unlisted.sync();
    }

    disk.cutPower();

    assertFailsWith(SqlState.IO_ERROR, () -> disk.open("loads/partial"));
    Disk restarted = new Disk(directory);
    assertThat(restarted.list("loads")).containsExactly("partial", "renamed");
    assertThat(restarted.readFile("loads/partial", account)).containsExactly(1);
    assertThat(restarted.readFile("loads/renamed", account)).containsExactly(7);
  }

  @Test
  void aFullDiskRefusesWritesAndStillReadsAndDeletes() {
    Disk disk = new Disk(directory);
    try (DiskFile file = disk.create("data")) {
      file.append(new byte[] {1}, account);
      disk.setFault(DiskFault.FULL);
      assertFailsWith(SqlState.DISK_FULL, () -> file.append(new byte[1], account));
      assertThat(file.read(0, 1, account)).containsExactly(1);
    }
    disk.delete("data");
    assertThat(disk.exists("data")).isFalse();
  }
}
