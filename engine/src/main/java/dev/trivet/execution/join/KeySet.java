package dev.trivet.execution.join;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** A superset of a runtime filter's keys, in which each key sets bits of one word. */
abstract sealed class KeySet permits KeyBitmap, BloomFilter, KeyRange {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  final long[] words;

  KeySet(long bitCount) {
    words = new long[Math.toIntExact(bitCount / Long.SIZE + 1)];
  }

  /** Sets each flag to 1 if its key may be in the set, and otherwise to 0. */
  abstract void testKeys(long[] keys, int count, int[] flags);

  /** Outputs the index of each key's word, and replaces the key with its bits. */
  abstract void locateKeys(long[] keys, int count, int[] wordIndexes);

  /** Adds {@code keys}, and overwrites both arrays. */
  final void addKeys(long[] keys, int count, int[] wordIndexes, boolean isConcurrent) {
    locateKeys(keys, count, wordIndexes);
    if (!isConcurrent) {
      for (int i = 0; i < count; i++) {
        words[wordIndexes[i]] |= keys[i];
      }
      return;
    }
    // Atomic instructions do not overlap their cache misses, so plain loads come first.
    for (int i = 0; i < count; i++) {
      keys[i] &= ~words[wordIndexes[i]];
    }
    for (int i = 0; i < count; i++) {
      if (keys[i] != 0) {
        long _ = (long) WORD.getAndBitwiseOr(words, wordIndexes[i], keys[i]);
      }
    }
  }

  final long getRetainedBytes() {
    return (long) words.length * Long.BYTES;
  }
}
