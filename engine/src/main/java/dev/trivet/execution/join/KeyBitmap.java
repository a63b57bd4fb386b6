package dev.trivet.execution.join;

/** An exact set of values from a narrow range. */
final class KeyBitmap extends KeySet {
  private final SlotFunction.Direct slotFunction;

  KeyBitmap(long minimum, long maximum) {
    // The bit after the maximum is present and clear.
    super(maximum - minimum + 1);
    slotFunction = new SlotFunction.Direct(minimum, maximum - minimum + 1, 0);
  }

  @Override
  void testKeys(long[] keys, int count, int[] flags) {
    slotFunction.findSlots(keys, count, flags);
    long[] input = words;
    for (int i = 0; i < count; i++) {
      int slot = flags[i];
      flags[i] = (int) (input[slot >>> 6] >>> slot) & 1;
    }
  }

  @Override
  void locateKeys(long[] keys, int count, int[] wordIndexes) {
    for (int i = 0; i < count; i++) {
      long offset = keys[i] - slotFunction.minimumCode();
      wordIndexes[i] = (int) (offset >>> 6);
      keys[i] = 1L << offset;
    }
  }

  /** Returns whether the set has a value between two bounds within its range, inclusive. */
  boolean containsAny(long minimum, long maximum) {
    long first = minimum - slotFunction.minimumCode();
    long last = maximum - slotFunction.minimumCode();
    for (long word = first >>> 6; word <= last >>> 6; word++) {
      long low = word == first >>> 6 ? -1L << first : -1L;
      long high = word == last >>> 6 ? -1L >>> ~last : -1L;
      if ((words[(int) word] & low & high) != 0) {
        return true;
      }
    }
    return false;
  }
}
