package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import dev.trivet.execution.pipeline.ProgressCounters;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.WorkerProgress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator can reach of an attempt, also after the worker's own part has ended.
 *
 * @param diskLag completes when the attempt's scans are to read from the other replicas
 */
record AttemptMeters(
    ProgressCounters counters,
    @Nullable TopThreshold threshold,
    IoAccount account,
    CompletableFuture<Void> diskLag) {
  WorkerProgress getProgress(int scoreCount) {
    return new WorkerProgress(
        counters.getProgress(),
        account.getDiskBytes(),
        account.getDiskBusySeconds(),
        threshold == null ? new long[0] : threshold.getBestScores(scoreCount));
  }

  void raiseThreshold(long score) {
    requireNonNull(threshold, "the fragment has no limited sort").raiseThreshold(score);
  }
}
