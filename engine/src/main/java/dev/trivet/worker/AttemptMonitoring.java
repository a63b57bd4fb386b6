package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import dev.trivet.execution.pipeline.ProgressCounters;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.WorkerProgress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a coordinator can reach of an attempt, also after the worker's own part has ended. */
final class AttemptMonitoring {
  /** Completes when the attempt's scans are to read from the other replicas. */
  final CompletableFuture<Void> diskLag = new CompletableFuture<>();

  private final ProgressCounters counters;
  private final @Nullable TopThreshold threshold;
  private final IoAccount account;
  private final List<Disk> disks;

  AttemptMonitoring(
      ProgressCounters counters,
      @Nullable TopThreshold threshold,
      IoAccount account,
      List<Disk> disks) {
    this.threshold = threshold;
    this.counters = counters;
    this.account = account;
    this.disks = disks;
  }

  synchronized WorkerProgress pollProgress(int scoreCount) {
    // Files are striped, so every scan waits for the slowest disk.
    double slowestRate =
        disks.stream().mapToDouble(disk -> disk.getRates().bytesPerSecond()).min().orElse(0);
    return new WorkerProgress(
        counters.getProgress(),
        account.getDiskBusySeconds(),
        slowestRate * disks.size(),
        threshold == null ? new long[0] : threshold.getBestScores(scoreCount));
  }

  void raiseThreshold(long score) {
    requireNonNull(threshold, "the fragment has no limited sort").raiseThreshold(score);
  }
}
