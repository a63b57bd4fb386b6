package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.storage.ScanFilter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The value of a runtime filter: each key's range, and a {@link KeyBitmap} of one dense key or else
 * a {@link BloomFilter} of the key hashes. A filter of few keys also lists them, in order to skip
 * whole buckets and pages. Immutable.
 */
public final class KeyFilter {
  private static final long MIN_BITMAP_BITS = 1 << 18;
  private static final int BITMAP_BITS_PER_KEY = 32;
  private static final int MAX_LISTED_KEY_COUNT = 2048;

  private final long[] minimums;
  private final long[] maximums;
  private final boolean isEmpty;
  private final KeySet keySet;
  private final long @Nullable [] sortedValues;
  private final long @Nullable [] listedHashes;

  /** A superset of the keys. */
  sealed interface KeySet permits KeyBitmap, BloomFilter {
    /** Sets each flag to 1 if its key may be in the set, and otherwise to 0. */
    void testKeys(long[] keys, int count, int[] flags);

    long getRetainedBytes();
  }

  /**
   * Creates a filter of {@code count} keys.
   *
   * @param keys the values if {@link #usesValues}, and otherwise their {@link KeyHasher} hashes
   */
  KeyFilter(List<DataType> types, long[] minimums, long[] maximums, long[] keys, int count) {
    this.minimums = minimums;
    this.maximums = maximums;
    isEmpty = count == 0;
    boolean usesValues = usesValues(types);
    boolean isListed = count <= MAX_LISTED_KEY_COUNT;
    long range = maximums[0] - minimums[0];
    long maxBitmapBits = Math.max(MIN_BITMAP_BITS, (long) count * BITMAP_BITS_PER_KEY);
    long[] hashes = keys;
    boolean isBitmap = usesValues && !isEmpty && range >= 0 && range < maxBitmapBits;
    if (usesValues && (isListed || !isBitmap)) {
      hashes = createHasher(types).hash(new Batch(count, new LongVector(keys, null)));
    }
    keySet =
        isBitmap
            ? new KeyBitmap(minimums[0], maximums[0], keys, count)
            : new BloomFilter(hashes, count);
    sortedValues = usesValues && isListed ? Arrays.stream(keys, 0, count).sorted().toArray() : null;
    listedHashes = isListed ? Arrays.copyOf(hashes, count) : null;
  }

  static boolean usesValues(List<DataType> types) {
    return types.size() == 1 && types.getFirst().isOrderedLong();
  }

  static KeyHasher createHasher(List<DataType> types) {
    return new KeyHasher(types, IntStream.range(0, types.size()).toArray());
  }

  long getRetainedBytes() {
    return keySet.getRetainedBytes() + (listedHashes == null ? 0 : 16L * listedHashes.length);
  }

  /** Returns those of {@code buckets} that may have a key, in a table distributed by the keys. */
  public int[] retainBuckets(int[] buckets, int bucketCount) {
    if (listedHashes == null) {
      return buckets;
    }
    boolean[] hasKey = new boolean[bucketCount];
    for (long hash : listedHashes) {
      hasKey[KeyHasher.getBucket(hash, bucketCount)] = true;
    }
    return Arrays.stream(buckets).filter(bucket -> hasKey[bucket]).toArray();
  }

  /** Returns a filter for one scan, whose key columns are at {@code columnIndexes}. */
  public ScanFilter bind(List<DataType> types, int[] columnIndexes) {
    KeyHasher hasher = createHasher(types);
    return new ScanFilter() {
      @Override
      public int[] getColumnIndexes() {
        return columnIndexes;
      }

      @Override
      public boolean mayMatch(long[] pageMinimums, long[] pageMaximums) {
        return overlaps(pageMinimums, pageMaximums);
      }

      // A NULL key has an arbitrary value, so its row may pass; the join drops it.
      @Override
      public int select(Batch columns, int[] selection) {
        long[] keys =
            keySet instanceof KeyBitmap
                ? ((LongVector) columns.getColumn(0)).values()
                : hasher.hash(columns);
        keySet.testKeys(keys, columns.rowCount(), selection);
        return RowFinder.compactFlags(selection, columns.rowCount());
      }

      @Override
      public boolean isOptional() {
        return true;
      }
    };
  }

  private boolean overlaps(long[] pageMinimums, long[] pageMaximums) {
    for (int key = 0; key < minimums.length; key++) {
      if (isEmpty || pageMaximums[key] < minimums[key] || pageMinimums[key] > maximums[key]) {
        return false;
      }
    }
    if (sortedValues != null) {
      int index = Arrays.binarySearch(sortedValues, pageMinimums[0]);
      // The ranges overlap, so some value is at least the page's minimum.
      return index >= 0 || sortedValues[-index - 1] <= pageMaximums[0];
    }
    return !(keySet instanceof KeyBitmap bitmap)
        || bitmap.containsAny(
            Math.max(pageMinimums[0], minimums[0]), Math.min(pageMaximums[0], maximums[0]));
  }
}
