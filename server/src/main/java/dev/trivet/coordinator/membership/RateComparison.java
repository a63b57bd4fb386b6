package dev.trivet.coordinator.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The rates from consecutive rounds of probes of some subjects and their controls. The controls are
 * healthy, so their spread is the noise, which a subject's slowdown must exceed.
 */
final class RateComparison {
  /** The spread of a quiet device. The limits of {@link RateCase} allow for it. */
  private static final double TOLERATED_SPREAD = 1.3;

  /** One round suffices for a ratio below this. */
  private static final double MAX_CONCLUSIVE_RATIO = 0.1;

  private final List<Double> reportedControlRates;
  private final List<Double> controlRates = new ArrayList<>();
  private final Map<WorkerStatus, Double> highestSubjectRates = new HashMap<>();

  /** {@code reportedControlRates} are those that the controls had before the first round. */
  RateComparison(List<Double> reportedControlRates) {
    this.reportedControlRates = reportedControlRates;
  }

  void addRound(RateProber.Round round) {
    controlRates.addAll(round.controlRates());
    round.subjectRates().forEach((id, rate) -> highestSubjectRates.merge(id, rate, Math::max));
  }

  boolean hasRecovered(WorkerStatus subject) {
    return getRatio(subject) >= RateCase.MIN_RECOVERED_RATIO;
  }

  /** Returns whether {@code subject} was slower in every round than noise explains. */
  boolean isSlow(WorkerStatus subject) {
    List<Double> sorted = controlRates.stream().sorted().toList();
    // Rates above the median do not show how slow noise can make a worker look.
    List<Double> lowerHalf = sorted.subList(0, sorted.size() / 2 + 1);
    return getRatio(subject) * computeNoiseFactor(lowerHalf) < RateCase.MAX_DEGRADED_RATIO;
  }

  /** Two probes can agree by chance, so this also requires that they match the reported rates. */
  boolean isConclusivelySlow(WorkerStatus subject) {
    List<Double> rates =
        Stream.concat(controlRates.stream(), reportedControlRates.stream()).toList();
    return getRatio(subject) * computeNoiseFactor(rates) < MAX_CONCLUSIVE_RATIO;
  }

  private double getRatio(WorkerStatus subject) {
    return highestSubjectRates.getOrDefault(subject, 0.0) / Collections.min(controlRates);
  }

  /** Squared, because a subject is the slowest of many workers, and the controls are only two. */
  private static double computeNoiseFactor(List<Double> rates) {
    double spread = Collections.max(rates) / Collections.min(rates);
    return Math.pow(Math.max(1, spread / TOLERATED_SPREAD), 2);
  }
}
