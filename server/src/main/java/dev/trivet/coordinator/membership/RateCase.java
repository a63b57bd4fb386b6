package dev.trivet.coordinator.membership;

/**
 * The cases in which a resource of a worker can be, from which {@link DegradationDetector} acts.
 * Rates are measured over busy time, so saturation and hot keys lower none. The table in
 * docs/adaptation.md has the same rows.
 */
enum RateCase {
  /** Near the median of the workers, also if all have slowed together. */
  NORMAL,
  /** Far below the median, as it was at calibration. Plans give the worker a smaller share. */
  SLOW_BY_PROFILE,
  /** Far below the median and its calibration. Degraded if a comparison confirms it. */
  SUSPECTED,
  /** Degraded, and still far below the median. */
  DEGRADED,
  /** Degraded, but near the median again. Recovered if a comparison confirms it. */
  RECOVERING;

  static final double MAX_DEGRADED_RATIO = 0.4;

  /** The gap to {@link #MAX_DEGRADED_RATIO} keeps a rate near either limit from flapping. */
  static final double MIN_RECOVERED_RATIO = 0.6;

  /**
   * Classifies one resource.
   *
   * @param ratio its rate over the median of all workers
   * @param hasSlowed whether it is far below the rate that the worker had while it was healthy
   */
  static RateCase classifyRate(double ratio, boolean hasSlowed, boolean isDegraded) {
    if (ratio >= (isDegraded ? MIN_RECOVERED_RATIO : MAX_DEGRADED_RATIO)) {
      return isDegraded ? RECOVERING : NORMAL;
    }
    if (!hasSlowed) {
      return SLOW_BY_PROFILE;
    }
    return isDegraded ? DEGRADED : SUSPECTED;
  }
}
