package dev.trivet.coordinator.admission;

import dev.trivet.optimizer.cost.Work;

/**
 * What a query's plan needs from the cluster.
 *
 * @param memoryFraction the reserved part of each worker's memory; above 1, the query runs alone
 * @param sharesFairly whether the query is admitted in arrival order and then gets an equal share
 */
public record Demand(
    double memoryFraction, double predictedSeconds, Work work, boolean sharesFairly) {
  public Demand {
    memoryFraction = Math.min(1, memoryFraction);
  }
}
