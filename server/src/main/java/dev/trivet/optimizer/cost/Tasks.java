package dev.trivet.optimizer.cost;

import dev.trivet.plan.Routing.Owners;

/**
 * The tasks that hold a relation's rows, and what work on those rows costs the busiest worker. Each
 * factor is the maximum over workers of the worker's share of the rows divided by its rate, so
 * pricing a plan takes constant time at any cluster size.
 *
 * @param cpuFactor busy seconds per CPU second
 * @param memoryFactor the largest share of one worker
 */
public record Tasks(
    Owners owners,
    int taskCount,
    double diskSecondsPerByte,
    double linkSecondsPerByte,
    double cpuFactor,
    double memoryFactor) {
  public boolean isSingle() {
    return taskCount == 1;
  }

  /** Returns whether equal keys go to the same task under both. */
  public boolean hasSameOwners(Tasks other) {
    return taskCount == other.taskCount && (owners == other.owners || isSingle());
  }

  public Work getCpuWork(double nanos) {
    return Work.ofCpu(nanos * 1e-9 * cpuFactor);
  }

  public Work getDiskWork(double bytes) {
    return new Work(bytes * diskSecondsPerByte, 0, 0, 0);
  }
}
