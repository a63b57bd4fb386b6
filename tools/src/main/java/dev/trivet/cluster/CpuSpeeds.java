package dev.trivet.cluster;

import dev.trivet.node.TomlTable;
import java.time.Instant;
import java.util.SplittableRandom;

/**
 * The speeds of the workers' cores, as fractions of the full speed. They are a function of the seed
 * and the wall clock, so a benchmark can compute the capacity that a query had. No node reads them.
 *
 * @param minimum each speed is uniformly distributed between this and 1
 * @param intervalMillis how long a worker keeps a speed; the workers change at different times
 */
public record CpuSpeeds(double minimum, long intervalMillis, long seed) {
  /** Linux lets real-time threads have at most 95% of a core. */
  private static final double LOWEST_MINIMUM = 0.1;

  private static final long MIN_INTERVAL_MILLIS = 100;
  private static final long OFFSET_INDEX = -1;

  static CpuSpeeds read(TomlTable table) {
    double minimum = table.getDouble("minimum", 0, 0);
    if (minimum < LOWEST_MINIMUM || minimum > 1) {
      throw table.createError("minimum", "a number from " + LOWEST_MINIMUM + " to 1");
    }
    return new CpuSpeeds(
        minimum,
        table.getLong("interval_millis", MIN_INTERVAL_MILLIS, Integer.MAX_VALUE),
        table.getLong("seed", 0, Long.MAX_VALUE, 1));
  }

  double computeSpeed(int workerIndex, long epochMillis) {
    long intervalIndex = (epochMillis + computeOffsetMillis(workerIndex)) / intervalMillis;
    return minimum + (1 - minimum) * createRandom(workerIndex, intervalIndex).nextDouble();
  }

  /**
   * Returns the mean from {@code start} to {@code end}, or over a millisecond if that is longer.
   */
  public double computeMeanSpeed(int workerIndex, Instant start, Instant end) {
    long startMillis = start.toEpochMilli();
    long endMillis = Math.max(end.toEpochMilli(), startMillis + 1);
    long offsetMillis = computeOffsetMillis(workerIndex);
    double integral = 0;
    for (long millis = startMillis; millis < endMillis; ) {
      long stepMillis =
          Math.min(endMillis - millis, intervalMillis - (millis + offsetMillis) % intervalMillis);
      integral += stepMillis * computeSpeed(workerIndex, millis);
      millis += stepMillis;
    }
    return integral / (endMillis - startMillis);
  }

  private long computeOffsetMillis(int workerIndex) {
    return createRandom(workerIndex, OFFSET_INDEX).nextLong(intervalMillis);
  }

  private SplittableRandom createRandom(int workerIndex, long intervalIndex) {
    long workerSeed =
        new SplittableRandom(new SplittableRandom(seed).nextLong() + workerIndex).nextLong();
    return new SplittableRandom(workerSeed + intervalIndex);
  }
}
