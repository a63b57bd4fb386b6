package dev.trivet.io.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.control.DiskCalibrator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class ImpairedDiskTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILED"})
  void calibrationKeepsTheRatesOfADiskThatRefusesWrites(DiskFault fault) {
    Disk disk = new Disk(directory);
    disk.setFault(fault);
    assertThat(new DiskCalibrator(disk).calibrateDisk()).isEqualTo(DiskRates.UNMEASURED);
  }

  @ParameterizedTest
  @CsvSource({"0, 30", "1000000000, 130"})
  void aSyncHasStalledAfterATimeThatGrowsWithItsBytes(long syncBytes, int toleratedTickCount) {
    Disk disk = new Disk(directory);
    DiskWatchdog watchdog = new DiskWatchdog(disk, Duration.ofSeconds(1), Duration.ofSeconds(30));
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    Future<?> sync =
        CompletableFuture.runAsync(
            () ->
                disk.runSync(
                    "file",
                    syncBytes,
                    () -> {
                      start.complete(null);
                      return end.join();
                    }),
            Thread::startVirtualThread);
    start.join();

    for (int tick = 0; tick < toleratedTickCount; tick++) {
      assertThat(watchdog.advanceTick()).isFalse();
    }
    assertThat(watchdog.advanceTick()).isTrue();
    end.complete(true);
    Futures.await(sync);
    assertThat(watchdog.advanceTick()).isFalse();
  }

  @Test
  void anErrorInADirectoryStreamIsAnIoError() {
    assertThatThrownBy(
            () ->
                new Disk(directory)
                    .runOperation(
                        "list",
                        "",
                        () -> {
                          throw new UncheckedIOException(new IOException("Input/output error"));
                        }))
        .isInstanceOfSatisfying(
            TrivetException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.IO_ERROR));
  }

  @Test
  void callsThatReportNoErrorsAreTrackedToo() {
    Disk disk = new Disk(directory);
    LongSupplier drawOperationId =
        () -> disk.trackOperation(0, () -> disk.listRunningOperations().getFirst().id());
    for (Runnable call :
        List.<Runnable>of(
            () -> disk.exists("file"),
            disk::getFreeBytes,
            disk::listFileSizes,
            disk.create("file")::close)) {
      long previousId = drawOperationId.getAsLong();
      call.run();
      assertThat(drawOperationId.getAsLong()).isGreaterThan(previousId + 1);
    }
  }
}
