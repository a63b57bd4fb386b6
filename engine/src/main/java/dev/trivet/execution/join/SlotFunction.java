package dev.trivet.execution.join;

import java.util.Arrays;

/**
 * Maps key codes to the slots of a directory. Slots are unsigned. A code that no row can have maps
 * to {@link #slotCount}.
 */
sealed interface SlotFunction {
  long MAX_SLOT_COUNT = (1L << Integer.SIZE) - (1 << 20);
  long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  long slotCount();

  void findSlots(long[] codes, int count, int[] slots);

  /** Returns a hash of 32 bits. */
  private static long computeHash(long code) {
    long hash = code * HASH_MULTIPLIER;
    return ((hash ^ (hash >>> 32)) * HASH_MULTIPLIER) >>> 32;
  }

  /**
   * The slot is the code's distance from {@code minimumCode}, shifted left by {@code shift}, so
   * equal slots mean equal codes.
   */
  record Direct(long minimumCode, long slotCount, int shift) implements SlotFunction {
    @Override
    public void findSlots(long[] codes, int count, int[] slots) {
      subtractMinimum(codes, count, minimumCode, slotCount >>> shift, slots);
      for (int i = 0; shift > 0 && i < count; i++) {
        slots[i] <<= shift;
      }
    }

    private static void subtractMinimum(
        long[] codes, int count, long minimumCode, long codeCount, int[] slots) {
      for (int i = 0; i < count; i++) {
        long slot = codes[i] - minimumCode;
        long outside = (slot | (codeCount - slot)) >> (Long.SIZE - 1);
        slots[i] = (int) ((slot & ~outside) | (codeCount & outside));
      }
    }
  }

  /**
   * The entry is the code's distance from {@code minimumCode}, shifted right by a positive {@code
   * shift}, and the slot within it is a hash. That spreads a hash partition of dense keys evenly,
   * and rows that arrive in the order of their keys access the table sequentially.
   */
  record Scaled(long minimumCode, long slotCount, int shift) implements SlotFunction {
    @Override
    public void findSlots(long[] codes, int count, int[] slots) {
      long minimum = minimumCode;
      long limit = slotCount;
      long lastEntry = (slotCount >>> RankDirectory.ENTRY_SHIFT) - 1;
      int distance = shift;
      for (int i = 0; i < count; i++) {
        long entry = (codes[i] - minimum) >>> distance;
        long hash = (codes[i] * HASH_MULTIPLIER) >>> (Long.SIZE - RankDirectory.ENTRY_SHIFT);
        long slot = (entry << RankDirectory.ENTRY_SHIFT) | hash;
        long outside = (lastEntry - entry) >> (Long.SIZE - 1);
        slots[i] = (int) ((slot & ~outside) | (limit & outside));
      }
    }
  }

  /** The slot is a hash of the code. */
  record Hashed(long slotCount) implements SlotFunction {
    @Override
    public void findSlots(long[] codes, int count, int[] slots) {
      long limit = slotCount;
      for (int i = 0; i < count; i++) {
        long slot = (computeHash(codes[i]) * limit) >>> 32;
        long outside = codes[i] >> (Long.SIZE - 1);
        slots[i] = (int) ((slot & ~outside) | (limit & outside));
      }
    }
  }

  /**
   * Each range of codes has adjacent slots of its own, within which the slot is a hash. Probes that
   * arrive in the rough order of their keys, as those of time-ordered tables do, then read only a
   * part of a large table at a time, and that part stays cached.
   */
  final class Ranged implements SlotFunction {
    private final long minimumCode;
    private final int rangeShift;

    /** Each range's first slot in the high half and its slot count in the low one. */
    private final long[] ranges;

    /**
     * Range {@code i} starts {@code i << rangeShift} above {@code minimumCode}; the shift is
     * positive.
     */
    Ranged(long minimumCode, int rangeShift, long[] rangeSlotCounts) {
      this.minimumCode = minimumCode;
      this.rangeShift = rangeShift;
      ranges = Arrays.copyOf(rangeSlotCounts, rangeSlotCounts.length + 1);
      long firstSlot = 0;
      for (int i = 0; i < ranges.length; i++) {
        long count = ranges[i];
        ranges[i] |= firstSlot << Integer.SIZE;
        firstSlot += count;
      }
    }

    @Override
    public long slotCount() {
      return ranges[ranges.length - 1] >>> Integer.SIZE;
    }

    @Override
    public void findSlots(long[] codes, int count, int[] slots) {
      hashCodes(codes, count, slots);
      scaleHashes(codes, count, minimumCode, rangeShift, ranges, slots);
    }

    private static void hashCodes(long[] codes, int count, int[] hashes) {
      for (int i = 0; i < count; i++) {
        hashes[i] = (int) computeHash(codes[i]);
      }
    }

    /** Replaces each hash with its slot. */
    private static void scaleHashes(
        long[] codes, int count, long minimumCode, int shift, long[] ranges, int[] hashes) {
      for (int i = 0; i < count; i++) {
        long range = ranges[(int) Math.min((codes[i] - minimumCode) >>> shift, ranges.length - 1)];
        long scaledHash = Integer.toUnsignedLong(hashes[i]) * (range & 0xFFFF_FFFFL);
        hashes[i] = (int) (range >>> 32) + (int) (scaledHash >>> 32);
      }
    }
  }
}
