package dev.trivet.benchmark.siltmark;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * Skewed integers. It interpolates in a table of quantiles, which is many times as fast as {@code
 * StrictMath.pow}, and unlike {@code Math.pow} gives the same values on every machine.
 */
final class Distribution {
  private static final int SEGMENT_BITS = 10;
  private static final int SEGMENT_COUNT = 1 << SEGMENT_BITS;
  private static final int FRACTION_BITS = 48;

  /** A prime that permutes the ranks, so that hot keys are not adjacent. */
  private static final long RANK_MULTIPLIER = 1_000_003;

  private final RandomStream stream;
  private final double[] quantiles = new double[SEGMENT_COUNT + 1];
  private final long bound;

  /** {@code getQuantile} rises from its value at 0 to {@code bound} at 1. */
  Distribution(RandomStream stream, long bound, DoubleUnaryOperator getQuantile) {
    this.stream = stream;
    this.bound = bound;
    Arrays.setAll(quantiles, index -> getQuantile.applyAsDouble((double) index / SEGMENT_COUNT));
  }

  /** Returns Zipf-Mandelbrot ranks with exponent 1: rank r has a weight of 1 / (r + shift). */
  static Distribution createZipf(RandomStream stream, long bound, double shift) {
    return new Distribution(
        stream, bound, unit -> shift * StrictMath.pow((bound + shift) / shift, unit) - shift);
  }

  /** Returns values from 1 to before {@code bound}, whose logarithm is uniform. */
  static Distribution createLogUniform(RandomStream stream, int bound) {
    return new Distribution(stream, bound, unit -> StrictMath.pow(bound, unit));
  }

  int drawValue(long key) {
    long bits = stream.drawBits(key);
    int segment = (int) (bits >>> (Long.SIZE - SEGMENT_BITS));
    double fraction = (bits & ((1L << FRACTION_BITS) - 1)) * (1.0 / (1L << FRACTION_BITS));
    double start = quantiles[segment];
    return (int) Math.min(bound - 1, (long) (start + (quantiles[segment + 1] - start) * fraction));
  }

  /** Returns the identifier whose rank is {@link #drawValue}. */
  int drawId(long key) {
    return (int) (drawValue(key) * RANK_MULTIPLIER % bound);
  }
}
