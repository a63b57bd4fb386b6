package dev.trivet.execution.aggregation;

import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.HeapFootprint;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * A map from tags to dense group numbers. A tag is a whole packed key or a hash of one.
 *
 * <p>While an array over all possible tags is small, or no more than twice the size of a hash
 * table, the tag is the array index. Otherwise the tags are in one {@link SlotTable}, or after
 * {@link #partition} in one for each partition. A lookup is then fastest if its rows share one.
 */
final class GroupIndex {
  static final int ABSENT = -1;
  static final int MAX_TAG_BITS = Long.SIZE - SlotTable.GROUP_BITS;
  static final int MAX_GROUP_COUNT = 1 << (SlotTable.GROUP_BITS - 1);
  static final int PARTITION_COUNT = 64;
  static final int MIN_DIRECT_BITS = 16;

  /** A sparse array occupies no more of the cache than a hash table, but it takes more memory. */
  private static final int MAX_SPARSE_LENGTH = 1 << 20;

  /** Fewer misses do not repay the rounds of {@link SlotTable#findOrAddAll}. */
  private static final int MIN_BULK_MISS_COUNT = 64;

  private final int tagBits;
  private final boolean areTagsUnique;
  private final FlagSelector missSelector = new FlagSelector();

  /** Each tag's group number plus one. Either this or {@link #tables} is empty. */
  private int[] directSlots = new int[0];

  private SlotTable[] tables = {new SlotTable()};
  private int groupCount;

  GroupIndex(int tagBits, boolean areTagsUnique) {
    this.tagBits = tagBits;
    this.areTagsUnique = areTagsUnique;
  }

  /** The multiplier differs from that of {@link SlotTable}, so a partition uses all its slots. */
  static int getPartition(long tag) {
    return (int) ((tag * 0xD6E8FEB86659FD93L) >>> Long.numberOfLeadingZeros(PARTITION_COUNT - 1));
  }

  int getGroupCount() {
    return groupCount;
  }

  boolean isPartitioned() {
    return tables.length > 1;
  }

  boolean isDirect() {
    return directSlots.length > 0;
  }

  long getRetainedBytes() {
    long bytes = HeapFootprint.getArrayBytes(directSlots);
    for (SlotTable table : tables) {
      bytes += table.getRetainedBytes();
    }
    return bytes;
  }

  /** Changes to an array if that suits {@code capacity} groups, unless it is partitioned. */
  void grow(int capacity) {
    if (getNewArrayBytes(capacity) > 0) {
      convertToArray();
    }
  }

  /** Returns the size of the array that {@link #grow} would create, or 0. */
  long getNewArrayBytes(int capacity) {
    return canUseArray(Math.max(1 << MIN_DIRECT_BITS, 8L * capacity))
        ? HeapFootprint.getArrayBytes(1L << tagBits, Integer.BYTES)
        : 0;
  }

  /** Like {@link #grow} for a sparser array, if {@code memoryReserver} accepts its bytes. */
  void trySparseArray(int capacity, LongPredicate memoryReserver) {
    if (canUseArray(Math.min(32L * capacity, MAX_SPARSE_LENGTH))
        && memoryReserver.test(HeapFootprint.getArrayBytes(1L << tagBits, Integer.BYTES))) {
      convertToArray();
    }
  }

  private boolean canUseArray(long maxLength) {
    return tables.length == 1 && areTagsUnique && 1L << tagBits <= maxLength;
  }

  private void convertToArray() {
    directSlots = new int[1 << tagBits];
    tables[0].forEachEntry((tag, group) -> directSlots[(int) tag] = group + 1);
    tables = new SlotTable[0];
  }

  /** Distributes the only hash table over {@link #PARTITION_COUNT} tables. */
  void partition() {
    SlotTable whole = tables[0];
    tables = new SlotTable[PARTITION_COUNT];
    Arrays.setAll(tables, _ -> new SlotTable());
    whole.forEachEntry((tag, group) -> getTable(tag).add(tag, group));
  }

  void clear() {
    Arrays.fill(directSlots, 0);
    for (SlotTable table : tables) {
      table.clear();
    }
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
    boolean isDirect = isDirect();
    // A row of another partition than the first row's misses here, and is found below.
    int signs =
        isDirect
            ? readDirectSlots(tags, rowCount, groups)
            : getTable(tags[0]).readHomeSlots(tags, rowCount, groups);
    int missCount = signs < 0 ? selectMisses(groups, rowCount, newRows) : 0;
    if (canAdd && tables.length == 1 && missCount >= MIN_BULK_MISS_COUNT) {
      groupCount += tables[0].findOrAddAll(tags, newRows, missCount, groups, groupCount);
      return groupCount - firstNewGroup;
    }
    for (int i = 0; i < missCount; i++) {
      int row = newRows[i];
      // Until the tag turns out to be known, this row is the next new group's first.
      newRows[groupCount - firstNewGroup] = row;
      long tag = tags[row];
      int newGroup = canAdd ? groupCount : ABSENT;
      groups[row] =
          countGroup(
              isDirect ? probeDirect((int) tag, newGroup) : getTable(tag).findOrAdd(tag, newGroup));
    }
    return groupCount - firstNewGroup;
  }

  /** Looks up one key whose tag it shares with another key. */
  int lookUpCollision(long tag, IntPredicate hasKey, boolean canAdd) {
    return countGroup(getTable(tag).findOrAdd(tag, hasKey, canAdd ? groupCount : ABSENT));
  }

  private SlotTable getTable(long tag) {
    return tables[getPartition(tag) & (tables.length - 1)];
  }

  private int countGroup(int group) {
    if (group == groupCount) {
      groupCount++;
    }
    return group;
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

  private int selectMisses(int[] groups, int rowCount, int[] missedRows) {
    byte[] flags = missSelector.getFlags(rowCount);
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) (groups[row] >>> 31);
    }
    return missSelector.selectRows(rowCount, missedRows);
  }

  private int probeDirect(int tag, int newGroup) {
    if (directSlots[tag] == 0) {
      directSlots[tag] = newGroup + 1;
    }
    return directSlots[tag] - 1;
  }
}
