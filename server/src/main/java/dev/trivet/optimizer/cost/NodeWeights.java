package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How much work each worker should get, relative to the typical worker.
 *
 * @param scanWeights for scans and what follows them on the same task
 * @param hashWeights for repartitioned rows, which need no disk
 * @param diskWeights for disk reads. Other replicas serve those of a higher scan weight.
 */
public record NodeWeights(
    List<Double> scanWeights, List<Double> hashWeights, List<Double> diskWeights) {

  static final double MAX_SLOW_RATE_FRACTION = 0.5;

  /** Filters and thresholds can halve the predicted CPU and network time, but not the disk time. */
  private static final double MAX_HIDDEN_DISK_FRACTION = 0.5;

  /** The part of a link that reads from other replicas may take from the exchanges. */
  private static final double MAX_REPLICA_LINK_FRACTION = 0.25;

  private static final double STEPS_PER_DOUBLING = 4;

  public static NodeWeights createUniform(ClusterResources resources) {
    List<Double> weights = Collections.nCopies(resources.workers().size(), 1.0);
    return new NodeWeights(weights, weights, weights);
  }

  /**
   * Weighs each worker by the inverse of the time that its slowest resource would need for an equal
   * share. A slow resource that the query leaves idle therefore costs the worker no share.
   *
   * @param demand the busy seconds of a worker with the median rates
   */
  public static NodeWeights create(ClusterResources resources, Work demand) {
    return create(resources, demand, getRelativeRates(resources, Worker::diskBytesPerSecond));
  }

  /**
   * Like {@link #create(ClusterResources, Work)}, but a worker with slow disks also reads from
   * other replicas, up to the median disk rate. So its cores and its cache get a full share.
   */
  public static NodeWeights createWithReplicaReads(ClusterResources resources, Work demand) {
    double medianRate = findMedianRate(resources.workers(), Worker::diskBytesPerSecond);
    double[] readRates = getRelativeRates(resources, worker -> addReplicaRate(worker, medianRate));
    NodeWeights weights = create(resources, demand, readRates);
    double[] disk = getRelativeRates(resources, Worker::diskBytesPerSecond);
    return new NodeWeights(
        weights.scanWeights,
        weights.hashWeights,
        IntStream.range(0, disk.length)
            .mapToObj(index -> Math.min(weights.scanWeights.get(index), quantize(disk[index])))
            .toList());
  }

  private static double addReplicaRate(Worker worker, double medianRate) {
    return worker.diskBytesPerSecond()
        + Math.clamp(
            medianRate - worker.diskBytesPerSecond(),
            0,
            MAX_REPLICA_LINK_FRACTION * worker.linkBytesPerSecond());
  }

  private static NodeWeights create(ClusterResources resources, Work demand, double[] disk) {
    double[] link = getRelativeRates(resources, Worker::linkBytesPerSecond);
    double[] cpu = getRelativeRates(resources, Worker::cpuCores);
    double hashSeconds = Math.max(demand.getNetworkSeconds(), demand.cpuSeconds());
    double scanSeconds = Math.max(demand.diskSeconds(), hashSeconds);
    // Buckets that move to their other replica miss its cache, and evict what it holds.
    boolean isCacheInUse = resources.bufferCache().residentBytes() > 0;
    List<Double> scanWeights = new ArrayList<>();
    List<Double> hashWeights = new ArrayList<>();
    for (int index = 0; index < disk.length; index++) {
      double seconds =
          Math.max(demand.getNetworkSeconds() / link[index], demand.cpuSeconds() / cpu[index]);
      hashWeights.add(quantize(hashSeconds / seconds));
      double diskSeconds = demand.diskSeconds() / disk[index];
      double scanWeight = scanSeconds / Math.max(seconds, diskSeconds);
      // Disk demand is known and the rest is estimated, so a slow disk that would not stay hidden
      // gets no more than its rate: see journal/node-shares.md.
      scanWeights.add(
          quantize(
              isCacheInUse || diskSeconds > MAX_HIDDEN_DISK_FRACTION * hashSeconds
                  ? Math.min(scanWeight, disk[index])
                  : scanWeight));
    }
    return new NodeWeights(scanWeights, hashWeights, scanWeights);
  }

  /**
   * Returns the workers whose link and CPU are not far slower than the median, or all if each is.
   */
  public static ClusterResources removeSlowWorkers(ClusterResources resources) {
    double[] link = getRelativeRates(resources, Worker::linkBytesPerSecond);
    double[] cpu = getRelativeRates(resources, Worker::getLaneCores);
    List<Worker> fastWorkers =
        IntStream.range(0, link.length)
            .filter(index -> Math.min(link[index], cpu[index]) > MAX_SLOW_RATE_FRACTION)
            .mapToObj(resources.workers()::get)
            .toList();
    return fastWorkers.isEmpty() ? resources : resources.withWorkers(fastWorkers);
  }

  /** Returns the median of {@code rate} over the workers. */
  static double findMedianRate(Collection<Worker> workers, ToDoubleFunction<Worker> rate) {
    double[] sorted = workers.stream().mapToDouble(rate).sorted().toArray();
    return sorted[sorted.length / 2];
  }

  private static double[] getRelativeRates(
      ClusterResources resources, ToDoubleFunction<Worker> rate) {
    double median = findMedianRate(resources.workers(), rate);
    return resources.workers().stream()
        .mapToDouble(worker -> rate.applyAsDouble(worker) / median)
        .toArray();
  }

  private static double quantize(double weight) {
    return Math.pow(
        2, Math.rint(STEPS_PER_DOUBLING * Math.log(weight) / Math.log(2)) / STEPS_PER_DOUBLING);
  }
}
