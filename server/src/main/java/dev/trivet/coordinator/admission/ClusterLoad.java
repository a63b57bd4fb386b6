package dev.trivet.coordinator.admission;

import dev.trivet.optimizer.cost.Work;

/**
 * The queries of all coordinators.
 *
 * @param freeMemoryFraction the part of each worker's memory that no running query has reserved
 * @param admittedWork the predicted work of the running and the queued queries
 */
public record ClusterLoad(
    int runningCount, int queuedCount, double freeMemoryFraction, Work admittedWork) {}
