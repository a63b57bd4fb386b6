package dev.trivet.worker;

import dev.trivet.execution.pipeline.ProgressCounters;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.WorkerProgress;
import java.util.concurrent.CompletableFuture;

/**
 * What a coordinator can reach of an attempt, also after the worker's own part has ended.
 *
 * @param diskLag completes when the attempt's scans are to read from the other replicas
 */
record AttemptMeters(
    ProgressCounters counters, IoAccount account, CompletableFuture<Void> diskLag) {
  WorkerProgress getProgress() {
    return new WorkerProgress(
        counters.getProgress(), account.getDiskBytes(), account.getDiskBusySeconds());
  }
}
