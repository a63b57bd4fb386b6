package dev.trivet.execution.join;

import java.util.concurrent.atomic.AtomicLongArray;

/** One bit for each row of a probe file: whether it has matched. Any threads may use it at once. */
final class ProbeMatches {
  private final AtomicLongArray words;

  /** With a {@code rowCount} of 0 it records nothing. */
  ProbeMatches(long rowCount) {
    words = new AtomicLongArray(Math.toIntExact(Math.ceilDiv(rowCount, Long.SIZE)));
  }

  boolean[] getFlags(long firstRow, int rowCount) {
    boolean[] flags = new boolean[rowCount];
    for (int i = 0; i < rowCount && words.length() > 0; i++) {
      long row = firstRow + i;
      flags[i] = (words.get((int) (row / Long.SIZE)) & (1L << row)) != 0;
    }
    return flags;
  }

  void addFlags(long firstRow, boolean[] flags) {
    long bits = 0;
    for (int i = 0; i < flags.length && words.length() > 0; i++) {
      long row = firstRow + i;
      bits |= (flags[i] ? 1L : 0L) << row;
      if ((row + 1) % Long.SIZE == 0 || i == flags.length - 1) {
        words.accumulateAndGet((int) (row / Long.SIZE), bits, (word, added) -> word | added);
        bits = 0;
      }
    }
  }
}
