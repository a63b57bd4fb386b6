package dev.trivet.execution.join;

/**
 * Maps key codes to the slots of a directory. A code that no row can have maps to {@code
 * slotCount}.
 *
 * @param isDirect whether the slot is the code's distance from {@code minimumCode}, so that equal
 *     slots mean equal codes
 */
record SlotFunction(long minimumCode, int slotCount, boolean isDirect) {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Returns the direct function if {@code codeRange} is at most {@code maxDirectSlotCount}. */
  static SlotFunction create(
      long minimumCode, long codeRange, long maxDirectSlotCount, long hashSlotCount) {
    boolean isDirect = codeRange <= Math.min(maxDirectSlotCount, Integer.MAX_VALUE / 2);
    long slotCount = isDirect ? codeRange : Math.min(hashSlotCount, Integer.MAX_VALUE / 2);
    return new SlotFunction(minimumCode, (int) slotCount, isDirect);
  }

  void findSlots(long[] codes, int count, int[] slots) {
    if (isDirect) {
      subtractMinimum(codes, count, minimumCode, slotCount, slots);
    } else {
      hashCodes(codes, count, slotCount, slots);
    }
  }

  private static void subtractMinimum(
      long[] codes, int count, long minimumCode, long slotCount, int[] slots) {
    for (int i = 0; i < count; i++) {
      long slot = codes[i] - minimumCode;
      long outside = (slot | (slotCount - slot)) >> (Long.SIZE - 1);
      slots[i] = (int) ((slot & ~outside) | (slotCount & outside));
    }
  }

  private static void hashCodes(long[] codes, int count, long slotCount, int[] slots) {
    for (int i = 0; i < count; i++) {
      long hash = codes[i] * MULTIPLIER;
      long slot = ((((hash ^ (hash >>> 32)) * MULTIPLIER) >>> 32) * slotCount) >>> 32;
      long outside = codes[i] >> (Long.SIZE - 1);
      slots[i] = (int) ((slot & ~outside) | (slotCount & outside));
    }
  }
}
