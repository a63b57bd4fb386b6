package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.storage.ScanFilter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The value of a runtime filter: each key's range, and a bitmap of one dense key or else a Bloom
 * filter of the key hashes. Immutable.
 */
public final class KeyFilter {
  private static final int BLOOM_BITS_PER_KEY = 12;
  private static final long MIN_BITMAP_BITS = 1 << 18;

  private final long[] minimums;
  private final long[] maximums;
  private final boolean isEmpty;
  private final boolean isBitmap;
  private final long[] bits;

  /**
   * Creates a filter of {@code count} keys.
   *
   * @param keys the values if {@link #usesValues}, and otherwise their {@link KeyHasher} hashes
   */
  KeyFilter(List<DataType> types, long[] minimums, long[] maximums, long[] keys, int count) {
    this.minimums = minimums;
    this.maximums = maximums;
    isEmpty = count == 0;
    long range = maximums[0] - minimums[0];
    long bloomBits = (long) count * BLOOM_BITS_PER_KEY;
    boolean usesValues = usesValues(types);
    isBitmap = usesValues && range >= 0 && range < Math.max(MIN_BITMAP_BITS, 2 * bloomBits);
    bits = new long[(int) ((isBitmap ? range + 1 : bloomBits) / Long.SIZE) + 1];
    for (int i = 0; i < count; i++) {
      if (isBitmap) {
        long offset = keys[i] - minimums[0];
        bits[(int) (offset >>> 6)] |= 1L << offset;
      } else {
        long hash = usesValues ? KeyHasher.mix(keys[i]) : keys[i];
        bits[getBloomWord(hash)] |= getBloomMask(hash);
      }
    }
  }

  static boolean usesValues(List<DataType> types) {
    return types.size() == 1 && types.getFirst().isOrderedLong();
  }

  long getRetainedBytes() {
    return (long) bits.length * Long.BYTES;
  }

  /** Returns a filter for one scan, whose key columns are at {@code columnIndexes}. */
  public ScanFilter bind(List<DataType> types, int[] columnIndexes) {
    KeyHasher hasher = new KeyHasher(types, IntStream.range(0, types.size()).toArray());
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
        int rowCount = columns.rowCount();
        if (!usesValues(types)) {
          return selectByBloom(hasher.hash(columns), false, rowCount, selection);
        }
        long[] values = ((LongVector) columns.getColumn(0)).values();
        return isBitmap
            ? selectByBitmap(values, rowCount, selection)
            : selectByBloom(values, true, rowCount, selection);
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
    if (!isBitmap) {
      return true;
    }
    long first = Math.max(pageMinimums[0], minimums[0]) - minimums[0];
    long last = Math.min(pageMaximums[0], maximums[0]) - minimums[0];
    for (long word = first >>> 6; word <= last >>> 6; word++) {
      long low = word == first >>> 6 ? -1L << first : -1L;
      long high = word == last >>> 6 ? -1L >>> ~last : -1L;
      if ((bits[(int) word] & low & high) != 0) {
        return true;
      }
    }
    return false;
  }

  private int selectByBitmap(long[] values, int rowCount, int[] selection) {
    long minimum = minimums[0];
    // The bit after the maximum is always present and clear.
    long limit = maximums[0] - minimum + 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      long outside = (offset | (limit - offset)) >> (Long.SIZE - 1);
      offset = (offset & ~outside) | (limit & outside);
      selection[count] = row;
      count += (int) (bits[(int) (offset >>> 6)] >>> offset) & 1;
    }
    return count;
  }

  private int selectByBloom(long[] keys, boolean needsHashing, int rowCount, int[] selection) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = needsHashing ? KeyHasher.mix(keys[row]) : keys[row];
      long missingBits = getBloomMask(hash) & ~bits[getBloomWord(hash)];
      selection[count] = row;
      count += (int) (~(missingBits | -missingBits) >>> (Long.SIZE - 1));
    }
    return count;
  }

  /** Uses the low half of the hash, because the high half is nearly constant within a bucket. */
  private int getBloomWord(long hash) {
    return (int) (((hash & 0xFFFF_FFFFL) * bits.length) >>> 32);
  }

  /** All of a key's bits lie in one word, so a test costs one cache miss. */
  private static long getBloomMask(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 32)) | (1L << (hash >>> 38));
  }
}
