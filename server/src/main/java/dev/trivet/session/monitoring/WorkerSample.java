package dev.trivet.session.monitoring;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.control.IoControl;
import dev.trivet.session.Services;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One worker's totals at one time. The difference of two samples gives its utilization.
 *
 * @param coreCount the CPU seconds that the worker can obtain per second
 * @param counters null if the worker did not answer in time
 */
public record WorkerSample(
    String nodeId,
    @Nullable String rack,
    boolean up,
    boolean degraded,
    double coreCount,
    long timeMillis,
    IoControl.@Nullable Counters counters) {
  private static final long REPLY_TIMEOUT_MILLIS = 1000;

  /** Asks all workers at once. The order puts worker-2 before worker-10. */
  public static List<WorkerSample> sampleAll(Services services) {
    return Futures.awaitAll(
        KnownWorkers.listWorkers(services).stream()
            .sorted(Comparator.comparingInt(worker -> worker.getNodeId().length()))
            .map(worker -> sampleWorker(services, worker))
            .toList());
  }

  private static CompletableFuture<WorkerSample> sampleWorker(
      Services services, WorkerStatus worker) {
    return services
        .transport()
        .call(worker.getNodeId(), new IoControl.GetCounters())
        .orTimeout(REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .handle(
            (counters, _) ->
                new WorkerSample(
                    worker.getNodeId(),
                    worker.address().rack(),
                    worker.isUp(),
                    worker.isDegraded(),
                    worker.rates().coreCount(),
                    System.currentTimeMillis(),
                    counters));
  }
}
