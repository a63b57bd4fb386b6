package dev.trivet.benchmark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Schedules of {@code trivet benchmark faults}. Isolated, as it counts the JVM's sockets. */
@Isolated
class SeededFaultTest {
  private static final long SEED = 1;

  @Test
  @Timeout(600)
  void historyKeepsEveryPromise(@TempDir Path directory) throws IOException {
    checkSchedule(
        directory,
        List.of(
            FaultKind.PARTITION_WORKER,
            FaultKind.KILL_COORDINATOR,
            FaultKind.POWER_LOSS_AND_EMPTY_DISK));
  }

  @Test
  @Tag("external")
  @Timeout(600)
  void corruptAndForeignFilesBreakNoPromise(@TempDir Path directory) throws IOException {
    checkSchedule(
        directory,
        List.of(
            FaultKind.CORRUPT_TEMPORARY_FILES,
            FaultKind.WORKER_DISK_OF_OTHER_CLUSTER,
            FaultKind.WORKER_DISK_OF_OTHER_HISTORY));
  }

  @Test
  @Tag("external")
  @Timeout(600)
  void overlappingFaultsLoseNoLoadUpdateOrDelete(@TempDir Path directory) throws IOException {
    FaultRun run = new FaultRun(SEED, directory.resolve("history.jsonl"));
    try (FaultTarget target = new InProcessTarget(directory, SEED)) {
      run.runOverlapping(
          target, List.of(FaultKind.EMPTY_WORKER_DISK, FaultKind.KILL_COORDINATOR), 2);
    }
    HistoryChecker.Report report = HistoryChecker.checkFile(run.historyFile());
    assertThat(report.violations()).isEmpty();
    assertThat(report.faultCount()).isEqualTo(4);
    assertThat(History.selectEvents(History.readEvents(run.historyFile()), Event.LedgerWrite.class))
        .filteredOn(Event.Write::isAcknowledged)
        .extracting(Event.LedgerWrite::version)
        .contains(2, LedgerClient.ABSENT);
  }

  @Test
  @Tag("external")
  @Timeout(600)
  void cachedAndRetainedRowsMatchTheModel(@TempDir Path directory) throws IOException {
    List<FaultKind> kinds =
        List.of(FaultKind.EMPTY_WORKER_DISK, FaultKind.KILL_COORDINATOR, FaultKind.POWER_LOSS);
    FaultOptions options = new FaultOptions(true, Duration.ofSeconds(3));
    FaultRun run = new FaultRun(SEED, directory.resolve("history.jsonl"), options);
    try (FaultTarget target = new InProcessTarget(directory, SEED)) {
      run.runSchedule(target, kinds, kinds.size());
    }

    HistoryChecker.Report report = HistoryChecker.checkFile(run.historyFile());
    assertThat(report.violations()).isEmpty();
    assertThat(report.faultCount()).isEqualTo(kinds.size());
    // The final cycle, which has no fault and a long retention, suffices for these counts.
    ModelCoverage coverage = report.modelCoverage();
    assertThat(coverage.hitCount()).isPositive();
    assertThat(coverage.incrementalCount()).isPositive();
    assertThat(coverage.pastAnswerCount()).isPositive();
    assertThat(coverage.undropCount()).isPositive();
    assertThat(coverage.restoreCount()).isPositive();
  }

  private static void checkSchedule(Path directory, List<FaultKind> kinds) throws IOException {
    FaultRun run = new FaultRun(SEED, directory.resolve("history.jsonl"));
    try (FaultTarget target = new InProcessTarget(directory, SEED)) {
      run.runSchedule(target, kinds, kinds.size());
    }
    HistoryChecker.Report report = HistoryChecker.checkFile(run.historyFile());
    assertThat(report.violations()).isEmpty();
    assertThat(report.faultCount()).isEqualTo(kinds.size());
    assertThat(report.acknowledgedLoadCount()).isGreaterThan(1);
    assertThat(report.answerCount()).isGreaterThan(3);
  }
}
