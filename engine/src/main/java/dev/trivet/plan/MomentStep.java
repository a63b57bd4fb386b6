package dev.trivet.plan;

import dev.trivet.columnar.DataType;

/**
 * A partial, merging or final step of a variance or a regression. Steps pass moments as text.
 *
 * @param isExact whether the moments are decimals, and not floating-point numbers
 */
public record MomentStep(
    AggregateKind statistic, boolean isExact, boolean readsMoments, boolean writesMoments)
    implements SetFunction {
  /** Returns {@code function} if it is a step, or else the one step that computes all of it. */
  public static MomentStep of(SetFunction function, DataType argumentType) {
    return function instanceof MomentStep step
        ? step
        : new MomentStep((AggregateKind) function, !argumentType.isFloatingPoint(), false, false);
  }

  /** Returns the part of this step that precedes an exchange. */
  public MomentStep getFirstPart() {
    return new MomentStep(statistic, isExact, readsMoments, true);
  }

  public MomentStep getSecondPart() {
    return new MomentStep(statistic, isExact, true, writesMoments);
  }

  @Override
  public String toString() {
    return statistic
        + (isExact ? ":exact:" : ":float:")
        + (!writesMoments ? "final" : readsMoments ? "merge" : "partial");
  }
}
