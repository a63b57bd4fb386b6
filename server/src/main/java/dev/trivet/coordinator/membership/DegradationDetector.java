package dev.trivet.coordinator.membership;

import dev.trivet.io.control.NodeResource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Decides which resources of which workers are degraded, by the cases of {@link RateCase}. Queries,
 * loads and repair read its verdicts from {@link WorkerStatus#degradedResources}.
 *
 * <p>The rates in heartbeats only select the subjects, because the median may come from workers
 * that were measured at a quieter time. A verdict changes after {@link RateProber#compareRates}.
 * While all rates are normal, no message is sent.
 */
final class DegradationDetector {
  /** A probe occupies its resource for up to a second. */
  private static final long PROBE_INTERVAL_NANOS = 5_000_000_000L;

  private static final long MAX_BACKOFF_NANOS = 8 * PROBE_INTERVAL_NANOS;

  /** Noise does not reach this ratio. Any higher one must repeat in consecutive comparisons. */
  private static final double MAX_CONCLUSIVE_RATIO = 0.1;

  private static final int CONFIRMATION_COUNT = 3;

  /** Receives each change of a verdict. */
  interface VerdictListener {
    void setDegraded(WorkerStatus worker, NodeResource resource, boolean isDegraded);
  }

  private record Subject(String nodeId, NodeResource resource) {}

  private record Backoff(long durationNanos, long endNanos) {}

  private final Supplier<List<WorkerStatus>> listUpWorkers;
  private final RateProber prober;
  private final VerdictListener listener;
  private final LongSupplier getNanoTime;
  private final Map<Subject, Backoff> backoffs = new HashMap<>();

  /** A later incarnation was calibrated while it was degraded, so it reports no slowdown. */
  private final Map<Subject, Long> degradedIncarnations = new HashMap<>();

  private final AtomicBoolean isRefreshRequested = new AtomicBoolean();
  private long nextRefreshNanos;

  /** {@code listUpWorkers} returns each worker's own rates, not those of its host. */
  DegradationDetector(
      Supplier<List<WorkerStatus>> listUpWorkers,
      RateProber prober,
      VerdictListener listener,
      LongSupplier getNanoTime) {
    this.listUpWorkers = listUpWorkers;
    this.prober = prober;
    this.listener = listener;
    this.getNanoTime = getNanoTime;
    nextRefreshNanos = getNanoTime.getAsLong();
  }

  /** See {@link Membership#refreshLowRates}. Any thread may call it. */
  void requestRefresh() {
    isRefreshRequested.set(true);
  }

  /** Classifies all rates, and waits for the comparisons that they require. */
  void updateVerdicts() {
    long nowNanos = getNanoTime.getAsLong();
    backoffs.values().removeIf(backoff -> nowNanos - backoff.endNanos > MAX_BACKOFF_NANOS);
    boolean isRefreshDue = nowNanos - nextRefreshNanos >= 0;
    boolean refreshesAll = isRefreshDue && isRefreshRequested.getAndSet(false);
    List<WorkerStatus> workers = listUpWorkers.get();
    if (workers.isEmpty()) {
      return;
    }
    for (NodeResource resource : NodeResource.values()) {
      Predicate<WorkerStatus> isRefreshed =
          worker -> refreshesAll || (isRefreshDue && isDegraded(worker, resource));
      updateResource(workers, resource, isRefreshed);
    }
  }

  private void updateResource(
      List<WorkerStatus> workers, NodeResource resource, Predicate<WorkerStatus> isRefreshed) {
    ToDoubleFunction<WorkerStatus> getRate =
        worker -> RateProber.getUnitRate(worker, worker.rates(), resource);
    double median = workers.stream().mapToDouble(getRate).sorted().toArray()[workers.size() / 2];
    List<WorkerStatus> subjects = new ArrayList<>();
    List<WorkerStatus> controls = new ArrayList<>();
    for (WorkerStatus worker : workers) {
      double ratio = median > 0 ? getRate.applyAsDouble(worker) / median : 1;
      switch (classifyRate(worker, resource, ratio)) {
        case NORMAL -> {
          if (!worker.isDegraded() && ratio >= RateCase.MIN_RECOVERED_RATIO) {
            controls.add(worker);
          }
        }
        case SLOW_BY_PROFILE -> setVerdict(worker, resource, false);
        case SUSPECTED, RECOVERING -> subjects.add(worker);
        case DEGRADED -> {}
      }
      // Such a worker gets little work or none, so real work cannot show that it has recovered.
      if (ratio < RateCase.MIN_RECOVERED_RATIO && isRefreshed.test(worker)) {
        nextRefreshNanos = getNanoTime.getAsLong() + PROBE_INTERVAL_NANOS;
        var _ =
            prober.startProbe(
                worker, resource, Collections.max(workers, Comparator.comparingDouble(getRate)));
      }
    }
    if (controls.size() < RateProber.CONTROL_COUNT) {
      subjects.forEach(worker -> setVerdict(worker, resource, false));
    } else {
      subjects.removeIf(worker -> isBackingOff(new Subject(worker.getNodeId(), resource)));
      compareSubjects(subjects, controls.subList(0, RateProber.CONTROL_COUNT), resource);
    }
  }

  private RateCase classifyRate(WorkerStatus worker, NodeResource resource, double ratio) {
    Long incarnation = degradedIncarnations.get(new Subject(worker.getNodeId(), resource));
    boolean isDegraded = isDegraded(worker, resource);
    boolean hasRestarted = isDegraded && !Objects.equals(incarnation, worker.incarnation());
    return RateCase.classifyRate(
        ratio, hasRestarted || worker.rates().slowedResources().contains(resource), isDegraded);
  }

  private void compareSubjects(
      List<WorkerStatus> subjects, List<WorkerStatus> controls, NodeResource resource) {
    List<WorkerStatus> undecided = subjects;
    for (int count = 1; !undecided.isEmpty(); count++) {
      Map<WorkerStatus, Double> ratios = prober.compareRates(undecided, controls, resource);
      List<WorkerStatus> remaining = new ArrayList<>();
      for (WorkerStatus worker : undecided) {
        Double ratio = ratios.get(worker);
        boolean isDegraded = isDegraded(worker, resource);
        if (ratio == null
            || (isDegraded
                ? ratio < RateCase.MIN_RECOVERED_RATIO
                : ratio >= RateCase.MAX_DEGRADED_RATIO)) {
          startBackoff(new Subject(worker.getNodeId(), resource));
        } else if (isDegraded || ratio < MAX_CONCLUSIVE_RATIO || count == CONFIRMATION_COUNT) {
          setVerdict(worker, resource, !isDegraded);
        } else {
          remaining.add(worker);
        }
      }
      undecided = remaining;
    }
  }

  private void setVerdict(WorkerStatus worker, NodeResource resource, boolean isDegraded) {
    if (isDegraded != isDegraded(worker, resource)) {
      degradedIncarnations.compute(
          new Subject(worker.getNodeId(), resource),
          (_, _) -> isDegraded ? worker.incarnation() : null);
      listener.setDegraded(worker, resource, isDegraded);
    }
  }

  private boolean isBackingOff(Subject subject) {
    Backoff backoff = backoffs.get(subject);
    return backoff != null && getNanoTime.getAsLong() - backoff.endNanos < 0;
  }

  private void startBackoff(Subject subject) {
    Backoff previous = backoffs.get(subject);
    long nanos =
        previous == null
            ? PROBE_INTERVAL_NANOS
            : Math.min(2 * previous.durationNanos, MAX_BACKOFF_NANOS);
    backoffs.put(subject, new Backoff(nanos, getNanoTime.getAsLong() + nanos));
  }

  private static boolean isDegraded(WorkerStatus worker, NodeResource resource) {
    return worker.degradedResources().contains(resource);
  }
}
