package dev.trivet.execution.join;

/** An exact set of values from a narrow range. */
final class KeyBitmap implements KeyFilter.KeySet {
  private final SlotFunction.Direct slotFunction;

  /** The bit after the maximum is present and clear. */
  private final long[] bits;

  KeyBitmap(long minimum, long maximum, long[] values, int count) {
    slotFunction = new SlotFunction.Direct(minimum, maximum - minimum + 1, 0);
    bits = new long[(int) (slotFunction.slotCount() / Long.SIZE) + 1];
    for (int i = 0; i < count; i++) {
      long offset = values[i] - minimum;
      bits[(int) (offset >>> 6)] |= 1L << offset;
    }
  }

  @Override
  public void testKeys(long[] keys, int count, int[] flags) {
    slotFunction.findSlots(keys, count, flags);
    long[] words = bits;
    for (int i = 0; i < count; i++) {
      int slot = flags[i];
      flags[i] = (int) (words[slot >>> 6] >>> slot) & 1;
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) bits.length * Long.BYTES;
  }

  /** Returns whether the set has a value between two bounds within its range, inclusive. */
  boolean containsAny(long minimum, long maximum) {
    long first = minimum - slotFunction.minimumCode();
    long last = maximum - slotFunction.minimumCode();
    for (long word = first >>> 6; word <= last >>> 6; word++) {
      long low = word == first >>> 6 ? -1L << first : -1L;
      long high = word == last >>> 6 ? -1L >>> ~last : -1L;
      if ((bits[(int) word] & low & high) != 0) {
        return true;
      }
    }
    return false;
  }
}
