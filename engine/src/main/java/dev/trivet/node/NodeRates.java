package dev.trivet.node;

/**
 * A worker's measured rates, all positive.
 *
 * @param diskBytesPerSecond the sum over its disks
 * @param linkBytesPerSecond the rate of each direction
 * @param cpuCores the CPU seconds per second that it gets while all workers are busy
 */
public record NodeRates(double diskBytesPerSecond, double linkBytesPerSecond, double cpuCores) {}
