package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/**
 * Sorts the row numbers of one batch, most significant key first.
 *
 * <p>Each step packs the differing high bits of a range's key prefixes above the row numbers, with
 * those of the next keys while they fit, sorts those longs, and refines each run of ties. Rows are
 * compared one by one only in short runs.
 */
public final class RowSorter {
  public static final int BYTES_PER_ROW = Integer.BYTES + Long.BYTES;

  private static final int MIN_PREFIX_SORT_LENGTH = 8;

  /** Bounds the recursion, which long common string prefixes and many keys deepen. */
  private static final int MAX_DEPTH = 48;

  private final Batch batch;
  private final RowOrder order;
  private final Runnable checkpoint;
  private final int[] rows;
  private final long[] entries;
  private final int rowBits;
  private final EntrySorter entrySorter = new EntrySorter();
  private int uncheckedRowCount;

  /** Entries have {@code keyBits} bits, with whole prefixes of the keys before {@code keyEnd}. */
  private record Packing(int keyBits, int keyEnd) {}

  public RowSorter(Batch batch, RowOrder order, Runnable checkpoint) {
    this.batch = batch;
    this.order = order;
    this.checkpoint = checkpoint;
    rows = new int[batch.rowCount()];
    entries = new long[batch.rowCount()];
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(batch.rowCount());
  }

  int[] sort() {
    Arrays.setAll(rows, row -> row);
    sortByKey(0, rows.length, 0, 0);
    return rows;
  }

  /**
   * Sorts by each row's entry of {@code groups}, and then each group that has {@code minRowCount}.
   *
   * @param groupEnds zeros, one for each group number. Receives the groups' ends in the result.
   */
  public int[] sortGroups(int[] groups, int[] groupEnds, int minRowCount) {
    for (int row = 0; row < rows.length; row++) {
      groupEnds[groups[row]]++;
    }
    for (int group = 0, start = 0; group < groupEnds.length; group++) {
      start += groupEnds[group];
      groupEnds[group] = start - groupEnds[group];
    }
    for (int row = 0; row < rows.length; row++) {
      rows[groupEnds[groups[row]]++] = row;
    }
    for (int group = 0, start = 0; group < groupEnds.length; start = groupEnds[group++]) {
      if (group % Batch.DEFAULT_ROW_COUNT == 0) {
        checkpoint.run();
      }
      if (groupEnds[group] - start >= minRowCount) {
        sortByKey(start, groupEnds[group], 0, 0);
      }
    }
    return rows;
  }

  /** Sorts a range whose rows are equal in the keys before {@code keyIndex}. */
  private void sortByKey(int start, int end, int keyIndex, int depth) {
    if (keyIndex == order.keys().length || end - start < 2) {
      return;
    }
    RowOrder.Key key = order.keys()[keyIndex];
    boolean[] nulls = batch.getColumn(key.index()).nulls();
    if (nulls == null) {
      sortByPrefix(start, end, keyIndex, 0, depth);
      return;
    }
    int split = partition(start, end, nulls, key.nullsFirst());
    if (key.nullsFirst()) {
      sortByKey(start, split, keyIndex + 1, depth + 1);
      sortByPrefix(split, end, keyIndex, 0, depth);
    } else {
      sortByPrefix(start, split, keyIndex, 0, depth);
      sortByKey(split, end, keyIndex + 1, depth + 1);
    }
  }

  /** Sorts a range whose key is not NULL and, for a string, equal in its first offset bytes. */
  private void sortByPrefix(int start, int end, int keyIndex, int offset, int depth) {
    if (end - start < MIN_PREFIX_SORT_LENGTH) {
      sortByInsertion(start, end, keyIndex);
      return;
    }
    if (depth > MAX_DEPTH) {
      sortByComparator(start, end, keyIndex);
      return;
    }
    Packing packing = packPrefixes(start, end, keyIndex, offset);
    if (packing.keyEnd > keyIndex && order.keys()[keyIndex].type().isLong()) {
      packing = appendKeys(start, end, packing);
    }
    for (int i = start; i < end; i++) {
      entries[i] = (entries[i] << rowBits) | rows[i];
    }
    entrySorter.sortEntries(entries, start, end, rowBits, packing.keyBits);
    long rowMask = (1L << rowBits) - 1;
    for (int i = start; i < end; i++) {
      rows[i] = (int) (entries[i] & rowMask);
    }
    int tieStart = start;
    for (int i = start + 1; i <= end; i++) {
      if (i < end && (entries[i] ^ entries[tieStart]) <= rowMask) {
        continue;
      }
      if (i - tieStart > 1 && packing.keyEnd > keyIndex + 1) {
        sortByKey(tieStart, i, packing.keyEnd, depth + 1);
      } else if (i - tieStart > 1 && packing.keyEnd == keyIndex) {
        sortByPrefix(tieStart, i, keyIndex, offset, depth + 1);
      } else if (i - tieStart > 1) {
        sortEqualPrefixes(tieStart, i, keyIndex, offset, depth + 1);
      }
      tieStart = i;
    }
  }

