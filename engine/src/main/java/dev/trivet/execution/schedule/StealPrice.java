package dev.trivet.execution.schedule;

/**
 * What a steal costs before its first split is processed.
 *
 * @param latencyNanos the calls that get the splits and their first pages
 * @param rebuildFraction the part of a run's time that builds its co-located hash tables, which a
 *     thief repeats
 */
public record StealPrice(long latencyNanos, double rebuildFraction) {
  /** Speeds change, so a thief that still has splits steals only for a clear difference. */
  private static final double OWN_BACKLOG_WEIGHT = 1.25;

  /**
   * Returns how many of the victim's splits the thief finishes before the victim would. Each of
   * them is halfway through its current split, on average.
   */
  int countProfitableSplits(Backlog victim, Backlog thief) {
    double victimNanos =
        victim.nanosPerSplit() > 0 ? victim.nanosPerSplit() : thief.nanosPerSplit();
    double thiefNanos = thief.nanosPerSplit() > 0 ? thief.nanosPerSplit() : victimNanos;
    if (victim.splitCount() <= 0 || victimNanos == 0) {
      return 0;
    }
    double thiefStartNanos =
        Math.max(latencyNanos, (OWN_BACKLOG_WEIGHT * thief.splitCount() + 0.5) * thiefNanos)
            + rebuildFraction * victim.runSplitCount() * thiefNanos;
    double victimEndNanos = (victim.splitCount() + 0.5) * victimNanos;
    double count =
        (victimEndNanos - thiefStartNanos + victimNanos / 2) / (victimNanos + thiefNanos);
    return Math.clamp((long) count, 0, victim.splitCount());
  }
}
