package dev.trivet.execution.aggregation;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A map from tags to dense group numbers. A tag is a whole packed key or a hash of one.
 *
 * <p>While an array over all possible tags is small, or no more than twice the size of a hash
 * table, the tag is the array index. Otherwise each slot of a linear-probing table, at most half
 * full, holds a tag and its group in one long, so a lookup touches one cache line.
 */
final class GroupIndex {
  static final int ABSENT = -1;
  static final int MAX_TAG_BITS = 38;
  private static final int GROUP_BITS = Long.SIZE - MAX_TAG_BITS;
  static final int MAX_GROUP_COUNT = 1 << (GROUP_BITS - 1);

  private static final long GROUP_MASK = (1L << GROUP_BITS) - 1;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MIN_DIRECT_LENGTH = 1 << 16;

  private final int tagBits;
  private final boolean areTagsUnique;

  // Both forms hold each group number plus one, so that 0 is an empty slot. One of them is empty.
  private int[] directSlots = new int[0];
  private long[] slots = new long[0];
  private int shift;
  private int groupCount;

  GroupIndex(int tagBits, boolean areTagsUnique) {
    this.tagBits = tagBits;
    this.areTagsUnique = areTagsUnique;
  }

  int getGroupCount() {
    return groupCount;
  }

  long getRetainedBytes() {
    return (long) directSlots.length * Integer.BYTES + (long) slots.length * Long.BYTES;
  }

  /** Makes room for {@code capacity} groups, a power of two. */
  void grow(int capacity) {
    if (directSlots.length > 0) {
      return;
    }
    long[] oldSlots = slots;
    boolean isDirect = areTagsUnique && 1L << tagBits <= Math.max(MIN_DIRECT_LENGTH, 8L * capacity);
    directSlots = new int[isDirect ? 1 << tagBits : 0];
    slots = new long[isDirect ? 0 : 2 * capacity];
    shift = Long.numberOfLeadingZeros(capacity);
    for (long entry : oldSlots) {
      if (entry != 0 && isDirect) {
        directSlots[(int) (entry >>> GROUP_BITS)] = (int) (entry & GROUP_MASK);
      } else if (entry != 0) {
        int slot = getHomeSlot(entry >>> GROUP_BITS);
        while (slots[slot] != 0) {
          slot = getNextSlot(slot);
        }
        slots[slot] = entry;
      }
    }
  }

  void clear() {
    Arrays.fill(directSlots, 0);
    Arrays.fill(slots, 0);
    groupCount = 0;
  }

  /**
   * Sets each row's group to one with the row's tag. An unknown tag gets a new group if {@code
   * canAdd}, and otherwise {@link #ABSENT}.
   *
   * @return the number of new groups, whose first rows are then at the start of {@code newRows}
   */
  int lookUp(long[] tags, int rowCount, boolean canAdd, int[] groups, int[] newRows) {
    int firstNewGroup = groupCount;
    boolean isDirect = directSlots.length > 0;
    int signs =
        isDirect ? readDirectSlots(tags, rowCount, groups) : readHomeSlots(tags, rowCount, groups);
    int missCount = signs < 0 ? selectMisses(groups, rowCount, newRows) : 0;
    for (int i = 0; i < missCount; i++) {
      int row = newRows[i];
      // Until the tag turns out to be known, this row is the next new group's first.
      newRows[groupCount - firstNewGroup] = row;
      groups[row] = isDirect ? probeDirect((int) tags[row], canAdd) : probe(tags[row], canAdd);
    }
    return groupCount - firstNewGroup;
  }

  /** Looks up one key whose tag it shares with another key. */
  int lookUpCollision(long tag, IntPredicate hasKey, boolean canAdd) {
    int slot = getHomeSlot(tag);
    for (; slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] >>> GROUP_BITS == tag && hasKey.test(getGroup(slots[slot]))) {
        return getGroup(slots[slot]);
      }
    }
    return canAdd ? addGroup(slot, tag) : ABSENT;
  }

  /** Returns a negative number if any row missed. */
  private int readDirectSlots(long[] tags, int rowCount, int[] groups) {
    int[] table = directSlots;
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      int group = table[(int) tags[row]] - 1;
      groups[row] = group;
      signs |= group;
    }
    return signs;
  }

  /** No branch or store address depends on a slot, so the cache misses of many rows overlap. */
  private int readHomeSlots(long[] tags, int rowCount, int[] groups) {
    long[] table = slots;
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      long tag = tags[row];
      long entry = table[getHomeSlot(tag)];
      int group = getGroup(entry) | (int) (-((entry >>> GROUP_BITS) ^ tag) >> 63);
      groups[row] = group;
      signs |= group;
    }
    return signs;
  }

  private static int selectMisses(int[] groups, int rowCount, int[] missedRows) {
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      missedRows[missCount] = row;
      missCount += groups[row] >>> 31;
    }
    return missCount;
  }

  private int probeDirect(int tag, boolean canAdd) {
    if (directSlots[tag] == 0 && canAdd) {
      directSlots[tag] = ++groupCount;
    }
    return directSlots[tag] - 1;
  }

  private int probe(long tag, boolean canAdd) {
    int slot = getHomeSlot(tag);
    for (; slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] >>> GROUP_BITS == tag) {
        return getGroup(slots[slot]);
      }
    }
    return canAdd ? addGroup(slot, tag) : ABSENT;
  }

  private int addGroup(int slot, long tag) {
    slots[slot] = (tag << GROUP_BITS) | ++groupCount;
    return groupCount - 1;
  }

  private int getHomeSlot(long tag) {
    return (int) ((tag * MULTIPLIER) >>> shift);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private static int getGroup(long entry) {
    return (int) (entry & GROUP_MASK) - 1;
  }
}
