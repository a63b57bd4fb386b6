package dev.trivet.io.disk;

import static dev.trivet.io.network.TransportTest.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  private final IoAccount account = new IoAccount();
  @TempDir private Path directory;

  @Test
  void aPlatformThreadDeletesALargeFileAlsoForAnInterruptedCaller(@TempDir Path diskRoot)
      throws IOException {
    Disk largeDisk = new Disk(diskRoot);
    try (var sparseFile = new RandomAccessFile(diskRoot.resolve("large").toFile(), "rw")) {
      sparseFile.setLength(64 << 20);
    }
    Thread.currentThread().interrupt();
    largeDisk.delete("large");
    assertThat(Thread.interrupted()).isTrue();
    assertThat(largeDisk.exists("large")).isFalse();
    assertThat(Thread.getAllStackTraces().keySet())
        .extracting(Thread::getName)
        .contains("disk-delete");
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
  void interruptsFailNoOpen() throws InterruptedException {
    Disk disk = new Disk(directory);
    disk.replaceFile("data", new byte[3], account);
    FutureTask<Boolean> opens =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 2000; index++) {
                try (DiskFile file = disk.open("data")) {
                  assertThat(file.getSize()).isEqualTo(3);
                }
              }
              return Thread.interrupted();
            });
    Thread thread = Thread.ofPlatform().start(opens);
    do {
      thread.interrupt();
    } while (!thread.join(Duration.ofNanos(20_000)));
    assertThat(opens).succeedsWithin(Duration.ZERO);

    Thread.currentThread().interrupt();
    disk.open("data").close();
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void closeWaitsForARunningOperation() {
    Disk disk = new Disk(directory);
    CompletableFuture<Void> start = new CompletableFuture<>();
    Path file = directory.resolve("late");
    Thread.startVirtualThread(
        () ->
            disk.runOperation(
                "create",
                "late",
                () -> {
                  start.complete(null);
                  Clock.getSystemClock().sleep(Duration.ofMillis(50));
                  return Files.createFile(file);
                }));
    start.join();
    disk.close();
    assertThat(file).exists();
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
