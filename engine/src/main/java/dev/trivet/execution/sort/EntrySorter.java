package dev.trivet.execution.sort;

/**
 * Sorts non-negative longs by a range of their bits, most significant digit first. Comparisons of
 * random keys mispredict half their branches, so only short ranges are sorted by insertion.
 */
final class EntrySorter {
  private static final int MAX_INSERTION_LENGTH = 24;
  private static final int MAX_DIGIT_BITS = 11;

  private final long[] entries;
  private final int ignoredBits;
  private long[] scratch = new long[0];

  /** Entries that differ only in their low {@code ignoredBits} may stay in their order. */
  EntrySorter(long[] entries, int ignoredBits) {
    this.entries = entries;
    this.ignoredBits = ignoredBits;
  }

  void sortRange(int start, int end) {
    if (end - start <= MAX_INSERTION_LENGTH) {
      sortByInsertion(start, end);
      return;
    }
    int topBit = countUnsortedBits(start, end);
    if (topBit <= ignoredBits) {
      return;
    }
    int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(end - start);
    int shift = Math.max(ignoredBits, topBit - Math.min(lengthBits + 1, MAX_DIGIT_BITS));
    int[] digitEnds = distributeEntries(start, end, shift, 1 << (topBit - shift));
    // Adjacent short ranges share one pass of insertions.
    int shortStart = start;
    int digitStart = start;
    for (int digitEnd : digitEnds) {
      if (digitEnd - digitStart > MAX_INSERTION_LENGTH) {
        sortByInsertion(shortStart, digitStart);
        sortRange(digitStart, digitEnd);
        shortStart = digitEnd;
      }
      digitStart = digitEnd;
    }
    sortByInsertion(shortStart, end);
  }

  /** Returns the count of the bits up to the highest one that varies, or 0 for a sorted range. */
  private int countUnsortedBits(int start, int end) {
    long varyingBits = 0;
    long steps = 0;
    for (int i = start + 1; i < end; i++) {
      varyingBits |= entries[i] ^ entries[i - 1];
      steps |= entries[i] - entries[i - 1];
    }
    return steps >= 0 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(varyingBits);
  }

  /** A stable counting sort by one digit, which returns the end of each digit's entries. */
  private int[] distributeEntries(int start, int end, int shift, int digitCount) {
    int count = end - start;
    if (scratch.length < count) {
      scratch = new long[Math.min(entries.length, Math.max(count, 2 * scratch.length))];
    }
    long[] input = scratch;
    System.arraycopy(entries, start, input, 0, count);
    int[] positions = new int[digitCount];
    for (int i = 0; i < count; i++) {
      positions[(int) (input[i] >>> shift) & (positions.length - 1)]++;
    }
    for (int digit = 0, position = start; digit < digitCount; digit++) {
      position += positions[digit];
      positions[digit] = position - positions[digit];
    }
    for (int i = 0; i < count; i++) {
      entries[positions[(int) (input[i] >>> shift) & (positions.length - 1)]++] = input[i];
    }
    return positions;
  }

  private void sortByInsertion(int start, int end) {
    for (int i = start + 1; i < end; i++) {
      long entry = entries[i];
      int target = i;
      for (; target > start && entries[target - 1] > entry; target--) {
        entries[target] = entries[target - 1];
      }
      entries[target] = entry;
    }
  }
}
