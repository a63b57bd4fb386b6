package dev.trivet.benchmark.siltmark;

/** Random numbers that are addressed by a key: SplitMix64, read at any position. */
public record RandomStream(long offset) {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** Returns a stream that is independent of this one, and of those with other names. */
  public RandomStream createStream(String name) {
    return new RandomStream(drawBits(name.hashCode()));
  }

  public long drawBits(long key) {
    return mixBits(offset + key * GOLDEN_RATIO);
  }

  /** Returns a uniform value from 0 to before {@code bound}. */
  public long drawLong(long key, long bound) {
    return Math.unsignedMultiplyHigh(drawBits(key), bound);
  }

  public int drawInt(long key, int bound) {
    return (int) drawLong(key, bound);
  }

  /** Returns a bijection of {@code value} in which each bit depends on all of the input. */
  public static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
