package dev.trivet.cluster;

import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.node.NodeConfig.Timing;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The shape of an {@link InProcessCluster}.
 *
 * @param diskCounts one element for each worker
 * @param measuresRates whether workers measure their rates, and do not report the nominal ones
 */
public record InProcessOptions(
    int coordinatorCount,
    List<Integer> diskCounts,
    int laneCount,
    long memoryBytes,
    Throttles throttles,
    Timing timing,
    boolean measuresRates) {
  /** Starts and repairs at once, but gives a silent node as long as production does. */
  public static final Timing QUICK_START =
      new Timing(
          Duration.ofMillis(100),
          Timing.DEFAULT.failureTimeout(),
          Duration.ofMillis(50),
          Timing.DEFAULT.replacementDelay(),
          Timing.DEFAULT.leaseTimeout());

  /** For fault tests: silence is noticed in 1.5 s, and an absent node is replaced after 1 s. */
  public static final Timing QUICK_FAILURES =
      new Timing(
          Duration.ofMillis(50),
          Duration.ofMillis(1500),
          Duration.ofMillis(25),
          Duration.ofSeconds(1),
          Duration.ofSeconds(2));

  /** Returns one coordinator and unthrottled workers, each with one disk, one lane and 48 MB. */
  public static InProcessOptions ofWorkers(int workerCount) {
    return new InProcessOptions(
        1, Collections.nCopies(workerCount, 1), 1, 48_000_000, Throttles.NONE, QUICK_START, false);
  }

  public InProcessOptions withCoordinatorCount(int count) {
    return new InProcessOptions(
        count, diskCounts, laneCount, memoryBytes, throttles, timing, measuresRates);
  }

  /** Returns these options with one worker for each of {@code counts}. */
  public InProcessOptions withDiskCounts(Integer... counts) {
    return new InProcessOptions(
        coordinatorCount,
        List.of(counts),
        laneCount,
        memoryBytes,
        throttles,
        timing,
        measuresRates);
  }

  public InProcessOptions withLaneCount(int count) {
    return new InProcessOptions(
        coordinatorCount, diskCounts, count, memoryBytes, throttles, timing, measuresRates);
  }

  public InProcessOptions withMemoryBytes(long bytes) {
    return new InProcessOptions(
        coordinatorCount, diskCounts, laneCount, bytes, throttles, timing, measuresRates);
  }

  public InProcessOptions withThrottles(Throttles newThrottles) {
    return new InProcessOptions(
        coordinatorCount, diskCounts, laneCount, memoryBytes, newThrottles, timing, measuresRates);
  }

  public InProcessOptions withMeasuredRates() {
    return new InProcessOptions(
        coordinatorCount, diskCounts, laneCount, memoryBytes, throttles, timing, true);
  }

  public InProcessOptions withTiming(Timing newTiming) {
    return new InProcessOptions(
        coordinatorCount, diskCounts, laneCount, memoryBytes, throttles, newTiming, measuresRates);
  }
}
