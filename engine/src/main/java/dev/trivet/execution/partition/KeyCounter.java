package dev.trivet.execution.partition;

import static dev.trivet.execution.partition.PartitionRun.PARTITION_COUNT;

import java.util.Arrays;

/**
 * Estimates a number of distinct keys from the smallest hash of each partition, with a standard
 * error of 6%. The smallest of n uniform fractions has the expected value 1 / (n + 1).
 */
final class KeyCounter {
  private final int[] minimums = new int[PARTITION_COUNT];

  KeyCounter() {
    Arrays.fill(minimums, Integer.MAX_VALUE);
  }

  void addHashes(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      int partition = (int) hashes[i] & (PARTITION_COUNT - 1);
      int value = (int) (hashes[i] >>> (Integer.SIZE + 1));
      if (value < minimums[partition]) {
        minimums[partition] = value;
      }
    }
  }

  void addKeys(KeyCounter other) {
    Arrays.setAll(minimums, partition -> Math.min(minimums[partition], other.minimums[partition]));
  }

  long estimateKeyCount() {
    double fractionSum = 0;
    for (int minimum : minimums) {
      fractionSum += (minimum + 1.0) / Integer.MAX_VALUE;
    }
    return Math.max(1, (long) (PARTITION_COUNT * (PARTITION_COUNT / fractionSum - 1)));
  }
}
