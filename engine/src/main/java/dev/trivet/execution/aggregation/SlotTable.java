package dev.trivet.execution.aggregation;

import dev.trivet.columnar.HeapFootprint;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A linear-probing map from tags to group numbers, at most half full. A slot holds a tag and its
 * group number plus one in one long, so a lookup touches one cache line and 0 is an empty slot.
 */
final class SlotTable {
  static final int GROUP_BITS = 26;
  private static final long GROUP_MASK = (1L << GROUP_BITS) - 1;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int INITIAL_LENGTH = 16;

  /** A smaller table is at most an eighth full, since a displaced tag mispredicts a branch. */
  private static final int MAX_SPARSE_LENGTH = 1 << 12;

  private long[] slots = new long[INITIAL_LENGTH];
  private int shift = Long.numberOfLeadingZeros(INITIAL_LENGTH - 1);
  private int size;
  private int[] pendingRows = new int[0];

  /** Receives the entries of a table. */
  interface EntryConsumer {
    void accept(long tag, int group);
  }

  long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(slots);
  }

  void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  void forEachEntry(EntryConsumer consumer) {
    for (long entry : slots) {
      if (entry != 0) {
        consumer.accept(entry >>> GROUP_BITS, getGroup(entry));
      }
    }
  }

  /**
   * Sets each row's group if its tag is in its home slot, and otherwise -1. No branch or store
   * address depends on a slot, so the cache misses of many rows overlap.
   *
   * @return a negative number if any row missed
   */
  int readHomeSlots(long[] tags, int rowCount, int[] groups) {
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

  /** Returns the first group with {@code tag}, or else adds and returns {@code newGroup}. */
  int findOrAdd(long tag, int newGroup) {
    int slot = getHomeSlot(tag);
    for (; slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] >>> GROUP_BITS == tag) {
        return getGroup(slots[slot]);
      }
    }
    return addAt(slot, tag, newGroup);
  }

  /** Like {@link #findOrAdd(long, int)}, among the groups that satisfy {@code hasKey}. */
  int findOrAdd(long tag, IntPredicate hasKey, int newGroup) {
    int slot = getHomeSlot(tag);
    for (; slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] >>> GROUP_BITS == tag && hasKey.test(getGroup(slots[slot]))) {
        return getGroup(slots[slot]);
      }
    }
    return addAt(slot, tag, newGroup);
  }

  /**
   * Sets the groups of the first {@code count} of {@code rows}, and numbers new tags from {@code
   * firstGroup}. Each round tries one more slot for the rows that remain, without a branch on its
   * contents. Equal tags take the same rounds, so a group's first row is the one that adds it.
   *
   * @return the number of new groups, whose first rows are then at the start of {@code rows}
   */
  int findOrAddAll(long[] tags, int[] rows, int count, int[] groups, int firstGroup) {
    while (size + count > slots.length / 2) {
      grow();
    }
    if (pendingRows.length < count) {
      pendingRows = new int[rows.length];
    }
    System.arraycopy(rows, 0, pendingRows, 0, count);
    int firstSize = size;
    for (int distance = 0, pendingCount = count; pendingCount > 0; distance++) {
      pendingCount =
          probeSlots(tags, pendingCount, distance, groups, rows, firstGroup, size - firstSize);
    }
    return size - firstSize;
  }

  /** One round of {@link #findOrAddAll}. Returns the number of rows that remain. */
  private int probeSlots(
      long[] tags,
      int count,
      int distance,
      int[] groups,
      int[] newRows,
      int firstGroup,
      int previousNewCount) {
    long[] table = slots;
    int[] pending = pendingRows;
    int newCount = previousNewCount;
    int remainingCount = 0;
    for (int i = 0; i < count; i++) {
      int row = pending[i];
      long tag = tags[row];
      int slot = (getHomeSlot(tag) + distance) & (table.length - 1);
      long entry = table[slot];
      long emptyMask = ((entry - 1) & ~entry) >> 63;
      entry |= ((tag << GROUP_BITS) | (firstGroup + newCount + 1)) & emptyMask;
      table[slot] = entry;
      groups[row] = getGroup(entry);
      newRows[newCount] = row;
      newCount -= (int) emptyMask;
      pending[remainingCount] = row;
      remainingCount += (int) (-((entry >>> GROUP_BITS) ^ tag) >>> 63);
    }
    size += newCount - previousNewCount;
    return remainingCount;
  }

  /** Adds an entry even if another has the same tag. */
  void add(long tag, int group) {
    addAt(findEmptySlot(tag), tag, group);
  }

  /** Adds nothing if {@code group} is {@link GroupIndex#ABSENT}. */
  private int addAt(int slot, long tag, int group) {
    if (group != GroupIndex.ABSENT) {
      slots[slot] = (tag << GROUP_BITS) | (group + 1);
      if (++size > slots.length >> (slots.length < MAX_SPARSE_LENGTH ? 3 : 1)) {
        grow();
      }
    }
    return group;
  }

  private void grow() {
    long[] entries = slots;
    // Compacting first avoids a mispredicted branch on each empty slot.
    int count = 0;
    for (long entry : entries) {
      entries[count] = entry;
      count += (int) ((entry | -entry) >>> 63);
    }
    slots = new long[2 * entries.length];
    shift--;
    for (int i = 0; i < count; i++) {
      slots[findEmptySlot(entries[i] >>> GROUP_BITS)] = entries[i];
    }
  }

  private int findEmptySlot(long tag) {
    int slot = getHomeSlot(tag);
    while (slots[slot] != 0) {
      slot = getNextSlot(slot);
    }
    return slot;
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
