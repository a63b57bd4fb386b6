package dev.trivet.execution.join;

/** All values between two inclusive bounds. */
final class KeyRange extends KeySet {
  private final long minimum;
  private final long maximum;

  KeyRange(long minimum, long maximum) {
    super(0);
    this.minimum = minimum;
    this.maximum = maximum;
  }

  @Override
  void testKeys(long[] keys, int count, int[] flags) {
    for (int i = 0; i < count; i++) {
      flags[i] = keys[i] >= minimum && keys[i] <= maximum ? 1 : 0;
    }
  }

  @Override
  void locateKeys(long[] keys, int count, int[] wordIndexes) {
    throw new UnsupportedOperationException("a range has no bits to set");
  }
}
