package dev.trivet.io;

import java.util.List;

/**
 * What a node's resources delivered when {@link RateCalibrator} used them.
 *
 * @param diskBytesPerSecond the sequential rate of each disk
 * @param linkBytesPerSecond the rate of each direction
 * @param coreCount the CPU seconds that the node obtained per second; below 1 on a shared host
 */
public record NodeRates(
    List<Double> diskBytesPerSecond, double linkBytesPerSecond, double coreCount) {

  public double getTotalDiskBytesPerSecond() {
    return diskBytesPerSecond.stream().mapToDouble(Double::doubleValue).sum();
  }
}
