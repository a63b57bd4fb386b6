package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/**
 * Sorts the row numbers of one batch, most significant key first.
 *
 * <p>Each step packs the differing high bits of a range's key prefixes above the row numbers, sorts
 * those longs, and refines each run of ties. Further keys of longs join a step while they fit. Rows
 * are compared one by one only in short runs.
 */
public final class RowSorter {
  public static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

  private static final int MIN_PREFIX_SORT_LENGTH = 8;

  /** In a shorter range, reading a key that no tie may need costs more than it can save. */
  private static final int MIN_MULTIPLE_KEY_LENGTH = 256;

  /** Bounds the recursion, which long common string prefixes and many keys deepen. */
  private static final int MAX_DEPTH = 48;

  private final Batch batch;
  private final RowOrder order;
  private final Runnable checkpoint;
  private final int[] rows;
  private final long[] entries;
  private final int rowBits;
  private final EntrySorter entrySorter;

  public RowSorter(Batch batch, RowOrder order, Runnable checkpoint) {
    this.batch = batch;
    this.order = order;
    this.checkpoint = checkpoint;
    rows = new int[batch.rowCount()];
    entries = new long[batch.rowCount()];
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(batch.rowCount());
    entrySorter = new EntrySorter(entries, rowBits);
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
    if (end - start >= Batch.DEFAULT_ROW_COUNT) {
      checkpoint.run();
    }
    int prefixBits = packPrefixes(start, end, order.keys()[keyIndex], offset);
    int droppedBits = Math.max(0, prefixBits + rowBits - (Long.SIZE - 1));
    int lastKeyIndex = appendKeys(start, end, keyIndex, Long.SIZE - 1 - rowBits - prefixBits);
    for (int i = start; i < end; i++) {
      entries[i] = ((entries[i] >>> droppedBits) << rowBits) | rows[i];
    }
    entrySorter.sortRange(start, end);
    long rowMask = (1L << rowBits) - 1;
    for (int i = start; i < end; i++) {
      rows[i] = (int) (entries[i] & rowMask);
    }
    int tieStart = start;
    for (int i = start + 1; i <= end; i++) {
      if (i < end && (entries[i] ^ entries[tieStart]) <= rowMask) {
        continue;
      }
      if (i - tieStart > 1 && droppedBits > 0) {
        sortByPrefix(tieStart, i, keyIndex, offset, depth + 1);
      } else if (i - tieStart > 1) {
        sortEqualPrefixes(tieStart, i, lastKeyIndex, offset, depth + 1);
      }
      tieStart = i;
    }
  }

  /**
   * Fills the range's entries with each prefix's distance from the lowest, and returns their bits.
   */
  private int packPrefixes(int start, int end, RowOrder.Key key, int offset) {
    Vector vector = batch.getColumn(key.index());
    long inversion = key.descending() ? -1 : 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long[] values = key.type().isOrderedLong() ? ((LongVector) vector).values() : null;
    for (int i = start; i < end; i++) {
      long prefix =
          inversion
              ^ (values != null
                  ? values[rows[i]]
                  : KeyPrefixes.getPrefix(key.type(), vector, rows[i], offset));
      entries[i] = prefix;
      minimum = Math.min(minimum, prefix);
      maximum = Math.max(maximum, prefix);
    }
    for (int i = start; i < end; i++) {
      entries[i] -= minimum;
    }
    return Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
  }

  /** Appends whole keys after {@code keyIndex} to the entries, and returns the last one's index. */
  private int appendKeys(int start, int end, int keyIndex, int maxBits) {
    RowOrder.Key[] keys = order.keys();
    if (end - start < MIN_MULTIPLE_KEY_LENGTH || !keys[keyIndex].type().isLong()) {
      return keyIndex;
    }
    int next = keyIndex + 1;
    for (int freeBits = maxBits; freeBits > 0 && next < keys.length; next++) {
      Vector vector = batch.getColumn(keys[next].index());
      if (!keys[next].type().isOrderedLong() || vector.nulls() != null) {
        break;
      }
      freeBits -=
          appendValues(
              start, end, ((LongVector) vector).values(), keys[next].descending(), freeBits);
      if (freeBits < 0) {
        break;
      }
    }
    return next - 1;
  }

  /** Returns the bits that the values need. If they exceed {@code maxBits}, appends nothing. */
  private int appendValues(int start, int end, long[] values, boolean descending, int maxBits) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      minimum = Math.min(minimum, values[rows[i]]);
      maximum = Math.max(maximum, values[rows[i]]);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    for (int i = start; bits <= maxBits && i < end; i++) {
      long value = values[rows[i]];
      entries[i] = (entries[i] << bits) | (descending ? maximum - value : value - minimum);
    }
    return bits;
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

  private void sortByComparator(int start, int end, int keyIndex) {
    int[] sorted =
        Arrays.stream(rows, start, end)
            .boxed()
            .sorted((left, right) -> compare(keyIndex, left, right))
            .mapToInt(Integer::intValue)
            .toArray();
    System.arraycopy(sorted, 0, rows, start, sorted.length);
  }

  private int compare(int firstKey, int leftRow, int rightRow) {
    return order.compareFrom(firstKey, batch, leftRow, batch, rightRow);
  }
}