  /** Sets the range's entries to as many high bits of their differing prefixes as fit. */
  private Packing packPrefixes(int start, int end, int keyIndex, int offset) {
    RowOrder.Key key = order.keys()[keyIndex];
    Vector vector = batch.getColumn(key.index());
    long inversion = key.descending() ? -1 : 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; ) {
      int stepEnd = i + Math.min(Batch.DEFAULT_ROW_COUNT, end - i);
      chargeRows(stepEnd - i);
      KeyPrefixes.readPrefixes(key.type(), vector, offset, rows, i, stepEnd, entries);
      for (; i < stepEnd; i++) {
        long prefix = entries[i] ^ inversion;
        entries[i] = prefix;
        minimum = Math.min(minimum, prefix);
        maximum = Math.max(maximum, prefix);
      }
    }
    int prefixBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int droppedBits = Math.max(0, prefixBits - getMaxKeyBits());
    for (int i = start; i < end; i++) {
      entries[i] = (entries[i] - minimum) >>> droppedBits;
    }
    return new Packing(prefixBits - droppedBits, droppedBits > 0 ? keyIndex : keyIndex + 1);
  }

  /** Appends the next keys to the entries while they are longs, the last one perhaps in part. */
  private Packing appendKeys(int start, int end, Packing packing) {
    int keyBits = packing.keyBits;
    int keyEnd = packing.keyEnd;
    for (; keyEnd < order.keys().length && keyBits < getMaxKeyBits(); keyEnd++) {
      RowOrder.Key key = order.keys()[keyEnd];
      Vector vector = batch.getColumn(key.index());
      if (!key.type().isOrderedLong() || vector.nulls() != null) {
        break;
      }
      chargeRows(end - start);
      long inversion = key.descending() ? -1 : 0;
      keyBits +=
          appendKey(
              start, end, ((LongVector) vector).values(), inversion, getMaxKeyBits() - keyBits);
      if (keyBits > getMaxKeyBits()) {
        return new Packing(getMaxKeyBits(), keyEnd);
      }
    }
    return new Packing(keyBits, keyEnd);
  }

  /** Appends up to {@code maxBits} high bits of a key, and returns how many differ in all. */
  private int appendKey(int start, int end, long[] values, long inversion, int maxBits) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      minimum = Math.min(minimum, values[rows[i]] ^ inversion);
      maximum = Math.max(maximum, values[rows[i]] ^ inversion);
    }
    int valueBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int keptBits = Math.min(valueBits, maxBits);
    for (int i = start; i < end; i++) {
      long code = (values[rows[i]] ^ inversion) - minimum;
      entries[i] = (entries[i] << keptBits) | (code >>> (valueBits - keptBits));
    }
    return valueBits;
  }

  private int getMaxKeyBits() {
    return Long.SIZE - 1 - rowBits;
  }

  private void sortEqualPrefixes(int start, int end, int keyIndex, int offset, int depth) {
    RowOrder.Key key = order.keys()[keyIndex];
    long prefix =
        KeyPrefixes.getPrefix(key.type(), batch.getColumn(key.index()), rows[start], offset);
    if (KeyPrefixes.isComplete(key.type(), prefix)) {
      sortByKey(start, end, keyIndex + 1, depth);
    } else if (key.type().isString()) {
      sortByPrefix(start, end, keyIndex, offset + KeyPrefixes.STRING_BYTES, depth);
    } else {
      sortByComparator(start, end, keyIndex);
    }
  }

  /** Moves the rows whose flag equals {@code firstFlag} to the front, and returns their end. */
  private int partition(int start, int end, boolean[] flags, boolean firstFlag) {
    int split = start;
    for (int i = start; i < end; i++) {
      int row = rows[i];
      if (flags[row] == firstFlag) {
        rows[i] = rows[split];
        rows[split++] = row;
      }
    }
    return split;
  }

  private void sortByInsertion(int start, int end, int keyIndex) {
    for (int i = start + 1; i < end; i++) {
      int row = rows[i];
      int target = i;
      for (; target > start && compare(keyIndex, rows[target - 1], row) > 0; target--) {
        rows[target] = rows[target - 1];
      }
      rows[target] = row;
    }
  }

  /** A merge sort, whose scratch space is the range's entries. */
  private void sortByComparator(int start, int end, int keyIndex) {
    if (end - start < MIN_PREFIX_SORT_LENGTH) {
      sortByInsertion(start, end, keyIndex);
      return;
    }
    int middle = (start + end) >>> 1;
    sortByComparator(start, middle, keyIndex);
    sortByComparator(middle, end, keyIndex);
    if (compare(keyIndex, rows[middle - 1], rows[middle]) <= 0) {
      return;
    }
    for (int i = start; i < middle; i++) {
      entries[i] = rows[i];
    }
    for (int left = start, right = middle, target = start; left < middle; target++) {
      boolean takesRight = right < end && compare(keyIndex, (int) entries[left], rows[right]) > 0;
      rows[target] = takesRight ? rows[right++] : (int) entries[left++];
    }
  }

  /** Runs a checkpoint for each batch of rows whose keys are read or compared. */
  private void chargeRows(int rowCount) {
    uncheckedRowCount += rowCount;
    if (uncheckedRowCount >= Batch.DEFAULT_ROW_COUNT) {
      uncheckedRowCount = 0;
      checkpoint.run();
    }
  }

  private int compare(int firstKey, int leftRow, int rightRow) {
    chargeRows(1);
    return order.compareFrom(firstKey, batch, leftRow, batch, rightRow);
  }
}
