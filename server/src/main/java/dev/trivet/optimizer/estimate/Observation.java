package dev.trivet.optimizer.estimate;

/**
 * A final row count, as far as a running or committed fragment shows it.
 *
 * @param joinId the join that has the rows; 0 for {@link Part#FRAGMENT_OUTPUT}
 */
public record Observation(int joinId, Part part, double rowCount, boolean isLowerBound) {
  /** Which rows were counted. */
  public enum Part {
    PROBE,
    BUILD,
    JOIN_OUTPUT,
    FRAGMENT_OUTPUT
  }

  public static Observation ofCommittedOutput(long rowCount) {
    return new Observation(0, Part.FRAGMENT_OUTPUT, (double) rowCount, false);
  }
}
