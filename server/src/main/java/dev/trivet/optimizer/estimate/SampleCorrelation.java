package dev.trivet.optimizer.estimate;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.plan.Column;
import java.util.List;

/** Measures in a row sample how far some columns determine each other. */
final class SampleCorrelation {
  /** This many pairs of rows may agree by chance. */
  private static final int NOISE_PAIR_COUNT = 10;

  private SampleCorrelation() {}

  /**
   * Returns how much more often two rows agree on all {@code keys} than independent columns would,
   * at least 1. Unlike the sample's distinct count, this does not mistake skew for dependence.
   * {@code sample} has {@code columns}.
   */
  static double computeFactor(Batch sample, List<Column> columns, List<Column> keys) {
    double pairCount = sample.rowCount() * (sample.rowCount() - 1.0) / 2;
    double expectedPairCount = pairCount;
    for (Column key : keys) {
      expectedPairCount *= countEqualPairs(sample, columns, List.of(key)) / pairCount;
    }
    double equalPairCount = countEqualPairs(sample, columns, keys) - NOISE_PAIR_COUNT;
    return equalPairCount > expectedPairCount ? equalPairCount / expectedPairCount : 1;
  }

  private static double countEqualPairs(Batch sample, List<Column> columns, List<Column> keys) {
    long[] hashes =
        new KeyHasher(Column.getTypes(keys), Column.findIndexes(keys, columns)).hash(sample);
    double pairCount = 0;
    for (int count : SampleCounts.countOccurrences(hashes, sample.rowCount())) {
      pairCount += count * (count - 1.0) / 2;
    }
    return pairCount;
  }
}
