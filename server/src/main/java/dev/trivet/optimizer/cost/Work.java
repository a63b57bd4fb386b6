package dev.trivet.optimizer.cost;

/** A work vector: for each resource, the busy seconds of the worker that has the most to do. */
public record Work(
    double diskSeconds, double sendSeconds, double receiveSeconds, double cpuSeconds) {
  public static final Work NONE = new Work(0, 0, 0, 0);

  /**
   * The part of the other resources' time that the bottleneck does not hide, because buffers are
   * finite. It also makes the search prefer less work where the bottleneck is the same.
   */
  private static final double UNHIDDEN_FRACTION = 0.15;

  /** The least factor by which compression multiplies the CPU time of a plan that repartitions. */
  private static final double COMPRESSION_CPU_FACTOR = 2;

  /** Compressing and decompressing one byte: see journal/exchange-compression.md. */
  private static final double COMPRESSION_SECONDS_PER_BYTE = 20e-9;

  /** What can limit a phase. */
  public enum Resource {
    DISK,
    NETWORK,
    CPU
  }

  public static Work ofCpu(double seconds) {
    return new Work(0, 0, 0, seconds);
  }

  public Work add(Work other) {
    return new Work(
        diskSeconds + other.diskSeconds,
        sendSeconds + other.sendSeconds,
        receiveSeconds + other.receiveSeconds,
        cpuSeconds + other.cpuSeconds);
  }

  public Work multiply(double factor) {
    return new Work(
        diskSeconds * factor, sendSeconds * factor, receiveSeconds * factor, cpuSeconds * factor);
  }

  /** Multiplies the disk time by {@code diskFactor} and both link times by {@code linkFactor}. */
  public Work scaleTransfers(double diskFactor, double linkFactor) {
    return new Work(
        diskSeconds * diskFactor,
        sendSeconds * linkFactor,
        receiveSeconds * linkFactor,
        cpuSeconds);
  }

  /** Returns the time of the busier direction; links are full duplex. */
  public double getNetworkSeconds() {
    return Math.max(sendSeconds, receiveSeconds);
  }

  /** Returns how long a phase takes that does all of this work at once. */
  public double getElapsedSeconds() {
    double networkSeconds = getNetworkSeconds();
    double longest = Math.max(diskSeconds, Math.max(networkSeconds, cpuSeconds));
    return longest + UNHIDDEN_FRACTION * (diskSeconds + networkSeconds + cpuSeconds - longest);
  }

  /**
   * Returns whether the links would still be the bottleneck with compression's CPU time.
   *
   * @param linkBytesPerCoreSecond the lowest link rate of a worker over its core count
   */
  public boolean favorsCompression(double linkBytesPerCoreSecond) {
    double compressionSeconds =
        getNetworkSeconds() * linkBytesPerCoreSecond * COMPRESSION_SECONDS_PER_BYTE;
    double totalCpuSeconds =
        Math.max(COMPRESSION_CPU_FACTOR * cpuSeconds, cpuSeconds + compressionSeconds);
    return getNetworkSeconds() > Math.max(diskSeconds, totalCpuSeconds);
  }

  public Resource getBottleneck() {
    if (diskSeconds >= getNetworkSeconds() && diskSeconds >= cpuSeconds) {
      return Resource.DISK;
    }
    return getNetworkSeconds() >= cpuSeconds ? Resource.NETWORK : Resource.CPU;
  }
}
