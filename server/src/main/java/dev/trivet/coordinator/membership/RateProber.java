package dev.trivet.coordinator.membership;

import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeMessages.ProbeRate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has workers measure a resource with synthetic work. */
final class RateProber {
  /** Two, so that each has a healthy peer for the probe of its link. */
  static final int CONTROL_COUNT = 2;

  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_GRACE_NANOS = 500_000_000;

  /** The unit rates of workers that were probed at the same time. */
  record Round(Map<WorkerStatus, Double> subjectRates, List<Double> controlRates) {
    String formatRates() {
      return Stream.concat(
              subjectRates.entrySet().stream()
                  .map(rate -> "%s %.3g".formatted(rate.getKey().getNodeId(), rate.getValue())),
              controlRates.stream().map("control %.3g"::formatted))
          .collect(Collectors.joining(", "));
    }
  }

  private record Probe(long incarnation, NodeResource resource) {}

  private final BiFunction<String, ProbeRate, CompletableFuture<Double>> callWorker;
  private final Map<Probe, CompletableFuture<Double>> runningProbes = new HashMap<>();

  RateProber(BiFunction<String, ProbeRate, CompletableFuture<Double>> callWorker) {
    this.callWorker = callWorker;
  }

  /** Returns the rate of one disk, of the link or of one lane, which is comparable across sizes. */
  static double getReportedUnitRate(WorkerStatus worker, NodeResource resource) {
    return worker.rates().getRate(resource) / countUnits(worker, resource);
  }

  /** Starts a probe that may raise the worker's rate. {@code peer} receives a link's probe. */
  void refreshRate(WorkerStatus worker, NodeResource resource, WorkerStatus peer) {
    var _ = startProbe(worker, resource, peer, /* mayRaiseRate= */ true);
  }

  /**
   * Probes {@code subjects} and the first two of {@code healthy} at the same time, so that a load
   * on a shared host, disk or switch affects them alike. Returns nothing if a control fails. A
   * subject that is too slow to finish keeps its reported rate.
   *
   * @param roundIndex varies the subjects' peers, so that one busy peer does not decide a verdict
   */
  Optional<Round> runRound(
      List<WorkerStatus> subjects,
      List<WorkerStatus> healthy,
      NodeResource resource,
      int roundIndex) {
    long startNanos = System.nanoTime();
    List<WorkerStatus> controls = healthy.subList(0, CONTROL_COUNT);
    Map<WorkerStatus, CompletableFuture<Double>> probes = new HashMap<>();
    for (int i = 0; i < CONTROL_COUNT; i++) {
      WorkerStatus peer = controls.get((i + 1) % CONTROL_COUNT);
      probes.put(
          controls.get(i), startProbe(controls.get(i), resource, peer, /* mayRaiseRate= */ false));
    }
    List<CompletableFuture<Double>> controlProbes = List.copyOf(probes.values());
    for (int i = 0; i < subjects.size(); i++) {
      WorkerStatus peer = healthy.get((CONTROL_COUNT + roundIndex + i) % healthy.size());
      probes.put(
          subjects.get(i), startProbe(subjects.get(i), resource, peer, /* mayRaiseRate= */ true));
    }
    Futures.awaitQuietly(controlProbes, CONTROL_TIMEOUT);
    Futures.awaitQuietly(
        probes.values(),
        Duration.ofNanos(Math.max(MIN_GRACE_NANOS, System.nanoTime() - startNanos)));
    Map<WorkerStatus, Double> rates = new HashMap<>();
    Futures.getResults(probes)
        .forEach((worker, rate) -> rates.put(worker, rate / countUnits(worker, resource)));
    if (!rates.keySet().containsAll(controls)) {
      return Optional.empty();
    }
    List<Double> controlRates = controls.stream().map(rates::remove).toList();
    subjects.forEach(worker -> rates.putIfAbsent(worker, getReportedUnitRate(worker, resource)));
    return Optional.of(new Round(rates, controlRates));
  }

  /** Starts a probe, or returns the one that still runs. */
  private CompletableFuture<Double> startProbe(
      WorkerStatus worker, NodeResource resource, WorkerStatus peer, boolean mayRaiseRate) {
    runningProbes.values().removeIf(CompletableFuture::isDone);
    ProbeRate request =
        new ProbeRate(
            resource, resource == NodeResource.LINK ? peer.getNodeId() : null, mayRaiseRate);
    return runningProbes.computeIfAbsent(
        new Probe(worker.incarnation(), resource),
        _ -> callWorker.apply(worker.getNodeId(), request));
  }

  private static int countUnits(WorkerStatus worker, NodeResource resource) {
    return resource == NodeResource.CPU ? worker.laneCount() : 1;
  }
}
