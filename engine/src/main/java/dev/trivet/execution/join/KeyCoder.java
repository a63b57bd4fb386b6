package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import java.util.Arrays;

/**
 * Reduces a row's join keys to one long. A negative code means that the row matches nothing: a key
 * is NULL or outside the build side's domain.
 */
final class KeyCoder {
  private final JoinSpec spec;
  private final int[] keyIndexes;
  private final KeyHasher hasher;
  private long[] codes = new long[0];

  KeyCoder(JoinSpec spec, int[] keyIndexes) {
    this.spec = spec;
    this.keyIndexes = keyIndexes;
    hasher = new KeyHasher(spec.keyTypes, keyIndexes);
  }

  /** Returns each row's code, in an array that is valid until the next call. */
  long[] encode(Batch batch) {
    int rowCount = batch.rowCount();
    if (codes.length < rowCount) {
      codes = new long[Math.max(rowCount, codes.length * 2)];
    }
    if (spec.hasExactCodes) {
      encodeExactly(batch);
    } else {
      // The high bits chose the bucket, so they vary little within one lane.
      long[] hashes = hasher.hash(batch);
      for (int row = 0; row < rowCount; row++) {
        codes[row] = hashes[row] & (spec.unmatchableCode - 1);
      }
    }
    for (int key = 0; key < keyIndexes.length; key++) {
      boolean[] nulls = batch.getColumn(keyIndexes[key]).nulls();
      if (nulls != null && !spec.join.keys().get(key).nullSafe()) {
        invalidate(codes, nulls, rowCount);
      }
    }
    return codes;
  }

  private void encodeExactly(Batch batch) {
    Arrays.fill(codes, 0, batch.rowCount(), 0);
    int shift = 0;
    for (int key = 0; key < keyIndexes.length; key++) {
      Domain domain = spec.keyDomains.get(key);
      long[] values = ((LongVector) batch.getColumn(keyIndexes[key])).values();
      long range = domain.maximum() - domain.minimum();
      addKey(codes, values, domain.minimum(), range, shift, batch.rowCount());
      shift += JoinSpec.getRangeBits(domain);
    }
  }

  private static void addKey(
      long[] codes, long[] values, long minimum, long range, int shift, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      // The sign bit is set unless 0 <= offset <= range.
      codes[row] |= (offset << shift) | ((offset | (range - offset)) & Long.MIN_VALUE);
    }
  }

  private static void invalidate(long[] codes, boolean[] nulls, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      codes[row] |= (nulls[row] ? 1L : 0L) << (Long.SIZE - 1);
    }
  }
}
