package dev.trivet.optimizer;

import dev.trivet.io.control.CacheRatios;
import java.util.List;

/**
 * The workers that may run a query, with what each can give it.
 *
 * @param cpuTimeFactor the CPU time of their cores for work whose nominal time is one second
 * @param seekBytes the bytes that a disk could read in the time of a seek, as a mean
 * @param bufferCache the caches of all workers together, with ratios below 1
 * @param spareMemoryBytes the memory of a worker that its buffer cache has no use for
 */
public record ClusterResources(
    List<Worker> workers,
    double cpuTimeFactor,
    double seekBytes,
    CacheRatios bufferCache,
    double spareMemoryBytes) {
  /**
   * One usable worker. Every rate is measured and positive.
   *
   * @param diskBytesPerSecond the sum over the worker's disks
   * @param linkBytesPerSecond the rate of each direction
   * @param cpuCores the CPU seconds per second that the worker gets while all workers are busy
   * @param memoryBytes the memory that one query may use
   */
  public record Worker(
      String nodeId,
      int laneCount,
      double diskBytesPerSecond,
      double linkBytesPerSecond,
      double cpuCores,
      long memoryBytes) {
    public double getLaneCores() {
      return cpuCores / laneCount;
    }
  }

  public ClusterResources {
    if (workers.isEmpty()) {
      throw new IllegalArgumentException("workers is empty");
    }
    workers = List.copyOf(workers);
  }

  /** Describes workers whose memory has no other use. */
  public ClusterResources(
      List<Worker> workers, double cpuTimeFactor, double seekBytes, CacheRatios bufferCache) {
    this(workers, cpuTimeFactor, seekBytes, bufferCache, Double.POSITIVE_INFINITY);
  }

  /** Describes workers whose disks have no seek time, without a buffer cache. */
  public ClusterResources(List<Worker> workers, double cpuTimeFactor) {
    this(workers, cpuTimeFactor, 0, CacheRatios.NONE);
  }

  public ClusterResources withWorkers(List<Worker> newWorkers) {
    return new ClusterResources(
        newWorkers, cpuTimeFactor, seekBytes, bufferCache, spareMemoryBytes);
  }

  /** Returns these workers with every disk rate and every link rate multiplied by a factor. */
  ClusterResources scaleRates(double diskFactor, double linkFactor) {
    return withWorkers(
        workers.stream()
            .map(
                worker ->
                    new Worker(
                        worker.nodeId,
                        worker.laneCount,
                        worker.diskBytesPerSecond * diskFactor,
                        worker.linkBytesPerSecond * linkFactor,
                        worker.cpuCores,
                        worker.memoryBytes))
            .toList());
  }

  /** Returns one lane on {@code nodeId}, for plans that scan no table. */
  public static ClusterResources ofSingleLane(String nodeId, long memoryBytes) {
    return new ClusterResources(List.of(new Worker(nodeId, 1, 1e9, 1e9, 1, memoryBytes)), 1);
  }
}
