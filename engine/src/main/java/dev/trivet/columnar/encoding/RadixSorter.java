package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stable, indirect radix sort of long keys. To sort by several keys, apply the least significant
 * one first.
 */
public final class RadixSorter {
  private static final int MAX_DIGIT_BITS = 12;

  /** The lowest key, and the unsigned distance from it to the highest. */
  record KeyRange(long minimum, long span) {}

  private final int[] digitStarts = new int[(1 << MAX_DIGIT_BITS) + 1];
  private int[] order = new int[0];
  private int[] scratch = new int[0];
  private int count;

  /** Starts with those of the first {@code rowCount} rows that {@code excluded} does not flag. */
  public void reset(int rowCount, boolean @Nullable [] excluded) {
    if (order.length < rowCount) {
      order = new int[rowCount];
      scratch = new int[rowCount];
    }
    int next = 0;
    for (int row = 0; row < rowCount; row++) {
      order[next] = row;
      next += excluded != null && excluded[row] ? 0 : 1;
    }
    count = next;
  }

  /** Returns the rows in sorted order, in an array that is valid until the next sort. */
  public int[] getOrder() {
    return order;
  }

  public int getCount() {
    return count;
  }

  /** Sorts the rows by the signed value of {@code keys[row]}. */
  public void sortBy(long[] keys) {
    KeyRange range = findRange(keys);
    int width = BitPacking.getWidth(range.span);
    // A digit with more values than there are rows would spend its time on empty counters.
    int digitBits = Math.clamp(BitPacking.getWidth(count), 4, MAX_DIGIT_BITS);
    for (int shift = 0; shift < width; shift += digitBits) {
      sortByDigit(keys, range.minimum, shift, (1 << Math.min(digitBits, width - shift)) - 1);
    }
  }

  KeyRange findRange(long[] keys) {
    long minimum = count == 0 ? 0 : keys[order[0]];
    long maximum = minimum;
    for (int i = 1; i < count; i++) {
      minimum = Math.min(minimum, keys[order[i]]);
      maximum = Math.max(maximum, keys[order[i]]);
    }
    return new KeyRange(minimum, maximum - minimum);
  }

  private void sortByDigit(long[] keys, long minimum, int shift, int mask) {
    int[] input = order;
    int[] output = scratch;
    int[] starts = digitStarts;
    Arrays.fill(starts, 0, mask + 2, 0);
    for (int i = 0; i < count; i++) {
      starts[((int) ((keys[input[i]] - minimum) >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      starts[digit + 1] += starts[digit];
    }
    for (int i = 0; i < count; i++) {
      output[starts[(int) ((keys[input[i]] - minimum) >>> shift) & mask]++] = input[i];
    }
    order = output;
    scratch = input;
  }
}
