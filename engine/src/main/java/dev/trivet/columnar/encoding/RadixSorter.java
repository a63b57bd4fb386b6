package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stable radix sort of rows by long keys. To sort by several keys, apply the least significant
 * one first. It moves words that hold a part of the key above the row, so it reads sequentially.
 */
public final class RadixSorter {
  private static final int MAX_DIGIT_BITS = 11;

  private final int[] digitStarts = new int[1 << MAX_DIGIT_BITS];
  private int[] order = new int[0];
  private long[] words = new long[0];
  private long[] scratch = new long[0];
  private int count;
  private int rowBits;

  /** Starts with those of the first {@code rowCount} rows that {@code excluded} does not flag. */
  public void reset(int rowCount, boolean @Nullable [] excluded) {
    if (order.length < rowCount) {
      order = new int[rowCount];
      words = new long[rowCount];
      scratch = new long[rowCount];
    }
    int next = 0;
    for (int row = 0; row < rowCount; row++) {
      order[next] = row;
      next += excluded != null && excluded[row] ? 0 : 1;
    }
    count = next;
    rowBits = BitPacking.getWidth(rowCount);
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
    if (isSortedBy(keys)) {
      return;
    }
    gatherKeys(keys);
    LongRange range = LongRange.compute(words, null, 0, count);
    int width = BitPacking.getWidth(range.getSpan());
    // A digit with more values than there are rows would spend its time on empty counters.
    int maxDigitBits = Math.clamp(BitPacking.getWidth(count), 4, MAX_DIGIT_BITS);
    for (int keyShift = 0; keyShift < width; keyShift += Long.SIZE - rowBits) {
      if (keyShift > 0) {
        gatherKeys(keys);
      }
      packWords(range.minimum(), keyShift);
      int partBits = Math.min(width - keyShift, Long.SIZE - rowBits);
      int digitBits = Math.ceilDiv(partBits, Math.ceilDiv(partBits, maxDigitBits));
      for (int shift = 0; shift < partBits; shift += digitBits) {
        sortByDigit(rowBits + shift, (1 << digitBits) - 1);
      }
      unpackRows();
    }
  }

  private boolean isSortedBy(long[] keys) {
    for (int i = 1; i < count; i++) {
      if (keys[order[i]] < keys[order[i - 1]]) {
        return false;
      }
    }
    return true;
  }

  private void gatherKeys(long[] keys) {
    for (int i = 0; i < count; i++) {
      words[i] = keys[order[i]];
    }
  }

  private void packWords(long minimum, int keyShift) {
    for (int i = 0; i < count; i++) {
      words[i] = ((words[i] - minimum) >>> keyShift << rowBits) | order[i];
    }
  }

  private void unpackRows() {
    int mask = (int) ((1L << rowBits) - 1);
    for (int i = 0; i < count; i++) {
      order[i] = (int) words[i] & mask;
    }
  }

  private void sortByDigit(int shift, int mask) {
    long[] input = words;
    long[] output = scratch;
    int[] starts = digitStarts;
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) (input[i] >>> shift) & mask]++;
    }
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      int digitCount = starts[digit];
      starts[digit] = start;
      start += digitCount;
    }
    for (int i = 0; i < count; i++) {
      output[starts[(int) (input[i] >>> shift) & mask]++] = input[i];
    }
    words = output;
    scratch = input;
  }
}
