package dev.trivet.io.control;

import dev.trivet.io.disk.Disk;
import java.util.List;
import java.util.Set;

/**
 * What a node's resources delivered when {@link RateCalibrator} used them.
 *
 * @param diskBytesPerSecond the sequential rate of each disk
 * @param linkBytesPerSecond the rate of each direction
 * @param coreCount the CPU seconds that the node obtained per second; below 1 on a shared host
 * @param runningFraction the part of the time for which the process is not suspended
 * @param diskSeekSeconds the mean extra time of a disk request that does not continue the last one
 * @param pageCacheSpeedup how many times faster than the disks the page cache has made recent reads
 * @param bufferCache what the buffer cache has saved recent scans
 * @param slowedResources those that deliver far less than when the node was calibrated
 */
public record NodeRates(
    List<Double> diskBytesPerSecond,
    double linkBytesPerSecond,
    double coreCount,
    double runningFraction,
    double diskSeekSeconds,
    double pageCacheSpeedup,
    CacheRatios bufferCache,
    Set<NodeResource> slowedResources) {
  /** Describes a node whose disks have no seek time and no page cache. */
  public NodeRates(List<Double> diskBytesPerSecond, double linkBytesPerSecond, double coreCount) {
    this(diskBytesPerSecond, linkBytesPerSecond, coreCount, 1, 0, 1, CacheRatios.NONE, Set.of());
  }

  /** Describes a node with the current rates of {@code disks}. */
  public static NodeRates ofDisks(List<Disk> disks, double linkBytesPerSecond, double coreCount) {
    return new NodeRates(
        disks.stream().map(disk -> disk.getRates().bytesPerSecond()).toList(),
        linkBytesPerSecond,
        coreCount,
        1,
        disks.stream().mapToDouble(disk -> disk.getRates().seekSeconds()).average().orElse(0),
        disks.stream().mapToDouble(Disk::getPageCacheSpeedup).min().orElse(1),
        CacheRatios.NONE,
        Set.of());
  }

  public NodeRates withCoreCount(double newCoreCount) {
    return new NodeRates(
        diskBytesPerSecond,
        linkBytesPerSecond,
        newCoreCount,
        runningFraction,
        diskSeekSeconds,
        pageCacheSpeedup,
        bufferCache,
        slowedResources);
  }

  public NodeRates withRunningFraction(double fraction) {
    return new NodeRates(
        diskBytesPerSecond,
        linkBytesPerSecond,
        coreCount,
        fraction,
        diskSeekSeconds,
        pageCacheSpeedup,
        bufferCache,
        slowedResources);
  }

  public NodeRates withBufferCache(CacheRatios ratios) {
    return new NodeRates(
        diskBytesPerSecond,
        linkBytesPerSecond,
        coreCount,
        runningFraction,
        diskSeekSeconds,
        pageCacheSpeedup,
        ratios,
        slowedResources);
  }

  public NodeRates withSlowedResources(Set<NodeResource> resources) {
    return new NodeRates(
        diskBytesPerSecond,
        linkBytesPerSecond,
        coreCount,
        runningFraction,
        diskSeekSeconds,
        pageCacheSpeedup,
        bufferCache,
        resources);
  }

  /** Returns the rate of {@code resource}: for the disks, that of the slowest one. */
  public double getRate(NodeResource resource) {
    return switch (resource) {
      case DISK -> diskBytesPerSecond.stream().min(Double::compare).orElse(0.0);
      case LINK -> linkBytesPerSecond;
      case CPU -> coreCount;
      case RUN_TIME -> runningFraction;
    };
  }

  /** Returns the bytes that one disk could read in the time of a seek. */
  public double getSeekBytes() {
    return diskSeekSeconds * getTotalDiskBytesPerSecond() / diskBytesPerSecond.size();
  }

  public double getTotalDiskBytesPerSecond() {
    return diskBytesPerSecond.stream().mapToDouble(Double::doubleValue).sum();
  }
}
