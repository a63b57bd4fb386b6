package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.LaneTeam;
import dev.trivet.storage.scan.ScanFilter;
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
  public static final int MAX_LISTED_KEY_COUNT = 2048;

  /** Lanes that fill a smaller set together would take its cache lines from each other. */
  private static final int MIN_PARALLEL_KEY_COUNT = 1 << 20;

  private final long[] minimums;
  private final long[] maximums;
  private final boolean isEmpty;
  private final boolean hasShortHashes;
  private final KeySet keySet;
  private final long @Nullable [] sortedValues;
  private final long @Nullable [] listedHashes;

  /**
   * Creates a filter, as the leader of {@code team}.
   *
   * @param isReceived whether {@code keys}, which this overwrites, came in messages
   */
  KeyFilter(List<DataType> types, FilterKeys keys, boolean isReceived, LaneTeam team) {
    minimums = keys.minimums;
    maximums = keys.maximums;
    long count = keys.countKeys();
    isEmpty = count == 0;
    boolean usesValues = usesValues(types);
    hasShortHashes = isReceived && !usesValues;
    long[] listed =
        count > MAX_LISTED_KEY_COUNT ? null : Arrays.stream(keys.copyKeys()).sorted().toArray();
    sortedValues = usesValues ? listed : null;
    listedHashes =
        usesValues && listed != null
            ? hashValues(createHasher(types), listed, listed.length)
            : listed;
    long range = maximums[0] - minimums[0];
    long maxBitmapBits =
        Math.clamp(count * BITMAP_BITS_PER_KEY, MIN_BITMAP_BITS, SlotFunction.MAX_SLOT_COUNT);
    boolean isBitmap = usesValues && !isEmpty && range >= 0 && range < maxBitmapBits;
    keySet = isBitmap ? new KeyBitmap(minimums[0], maximums[0]) : new BloomFilter(count);
    fillKeySet(types, keys.chunks, count < MIN_PARALLEL_KEY_COUNT ? new LaneTeam(1) : team);
  }

  private KeyFilter(KeyFilter bounds) {
    minimums = bounds.minimums;
    maximums = bounds.maximums;
    isEmpty = bounds.isEmpty;
    hasShortHashes = false;
    keySet = new KeyRange(minimums[0], maximums[0]);
    sortedValues = null;
    listedHashes = null;
  }

  /** Returns a filter of all values within the range of this one's key, an ordered long. */
  public KeyFilter widenToRange() {
    return new KeyFilter(this);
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

  /**
   * Returns a filter for one scan, whose key columns are at {@code columnIndexes}. If they are the
   * distribution key, a page is read only for the listed keys of its own bucket.
   */
  public ScanFilter bind(List<DataType> types, int[] columnIndexes, boolean isDistributionKey) {
    KeyHasher hasher = createHasher(types);
    FlagSelector selector = new FlagSelector();
    return new ScanFilter() {
      @Override
      public int[] getColumnIndexes() {
        return columnIndexes;
      }

      @Override
      public boolean mayMatch(long[] pageMinimums, long[] pageMaximums) {
        return overlaps(pageMinimums, pageMaximums);
      }

      @Override
      public boolean mayMatchInBucket(
          int bucket, int bucketCount, long[] pageMinimums, long[] pageMaximums) {
        return overlaps(pageMinimums, pageMaximums)
            && (!isDistributionKey
                || mayHaveKey(bucket, bucketCount, pageMinimums[0], pageMaximums[0]));
      }

      @Override
      public int select(Batch columns, int[] selection) {
        long[] keys =
            keySet instanceof BloomFilter
                ? hasher.hash(columns)
                : ((LongVector) columns.getColumn(0)).values();
        rehashIfShort(keys, columns.rowCount());
        keySet.testKeys(keys, columns.rowCount(), selection);
        for (Vector column : columns.columns()) {
          boolean[] nulls = column.nulls();
          if (nulls != null) {
            FlagSelector.clearNullRows(nulls, columns.rowCount(), selection);
          }
        }
        return selector.compactFlags(selection, columns.rowCount());
      }

      @Override
      public boolean isOptional() {
        return true;
      }
    };
  }

  private void fillKeySet(List<DataType> types, List<RowChunk> chunks, LaneTeam team) {
    boolean needsHashing = usesValues(types) && keySet instanceof BloomFilter;
    team.forEachIndex(
        chunks.size(),
        () -> {
          KeyHasher hasher = createHasher(types);
          int[] scratch = new int[RowChunk.WORD_CAPACITY];
          return index -> {
            RowChunk chunk = chunks.get(index);
            long[] keys =
                needsHashing ? hashValues(hasher, chunk.words, chunk.rowCount) : chunk.words;
            rehashIfShort(keys, chunk.rowCount);
            keySet.addKeys(keys, chunk.rowCount, scratch, team.getLaneCount() > 1);
          };
        });
  }

  /** Replaces each hash with a hash of the bits that a message has of it. */
  private void rehashIfShort(long[] hashes, int count) {
    if (hasShortHashes) {
      for (int i = 0; i < count; i++) {
        hashes[i] = KeyHasher.mix(hashes[i] >>> FilterKeys.DROPPED_HASH_BITS);
      }
    }
  }

  private static long[] hashValues(KeyHasher hasher, long[] values, int count) {
    return hasher.hash(new Batch(count, new LongVector(values, null)));
  }

  /** Returns false if the keys are listed, and none within the bounds belongs in {@code bucket}. */
  private boolean mayHaveKey(int bucket, int bucketCount, long minimum, long maximum) {
    if (sortedValues == null || listedHashes == null) {
      return true;
    }
    int found = Arrays.binarySearch(sortedValues, minimum);
    for (int i = found < 0 ? -found - 1 : found;
        i < sortedValues.length && sortedValues[i] <= maximum;
        i++) {
      if (KeyHasher.getBucket(listedHashes[i], bucketCount) == bucket) {
        return true;
      }
    }
    return false;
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
