package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import java.util.List;

/**
 * Removes measurement noise from the workers' rates. Shares and prices follow the slowest worker,
 * so among hundreds the unluckiest measurement would otherwise decide them.
 */
public final class RateNoise {
  private static final double TRANSFER_NOISE_FACTOR = 1.3;

  /** A worker's CPU rate on a shared host varies much more than its disk and link rates. */
  private static final double CPU_NOISE_FACTOR = 2;

  private RateNoise() {}

  /**
   * Replaces each rate near the median with the median. So is a lane's CPU rate above it, because a
   * worker that is measured alone borrows the cores of its idle neighbors.
   */
  public static ClusterResources removeNoise(ClusterResources resources) {
    List<Worker> workers = resources.workers();
    double disk = NodeWeights.findMedianRate(workers, Worker::diskBytesPerSecond);
    double link = NodeWeights.findMedianRate(workers, Worker::linkBytesPerSecond);
    double laneCores = NodeWeights.findMedianRate(workers, Worker::getLaneCores);
    return resources.withWorkers(
        workers.stream()
            .map(
                worker ->
                    new Worker(
                        worker.nodeId(),
                        worker.laneCount(),
                        snapRate(worker.diskBytesPerSecond(), disk),
                        snapRate(worker.linkBytesPerSecond(), link),
                        worker.getLaneCores() > laneCores / CPU_NOISE_FACTOR
                            ? laneCores * worker.laneCount()
                            : worker.cpuCores(),
                        worker.memoryBytes()))
            .toList());
  }

  private static double snapRate(double rate, double median) {
    return Math.max(rate / median, median / rate) < TRANSFER_NOISE_FACTOR ? median : rate;
  }
}
