package dev.trivet.coordinator.membership;

import dev.trivet.coordinator.membership.DegradationDetector.VerdictListener;
import dev.trivet.io.control.NodeResource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of {@link DegradationDetector} for one resource of all workers. */
final class ResourceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceMonitor.class);
  private static final Duration MAX_COMPARISON_BACKOFF = Duration.ofSeconds(40);
  private static final Duration MAX_REFRESH_BACKOFF = Duration.ofSeconds(320);
  private static final int ROUND_COUNT = 3;

  /** Probes of many workers at once would slow each other on a shared host, disk or switch. */
  private static final int WORKERS_PER_PROBE = 30;

  /** After a change by this factor, earlier comparisons say nothing about a rate. */
  private static final double RATE_CHANGE_FACTOR = 2;

  /**
   * Hardware that is slower than this part of the median is not taken for a healthy replacement.
   */
  private static final double MIN_REPLACEMENT_RATIO = 0.1;

  /**
   * The last process of a degraded worker.
   *
   * @param highestRate the highest that the worker has reported while it was degraded
   * @param isCalibrationValid false if the process was calibrated on the degraded hardware, so that
   *     it reports no slowdown
   */
  private record DegradedProcess(
      long incarnation, double highestRate, boolean isCalibrationValid) {}

  private final NodeResource resource;
  private final RateProber prober;
  private final VerdictListener listener;
  private final LongSupplier getNanoTime;
  private final Map<String, ProbeBackoff> subjectBackoffs = new HashMap<>();
  private final Map<String, ProbeBackoff> refreshBackoffs = new HashMap<>();
  private final Map<String, DegradedProcess> degradedProcesses = new HashMap<>();

  /** Follows an unconfirmed suspicion, and covers all suspects near {@link #unconfirmedRate}. */
  private final ProbeBackoff noiseBackoff;

  private double unconfirmedRate;
  private double medianAtBackoff;

  ResourceMonitor(
      NodeResource resource,
      RateProber prober,
      VerdictListener listener,
      LongSupplier getNanoTime) {
    this.resource = resource;
    this.prober = prober;
    this.listener = listener;
    this.getNanoTime = getNanoTime;
    noiseBackoff = new ProbeBackoff(MAX_COMPARISON_BACKOFF, getNanoTime);
  }

  /** Classifies the rates of {@code workers}, and waits for the comparison that they require. */
  void updateVerdicts(List<WorkerStatus> workers) {
    double median = findMedianRate(workers);
    if (Math.max(median / medianAtBackoff, medianAtBackoff / median) > RATE_CHANGE_FACTOR) {
      medianAtBackoff = median;
      noiseBackoff.resetPause();
    }
    List<WorkerStatus> suspects = new ArrayList<>();
    List<WorkerStatus> recovering = new ArrayList<>();
    for (WorkerStatus worker : workers) {
      degradedProcesses.computeIfPresent(
          worker.getNodeId(), (_, last) -> updateProcess(last, worker, median));
      switch (classifyRate(worker, median)) {
        case NORMAL -> subjectBackoffs.remove(worker.getNodeId());
        case SLOW_BY_PROFILE -> setVerdict(worker, false);
        case SUSPECTED -> suspects.add(worker);
        case RECOVERING -> recovering.add(worker);
        case DEGRADED -> {}
      }
    }
    List<WorkerStatus> healthy = listHealthyWorkers(workers, median);
    if (healthy.size() < RateProber.CONTROL_COUNT) {
      recovering.forEach(worker -> setVerdict(worker, false));
      return;
    }
    if (noiseBackoff.isPausing()) {
      suspects.removeIf(worker -> RATE_CHANGE_FACTOR * getRate(worker) > unconfirmedRate);
    }
    compareSubjects(selectSubjects(suspects, workers.size()), healthy);
    compareSubjects(selectSubjects(recovering, workers.size()), healthy);
  }

  /**
   * Probes degraded workers, and also other slow ones if {@code includesUndegraded}. They get
   * little work or none, so real work cannot show that they have recovered.
   */
  void refreshLowRates(List<WorkerStatus> workers, boolean includesUndegraded) {
    double median = findMedianRate(workers);
    List<WorkerStatus> probed = new ArrayList<>();
    for (WorkerStatus worker : workers) {
      if (getRate(worker) >= RateCase.MIN_RECOVERED_RATIO * median) {
        refreshBackoffs.remove(worker.getNodeId());
      } else if (isDegraded(worker)) {
        probed.add(worker);
      } else if (includesUndegraded
          && probed.size() < getMaxProbeCount(workers.size())
          && lowersShare(worker, workers, median)) {
        ProbeBackoff backoff = getBackoff(refreshBackoffs, worker, MAX_REFRESH_BACKOFF);
        if (!backoff.isPausing()) {
          backoff.startPause();
          probed.add(worker);
        }
      }
    }
    List<WorkerStatus> peers =
        workers.stream().filter(worker -> getRate(worker) >= median).toList();
    for (int index = 0; index < probed.size(); index++) {
      prober.refreshRate(probed.get(index), resource, peers.get(index % peers.size()));
    }
  }

  /** Plans give all workers of a host its median CPU rate. */
  private boolean lowersShare(WorkerStatus worker, List<WorkerStatus> workers, double median) {
    String host = worker.address().host();
    return resource != NodeResource.CPU
        || findMedianRate(
                workers.stream().filter(other -> other.address().host().equals(host)).toList())
            < RateCase.MIN_RECOVERED_RATIO * median;
  }

  /**
   * A restart alone does not speed up failing hardware. Only the first rate of a process decides,
   * because a later one may come from a noisy probe, and is not its calibration.
   */
  private DegradedProcess updateProcess(DegradedProcess last, WorkerStatus worker, double median) {
    double rate = getRate(worker);
    boolean isCalibrationValid =
        worker.incarnation() == last.incarnation
            ? last.isCalibrationValid
            : rate
                > Math.max(RATE_CHANGE_FACTOR * last.highestRate, MIN_REPLACEMENT_RATIO * median);
    return new DegradedProcess(
        worker.incarnation(), Math.max(last.highestRate, rate), isCalibrationValid);
  }

  private RateCase classifyRate(WorkerStatus worker, double median) {
    DegradedProcess process = degradedProcesses.get(worker.getNodeId());
    boolean hidesSlowdown = isDegraded(worker) && (process == null || !process.isCalibrationValid);
    return RateCase.classifyRate(
        median > 0 ? getRate(worker) / median : 1,
        hidesSlowdown || worker.rates().slowedResources().contains(resource),
        isDegraded(worker));
  }

  private List<WorkerStatus> listHealthyWorkers(List<WorkerStatus> workers, double median) {
    return workers.stream()
        .filter(worker -> !worker.isDegraded())
        .filter(worker -> getRate(worker) >= RateCase.MIN_RECOVERED_RATIO * median)
        .toList();
  }

  private List<WorkerStatus> selectSubjects(List<WorkerStatus> candidates, int workerCount) {
    return candidates.stream()
        .filter(worker -> !getSubjectBackoff(worker).isPausing())
        .sorted(Comparator.comparingDouble(this::getRate))
        .limit(getMaxProbeCount(workerCount))
        .toList();
  }

  private void compareSubjects(List<WorkerStatus> subjects, List<WorkerStatus> healthy) {
    RateComparison comparison =
        new RateComparison(
            healthy.stream().limit(RateProber.CONTROL_COUNT).map(this::getRate).toList());
    List<WorkerStatus> undecided = new ArrayList<>(subjects);
    for (int index = 0; !undecided.isEmpty(); index++) {
      Optional<RateProber.Round> round = prober.runRound(undecided, healthy, resource, index);
      if (round.isEmpty()) {
        undecided.forEach(this::keepVerdict);
        return;
      }
      LOG.info("probes of the {} rate: {}", resource, round.get().formatRates());
      comparison.addRound(round.get());
      boolean isLastRound = index == ROUND_COUNT - 1;
      undecided.removeIf(worker -> tryDecide(worker, comparison, isLastRound));
    }
  }

  /** Returns false if {@code worker} needs another round. */
  private boolean tryDecide(WorkerStatus worker, RateComparison comparison, boolean isLastRound) {
    if (!(isDegraded(worker) ? comparison.hasRecovered(worker) : comparison.isSlow(worker))) {
      keepVerdict(worker);
      return true;
    }
    boolean isCertain =
        isDegraded(worker)
            || isLastRound
            || (!noiseBackoff.isRecent() && comparison.isConclusivelySlow(worker));
    if (isCertain) {
      setVerdict(worker, !isDegraded(worker));
    }
    return isCertain;
  }

  private void keepVerdict(WorkerStatus worker) {
    getSubjectBackoff(worker).startPause();
    if (isDegraded(worker)) {
      return;
    }
    if (noiseBackoff.isPausing()) {
      unconfirmedRate = Math.min(unconfirmedRate, getRate(worker));
    } else {
      unconfirmedRate = getRate(worker);
      noiseBackoff.startPause();
    }
  }

  private void setVerdict(WorkerStatus worker, boolean isDegraded) {
    if (isDegraded != isDegraded(worker)) {
      degradedProcesses.compute(
          worker.getNodeId(),
          (_, _) ->
              isDegraded ? new DegradedProcess(worker.incarnation(), getRate(worker), true) : null);
      subjectBackoffs.remove(worker.getNodeId());
      listener.setDegraded(worker, resource, isDegraded);
    }
  }

  private ProbeBackoff getSubjectBackoff(WorkerStatus worker) {
    return getBackoff(subjectBackoffs, worker, MAX_COMPARISON_BACKOFF);
  }

  private ProbeBackoff getBackoff(
      Map<String, ProbeBackoff> backoffs, WorkerStatus worker, Duration maxDuration) {
    return backoffs.computeIfAbsent(
        worker.getNodeId(), _ -> new ProbeBackoff(maxDuration, getNanoTime));
  }

  private static int getMaxProbeCount(int workerCount) {
    return Math.max(RateProber.CONTROL_COUNT, workerCount / WORKERS_PER_PROBE);
  }

  private double findMedianRate(List<WorkerStatus> workers) {
    return workers.stream().mapToDouble(this::getRate).sorted().toArray()[workers.size() / 2];
  }

  private double getRate(WorkerStatus worker) {
    return RateProber.getReportedUnitRate(worker, resource);
  }

  private boolean isDegraded(WorkerStatus worker) {
    return worker.degradedResources().contains(resource);
  }
}
