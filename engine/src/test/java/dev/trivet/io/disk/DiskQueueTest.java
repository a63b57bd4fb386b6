package dev.trivet.io.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;
import dev.trivet.io.control.DiskCalibrator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskQueueTest {
  private static final int RATE = 10_000_000;
  private static final int SEEK_BYTES = 80_000;
  private static final int FILE_BYTES = 12 << 20;
  private static final int HALF_BYTES = FILE_BYTES / 2;

  private final SkippingClock clock = new SkippingClock();
  private final IoAccount account = new IoAccount();
  private final Random random = new Random(1);
  private final byte[] contents = new byte[FILE_BYTES];
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private Disk disk;
  private DiskFile file;

  @BeforeEach
  void writeFile(@TempDir Path directory) {
    disk = new Disk(directory, clock, RATE, SEEK_BYTES);
    disk.setRates(new DiskRates(RATE, (double) SEEK_BYTES / RATE));
    random.nextBytes(contents);
    file = disk.create("data");
    file.append(contents, new IoAccount());
  }

  @AfterEach
  void closeFile() {
    file.close();
  }

  @Test
  void readsAndWritesShareTheConfiguredRate() {
    double seconds =
        serveRequests(
            () -> {
              for (int i = 0; i < 60; i++) {
                requests.add(file.appendAsync(contents, 0, 20_000, account));
                try (DiskFile reader = disk.open("data")) {
                  requests.add(reader.readAsync(0, 20_000, account));
                }
              }
            });
    assertThat(seconds).isCloseTo(120.0 * (20_000 + SEEK_BYTES) / RATE, withinPercentage(2));
  }

  @Test
  void readsThroughAGapOnlyIfThatIsCheaperThanASeek() {
    for (int position : new int[] {0, 100, 300, 200, 301 + SEEK_BYTES}) {
      file.read(position, 100, account);
    }
    assertThat(account.getDiskBytes()).isEqualTo(600);
    assertThat(account.getDiskBusySeconds())
        .isCloseTo((600.0 + 3 * SEEK_BYTES) / RATE, withinPercentage(0.01));
  }

  @Test
  void scattersSpansOfAnyLengthAndOrder() {
    List<FileSpan> spans = new ArrayList<>();
    byte[] expected = new byte[FILE_BYTES];
    for (int i = 0, offset = 0, position = 0; i < 100; i++) {
      int length = random.nextInt(1 << random.nextInt(21));
      int gap = random.nextInt(1 << random.nextInt(19));
      position = Math.floorMod(position + (i % 7 == 0 ? -gap : gap), HALF_BYTES);
      spans.add(new FileSpan(position, offset, length));
      System.arraycopy(contents, position, expected, offset, length);
      position += length;
      offset += length;
    }
    byte[] destination = new byte[FILE_BYTES];
    Futures.await(file.readAsync(spans, destination, account));
    assertThat(Arrays.mismatch(destination, expected)).isEqualTo(-1);
  }

  @Test
  void interleavedAccountsKeepMostOfTheSequentialRate() {
    IoAccount other = new IoAccount();
    int length = 64 << 10;
    double seconds =
        serveRequests(
            () -> {
              for (int position = 0; position < HALF_BYTES; position += length) {
                requests.add(file.readAsync(position, length, account));
                requests.add(file.readAsync(HALF_BYTES + position, length, other));
              }
            });
    assertThat(FILE_BYTES / seconds).isBetween(0.92 * RATE, 0.97 * RATE);
  }

  @Test
  void adjacentRequestsOfOnePriorityFormARunInAnyOrder() {
    int length = 2 * SEEK_BYTES;
    double startSeconds = disk.getUsage().busySeconds();
    serveRequests(
        () -> {
          for (int index : new int[] {0, 3, 2, 5, 1, 4}) {
            requests.add(file.readAsync((long) index * length, length, new IoAccount()));
          }
        });
    assertThat(disk.getUsage().busySeconds() - startSeconds)
        .isCloseTo((6.0 * length + SEEK_BYTES) / RATE, withinPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUrgentReadPassesALongOne(boolean isThrottled) {
    disk.getThrottle().setEnabled(isThrottled);
    disk.setRates(new DiskRates(RATE, isThrottled ? (double) SEEK_BYTES / RATE : 0));
    account.setPriority(new Priority(Priority.ServiceClass.RANKED, 100));
    AtomicLong precedingBytes = new AtomicLong();
    serveRequests(
        () -> {
          requests.add(file.readAsync(0, FILE_BYTES, account));
          requests.add(
              file.readAsync(0, 1, new IoAccount())
                  .thenRun(() -> precedingBytes.set(account.getDiskBytes())));
        });
    assertThat(precedingBytes).hasValueLessThan(20L * SEEK_BYTES);
  }

  @Test
  void aReadOfALowerOrderPassesALongOneOfItsAccountAfterOneTurn() {
    AtomicLong precedingBytes = new AtomicLong();
    List<FileSpan> wholeFile = List.of(new FileSpan(0, 0, FILE_BYTES));
    serveRequests(
        () -> {
          requests.add(file.readAsync(wholeFile, new byte[FILE_BYTES], account, /* order= */ 1));
          requests.add(
              file.readAsync(0, 1, account)
                  .thenRun(() -> precedingBytes.set(account.getDiskBytes())));
        });
    assertThat(precedingBytes).hasValueLessThan(20L * SEEK_BYTES);
  }

  @Test
  void aCanceledReadIsNotServed() {
    serveRequests(
        () -> {
          file.readAsync(0, FILE_BYTES, account).cancel(false);
          requests.add(file.readAsync(0, 1, account));
        });
    assertThat(account.getDiskBytes()).isLessThan(FILE_BYTES / 10);
  }

  @Test
  void aReadFollowsTheQueuedAppendsAndOutlastsClose() {
    account.setPriority(Priority.LOAD);
    byte[] destination = new byte[4];
    serveRequests(
        () -> {
          requests.add(file.appendAsync(contents, 0, HALF_BYTES, account));
          requests.add(file.readAsync(file.getSize() - 4, destination, 4, new IoAccount()));
          file.close();
        });
    assertThat(destination).isEqualTo(Arrays.copyOfRange(contents, HALF_BYTES - 4, HALF_BYTES));
  }

  @Test
  void aFailedAppendFailsLaterSyncsAndReads() {
    clock.resumption = new CompletableFuture<>();
    CompletableFuture<Void> append = file.appendAsync(contents, 0, 10, account);
    disk.setFault(DiskFault.FAILED);
    clock.resumption.complete(null);
    assertThat(append).failsWithin(Duration.ofMinutes(1));
    disk.setFault(DiskFault.NONE);
    assertThatThrownBy(file::sync).hasMessageContaining("could not write");
    assertThatThrownBy(() -> file.read(0, 1, account)).hasMessageContaining("could not write");
  }

  @Test
  void aFailedSynchronousAppendLeavesEarlierBytesReadable() {
    clock.resumption = new CompletableFuture<>();
    long initialSize = file.getSize();
    CompletableFuture<Void> append =
        CompletableFuture.runAsync(
            () -> file.append(contents, 0, 10, account), Thread::startVirtualThread);
    while (file.getSize() == initialSize) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    disk.setFault(DiskFault.FAILED);
    clock.resumption.complete(null);
    assertThat(append).failsWithin(Duration.ofMinutes(1));
    disk.setFault(DiskFault.NONE);
    assertThatThrownBy(file::sync).hasMessageContaining("could not write");
    assertThat(file.read(0, 4, account)).isEqualTo(Arrays.copyOf(contents, 4));
  }

  @Test
  void calibrationFindsTheRateAndTheSeekTime() {
    disk.setRates(DiskRates.UNMEASURED);
    DiskRates rates = new DiskCalibrator(disk).calibrateDisk();
    assertThat(rates.bytesPerSecond()).isCloseTo(RATE, withinPercentage(2));
    assertThat(rates.getSeekBytes()).isCloseTo(SEEK_BYTES, withinPercentage(5));
  }

  @Test
  void calibrationIgnoresABurstAndLateCompletions() {
    long[] timesNanos = {30, 30, 30, 30, 75, 75, 75, 75, 80, 99, 100, 150};
    assertThat(DiskCalibrator.findSecondsPerRequest(timesNanos)).isEqualTo(10e-9);
  }

  /** Serves the requests of {@code submitter} once all are queued, and returns their duration. */
  private double serveRequests(Runnable submitter) {
    clock.resumption = new CompletableFuture<>();
    submitter.run();
    long startNanos = clock.getNanoTime();
    clock.resumption.complete(null);
    requests.forEach(Futures::await);
    return clock.getSecondsSince(startNanos);
  }
}
