package dev.trivet.coordinator.admission;

import dev.trivet.optimizer.cost.Work;
import java.util.List;

/**
 * What a query's plan needs from the cluster.
 *
 * @param memoryFraction the reserved part of each worker's memory; at most 1
 * @param sharesFairly whether the query is admitted in arrival order and then gets an equal share
 * @param planFraction the part of the heap for plans that its plan takes, which no preemption frees
 */
public record Demand(
    double memoryFraction,
    double predictedSeconds,
    Work work,
    boolean sharesFairly,
    double planFraction,
    UserShare user) {
  /** The small queries that may run at once fit in the headroom of the workers' pools. */
  static final double MAX_SMALL_MEMORY_FRACTION = 1.0 / 32;

  private static final double MAX_SMALL_SECONDS = 1;

  public Demand {
    memoryFraction = Math.min(1, memoryFraction);
  }

  /** Creates the demand of a user without limits. */
  public Demand(
      double memoryFraction,
      double predictedSeconds,
      Work work,
      boolean sharesFairly,
      double planFraction) {
    this(memoryFraction, predictedSeconds, work, sharesFairly, planFraction, UserShare.UNLIMITED);
  }

  /** Creates the demand of a plan whose own size is negligible. */
  public Demand(double memoryFraction, double predictedSeconds, Work work, boolean sharesFairly) {
    this(memoryFraction, predictedSeconds, work, sharesFairly, 0);
  }

  /** Returns whether the query may start before {@code others} without taking their memory. */
  boolean mayPass(List<Demand> others) {
    return others.isEmpty()
        || (!sharesFairly
            && !fitsInHeadroom()
            && memoryFraction + others.stream().mapToDouble(Demand::memoryFraction).sum() <= 1);
  }

  /** Returns whether the query is admitted apart from the others, and reserves no memory. */
  boolean fitsInHeadroom() {
    return memoryFraction <= MAX_SMALL_MEMORY_FRACTION && predictedSeconds <= MAX_SMALL_SECONDS;
  }
}
