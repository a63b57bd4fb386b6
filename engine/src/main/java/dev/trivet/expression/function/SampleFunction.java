package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.KeyHasher;

/**
 * The internal function {@code is_sampled(fraction, seed, key, ...)}, which is true for that
 * fraction of all keys. Different seeds select independent sets. In {@code is_sampled(fraction,
 * digest, rank)}, the digest covers the seed.
 */
public final class SampleFunction {
  public static final String NAME = "is_sampled";

  /** Keeps a seed and keys of 0 from the fixed point of {@link KeyHasher#mix}. */
  private static final long INCREMENT = 0x9E3779B97F4A7C15L;

  private SampleFunction() {}

  static void register(FunctionRegistry registry) {
    registry
        .define(NAME, BOOLEAN, DOUBLE, BIGINT, BIGINT, BIGINT, BIGINT, BIGINT)
        .withOptional(1)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeBoolean(SampleFunction::isSampled);
    registry
        .define(NAME, BOOLEAN, DOUBLE, TEXT, BIGINT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeBoolean(SampleFunction::isDigestSampled);
  }

  private static boolean isSampled(Arguments row) {
    long hash = 0;
    for (int index = 1; index < row.getCount(); index++) {
      hash = KeyHasher.mix(hash + INCREMENT + row.getLong(index));
    }
    return isBelowFraction(hash, row.getDouble(0));
  }

  private static boolean isDigestSampled(Arguments row) {
    byte[] digest = row.getBytes(1);
    long hash = KeyHasher.hashBytes(digest, 0, digest.length);
    return isBelowFraction(KeyHasher.mix(hash + INCREMENT * row.getLong(2)), row.getDouble(0));
  }

  private static boolean isBelowFraction(long hash, double fraction) {
    return (hash >>> 11) * 0x1.0p-53 < fraction;
  }
}
