package dev.trivet.coordinator.membership;

import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeMessages.ProbeRates;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Has workers measure a resource with synthetic work. */
final class RateProber {
  /** Two, so that each has a healthy peer for the probe of its link. */
  static final int CONTROL_COUNT = 2;

  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_GRACE_NANOS = 500_000_000;

  private record Probe(long incarnation, NodeResource resource) {}

  private final BiFunction<String, ProbeRates, CompletableFuture<NodeRates>> callWorker;
  private final Map<Probe, CompletableFuture<NodeRates>> runningProbes = new HashMap<>();

  RateProber(BiFunction<String, ProbeRates, CompletableFuture<NodeRates>> callWorker) {
    this.callWorker = callWorker;
  }

  /** Returns the rate of one disk, of the link or of one lane, which is comparable across sizes. */
  static double getUnitRate(WorkerStatus worker, NodeRates rates, NodeResource resource) {
    return rates.getRate(resource) / (resource == NodeResource.CPU ? worker.laneCount() : 1);
  }

  /** Starts a probe, or returns the one that still runs. {@code peer} receives a link's probe. */
  CompletableFuture<NodeRates> startProbe(
      WorkerStatus worker, NodeResource resource, WorkerStatus peer) {
    runningProbes.values().removeIf(CompletableFuture::isDone);
    ProbeRates request =
        new ProbeRates(
            resource == NodeResource.CPU,
            resource == NodeResource.DISK,
            resource == NodeResource.LINK ? peer.getNodeId() : null);
    return runningProbes.computeIfAbsent(
        new Probe(worker.incarnation(), resource),
        _ -> callWorker.apply(worker.getNodeId(), request));
  }

  /**
   * Probes {@code subjects} and {@code controls} at the same time, so that a load on a shared host,
   * disk or switch affects them alike. Returns each subject's rate over that of the slower control,
   * or nothing if a control fails. A subject that is too slow to finish keeps its last rate.
   */
  Map<WorkerStatus, Double> compareRates(
      List<WorkerStatus> subjects, List<WorkerStatus> controls, NodeResource resource) {
    long startNanos = System.nanoTime();
    Map<WorkerStatus, CompletableFuture<NodeRates>> probes = new HashMap<>();
    for (int i = 0; i < CONTROL_COUNT; i++) {
      probes.put(
          controls.get(i),
          startProbe(controls.get(i), resource, controls.get((i + 1) % CONTROL_COUNT)));
    }
    List<CompletableFuture<NodeRates>> controlProbes = List.copyOf(probes.values());
    for (int i = 0; i < subjects.size(); i++) {
      probes.put(
          subjects.get(i), startProbe(subjects.get(i), resource, controls.get(i % CONTROL_COUNT)));
    }
    Futures.awaitQuietly(controlProbes, CONTROL_TIMEOUT);
    Futures.awaitQuietly(
        probes.values(),
        Duration.ofNanos(Math.max(MIN_GRACE_NANOS, System.nanoTime() - startNanos)));
    Map<WorkerStatus, Double> rates = new HashMap<>();
    probes.forEach(
        (worker, probe) -> {
          if (probe.state() == Future.State.SUCCESS) {
            rates.put(worker, getUnitRate(worker, probe.resultNow(), resource));
          }
        });
    if (!rates.keySet().containsAll(controls)) {
      return Map.of();
    }
    double controlRate = controls.stream().mapToDouble(rates::get).min().orElseThrow();
    return subjects.stream()
        .collect(
            Collectors.toMap(
                worker -> worker,
                worker ->
                    rates.getOrDefault(worker, getUnitRate(worker, worker.rates(), resource))
                        / controlRate));
  }
}
