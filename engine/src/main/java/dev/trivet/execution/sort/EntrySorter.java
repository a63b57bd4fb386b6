package dev.trivet.execution.sort;

import dev.trivet.execution.PreemptibleSort;
import java.util.Arrays;

/** Sorts longs that hold a key above a row number, by radix if they fit a core's cache twice. */
final class EntrySorter {
  private static final int MIN_RADIX_LENGTH = 1 << 10;
  private static final int MAX_RADIX_LENGTH = 1 << 15;
  private static final int MAX_DIGIT_BITS = 11;

  private long[] scratch = new long[0];
  private int[] digitStarts = new int[0];

  /** Sorts the entries from {@code start} up to {@code end} by {@code keyBits} above the row's. */
  void sortEntries(long[] entries, int start, int end, int rowBits, int keyBits) {
    int length = end - start;
    if (length < MIN_RADIX_LENGTH || length > MAX_RADIX_LENGTH) {
      PreemptibleSort.sortLongs(entries, start, end);
      return;
    }
    if (scratch.length < length) {
      scratch = new long[length];
      digitStarts = new int[1 << MAX_DIGIT_BITS];
    }
    int passCount = Math.ceilDiv(keyBits, MAX_DIGIT_BITS);
    for (int pass = 0; pass < passCount; pass++) {
      int digitBits = Math.ceilDiv(keyBits, passCount);
      int shift = rowBits + pass * digitBits;
      if (pass % 2 == 0) {
        sortByDigit(entries, start, scratch, 0, length, shift, digitBits);
      } else {
        sortByDigit(scratch, 0, entries, start, length, shift, digitBits);
      }
    }
    if (passCount % 2 == 1) {
      System.arraycopy(scratch, 0, entries, start, length);
    }
  }

  private void sortByDigit(
      long[] input,
      int inputStart,
      long[] output,
      int outputStart,
      int length,
      int shift,
      int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] starts = digitStarts;
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = inputStart; i < inputStart + length; i++) {
      starts[(int) (input[i] >>> shift) & mask]++;
    }
    for (int digit = 0, position = outputStart; digit <= mask; digit++) {
      int count = starts[digit];
      starts[digit] = position;
      position += count;
    }
    for (int i = inputStart; i < inputStart + length; i++) {
      output[starts[(int) (input[i] >>> shift) & mask]++] = input[i];
    }
  }
}
