package dev.trivet.execution.join;

import dev.trivet.columnar.KeyHasher;
import java.util.stream.LongStream;

/**
 * A Bloom filter of key hashes. All of a key's bits lie in one word, so a test costs one cache
 * miss, and they are a rotation of a precomputed pattern, so it costs few instructions.
 */
final class BloomFilter extends KeySet {
  private static final int BITS_PER_KEY = 12;

  /** A sparse filter is cheap while it fits the first-level cache, and passes almost nothing. */
  private static final int SMALL_BITS_PER_KEY = 64;

  private static final int MAX_SMALL_BITS = 1 << 17;
  private static final int PATTERN_COUNT = 256;
  private static final long[] PATTERNS =
      LongStream.rangeClosed(1, PATTERN_COUNT)
          .map(KeyHasher::mix)
          .map(hash -> 1L | 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12))
          .toArray();

  BloomFilter(long keyCount) {
    super(
        Math.max(keyCount * BITS_PER_KEY, Math.min(keyCount * SMALL_BITS_PER_KEY, MAX_SMALL_BITS)));
  }

  @Override
  void testKeys(long[] hashes, int count, int[] flags) {
    long[] input = words;
    findWordIndexes(hashes, count, input.length, flags);
    for (int i = 0; i < count; i++) {
      flags[i] = Long.numberOfTrailingZeros(getMask(hashes[i]) & ~input[flags[i]]) >>> 6;
    }
  }

  @Override
  void locateKeys(long[] hashes, int count, int[] wordIndexes) {
    findWordIndexes(hashes, count, words.length, wordIndexes);
    for (int i = 0; i < count; i++) {
      hashes[i] = getMask(hashes[i]);
    }
  }

  private static void findWordIndexes(long[] hashes, int count, long wordCount, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = getWordIndex(hashes[i], wordCount);
    }
  }

  /** Uses the low half of the hash, because the high bits are constant within a bucket. */
  private static int getWordIndex(long hash, long wordCount) {
    return (int) (((hash & 0xFFFF_FFFFL) * wordCount) >>> 32);
  }

  private static long getMask(long hash) {
    return Long.rotateLeft(PATTERNS[(int) (hash >>> 32) & (PATTERN_COUNT - 1)], (int) hash);
  }
}
