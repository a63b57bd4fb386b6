package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import dev.trivet.execution.pipeline.ProgressCounters;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Usage;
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
  private final Usage[] previousUsages;
  private double diskBytesPerSecond;

  AttemptMonitoring(
      ProgressCounters counters,
      @Nullable TopThreshold threshold,
      IoAccount account,
      List<Disk> disks) {
    this.threshold = threshold;
    this.counters = counters;
    this.account = account;
    this.disks = disks;
    previousUsages =
        disks.stream().map(disk -> disk.getBucket().getBulkUsage()).toArray(Usage[]::new);
  }

  synchronized WorkerProgress pollProgress(int scoreCount) {
    double slowestRate = Double.POSITIVE_INFINITY;
    for (int index = 0; index < previousUsages.length; index++) {
      Usage total = disks.get(index).getBucket().getBulkUsage();
      Usage recent = total.subtract(previousUsages[index]);
      previousUsages[index] = total;
      if (recent.bytes() > 0 && recent.busySeconds() > 0) {
        slowestRate = Math.min(slowestRate, recent.bytes() / recent.busySeconds());
      }
    }
    if (Double.isFinite(slowestRate)) {
      diskBytesPerSecond = slowestRate * disks.size();
    }
    return new WorkerProgress(
        counters.getProgress(),
        account.getDiskBusySeconds(),
        diskBytesPerSecond,
        threshold == null ? new long[0] : threshold.getBestScores(scoreCount));
  }

  void raiseThreshold(long score) {
    requireNonNull(threshold, "the fragment has no limited sort").raiseThreshold(score);
  }
}
