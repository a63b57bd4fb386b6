package dev.trivet.coordinator.membership;

import dev.trivet.io.Clock;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeMessages.ProbeRates;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Has slow workers measure their slow resources again. Plans give such a worker little work or
 * none, so real work cannot show that it has recovered.
 */
public final class SlowWorkerProber {
  /** A probe occupies the slow resource for up to half a second. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(5);

  private static final double MAX_SLOW_RATE_FRACTION = 0.6;

  private final Transport transport;
  private final Clock clock;
  private long nextProbeNanos;

  public SlowWorkerProber(Transport transport, Clock clock) {
    this.transport = transport;
    this.clock = clock;
    nextProbeNanos = clock.getNanoTime();
  }

  /** Starts the probes if they are due. Their results arrive with the workers' heartbeats. */
  public synchronized void probeSlowWorkers(List<WorkerStatus> workers) {
    if (workers.isEmpty() || clock.getNanoTime() - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = clock.getNanoTime() + MIN_INTERVAL.toNanos();
    ToDoubleFunction<WorkerStatus> linkRate = worker -> worker.rates().linkBytesPerSecond();
    String peerId = Collections.max(workers, Comparator.comparingDouble(linkRate)).getNodeId();
    Predicate<WorkerStatus> hasSlowLink = createSlownessTest(workers, linkRate);
    Predicate<WorkerStatus> hasSlowDisk =
        createSlownessTest(workers, worker -> Collections.min(worker.rates().diskBytesPerSecond()));
    Predicate<WorkerStatus> hasSlowCpu =
        createSlownessTest(workers, worker -> worker.rates().coreCount() / worker.laneCount());
    for (WorkerStatus worker :
        workers.stream().filter(hasSlowLink.or(hasSlowDisk).or(hasSlowCpu)).toList()) {
      ProbeRates request =
          new ProbeRates(
              hasSlowCpu.test(worker),
              hasSlowDisk.test(worker),
              hasSlowLink.test(worker) ? peerId : null);
      var _ = transport.call(worker.getNodeId(), request);
    }
  }

  private static Predicate<WorkerStatus> createSlownessTest(
      List<WorkerStatus> workers, ToDoubleFunction<WorkerStatus> rate) {
    double median = workers.stream().mapToDouble(rate).sorted().toArray()[workers.size() / 2];
    return worker -> rate.applyAsDouble(worker) < MAX_SLOW_RATE_FRACTION * median;
  }
}
