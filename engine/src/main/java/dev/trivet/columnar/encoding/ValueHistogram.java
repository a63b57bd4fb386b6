package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts a column's non-NULL values in ascending <b>cells</b>, for {@link BinSelector} and {@link
 * RankEncoder}. A cell is one distinct value, unless the values are too many for ranks and none is
 * frequent: then it is a range of values. Only wide columns with frequent values need a sort.
 */
final class ValueHistogram {
  private static final int MAX_RANGE_CELL_BITS = 14;

  /** A range with a larger share of the rows may hide a value that deserves a bin. */
  private static final int MIN_ROWS_PER_RANGE_CELL_ROW = 1024;

  /** The most rows that chance puts into one range of a short column. */
  private static final int SMALL_CELL_ROW_COUNT = 32;

  private final long[] values;
  private final boolean @Nullable [] nulls;
  private final int rowCount;
  private final RadixSorter sorter;
  private final long origin;

  /** The count of the slots {@code (value - origin) >>> slotShift}, or 0 if the rows are sorted. */
  private int slotCount;

  private int slotShift;
  private int cellCount;
  private long[] minimums = {};
  private long[] maximums = {};

  /** The count of the values below each cell, and then of all values. */
  private int[] starts = {};

  /** Uses {@code sorter} until the last call of this object. */
  ValueHistogram(long[] values, boolean @Nullable [] nulls, int rowCount, RadixSorter sorter) {
    this.values = values;
    this.nulls = nulls;
    this.rowCount = rowCount;
    this.sorter = sorter;
    LongRange range = LongRange.compute(values, nulls, 0, rowCount);
    origin = range.minimum();
    if (Long.compareUnsigned(range.getSpan(), rowCount) < 0) {
      countValues((int) range.getSpan() + 1);
    } else if (rowCount < RankEncoder.MIN_ROW_COUNT || !tryCountRanges(range.getSpan())) {
      sortValues();
    }
  }

  /** Returns whether each cell is one distinct value. */
  boolean isExact() {
    return slotShift == 0;
  }

  int getCellCount() {
    return cellCount;
  }

  /** Returns the count of the non-NULL rows. */
  int getValueCount() {
    return starts[cellCount];
  }

  /** Returns the count of the rows in the cells from {@code start} up to {@code end}. */
  int countRows(int start, int end) {
    return starts[end] - starts[start];
  }

  /**
   * Returns whether the cells from {@code start} up to {@code end} are wide ranges with few gaps.
   */
  boolean isFilledEvenly(int start, int end) {
    return !isExact()
        && (maximums[start] - minimums[start]) >>> (slotShift - 2) > 0
        && (maximums[end - 1] - minimums[start]) >>> slotShift <= (end - start) * 5L / 4;
  }

  long getMinimum(int cell) {
    return minimums[cell];
  }

  long getMaximum(int cell) {
    return maximums[cell];
  }

  /**
   * Returns each row's symbol. Symbol {@code i} has the cells from {@code firstCells[i]} up to
   * {@code firstCells[i + 1]}, and that of NULL follows the last of them.
   */
  short[] assignSymbols(int[] firstCells) {
    short[] symbols = new short[rowCount];
    int nullSymbol = firstCells.length - 1;
    if (slotCount == 0) {
      Arrays.fill(symbols, (short) nullSymbol);
      int[] order = sorter.getOrder();
      for (int symbol = 0; symbol < nullSymbol; symbol++) {
        for (int i = starts[firstCells[symbol]]; i < starts[firstCells[symbol + 1]]; i++) {
          symbols[order[i]] = (short) symbol;
        }
      }
      return symbols;
    }
    short[] table = new short[slotCount + 1];
    table[slotCount] = (short) nullSymbol;
    for (int symbol = nullSymbol - 1, end = slotCount; symbol > 0; symbol--) {
      int start = (int) ((minimums[firstCells[symbol]] - origin) >>> slotShift);
      Arrays.fill(table, start, end, (short) symbol);
      end = start;
    }
    lookUpSymbols(table, symbols);
    return symbols;
  }

  private void lookUpSymbols(short[] table, short[] symbols) {
    if (nulls == null) {
      for (int row = 0; row < symbols.length; row++) {
        symbols[row] = table[(int) ((values[row] - origin) >>> slotShift)];
      }
    } else {
      for (int row = 0; row < symbols.length; row++) {
        symbols[row] = table[getSlot(row, nulls)];
      }
    }
  }

  /** Returns {@link #slotCount} for NULL, without a branch. */
  private int getSlot(int row, boolean[] flags) {
    int slot = (int) ((values[row] - origin) >>> slotShift);
    return slot ^ ((slot ^ slotCount) & -(flags[row] ? 1 : 0));
  }

  private int[] countSlots() {
    int[] counts = new int[slotCount + 1];
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        counts[getSlot(row, nulls)]++;
      }
    } else if (slotCount == 1) {
      counts[0] = rowCount;
    } else {
      for (int row = 0; row < rowCount; row++) {
        counts[(int) ((values[row] - origin) >>> slotShift)]++;
      }
    }
    return counts;
  }

  private void countValues(int valueCount) {
    slotCount = valueCount;
    starts = countSlots();
    minimums = new long[slotCount];
    maximums = minimums;
    int cell = 0;
    int start = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      int count = starts[slot];
      minimums[cell] = origin + slot;
      starts[cell] = start;
      start += count;
      cell += -count >>> 31;
    }
    starts[cell] = start;
    cellCount = cell;
  }

  /** Returns false if ranges could hide frequent values, or values that are few enough to rank. */
  private boolean tryCountRanges(long span) {
    int slotBits = Math.min(MAX_RANGE_CELL_BITS, BitPacking.getWidth(rowCount) - 2);
    slotShift = BitPacking.getWidth(span) - slotBits;
    slotCount = (int) (span >>> slotShift) + 1;
    starts = countSlots();
    int maxCount = Arrays.stream(starts, 0, slotCount).max().orElseThrow();
    if (maxCount > Math.max(SMALL_CELL_ROW_COUNT, rowCount / MIN_ROWS_PER_RANGE_CELL_ROW)) {
      return false;
    }
    findSlotBounds();
    int minDistinctCount = 0;
    int start = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      int count = starts[slot];
      if (count > 0) {
        minDistinctCount += minimums[slot] == maximums[slot] ? 1 : 2;
        minimums[cellCount] = minimums[slot];
        maximums[cellCount] = maximums[slot];
        starts[cellCount++] = start;
        start += count;
      }
    }
    starts[cellCount] = start;
    return minDistinctCount > RankEncoder.getMaxDistinctCount(rowCount);
  }

  private void findSlotBounds() {
    minimums = new long[slotCount + 1];
    maximums = new long[slotCount + 1];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
    for (int row = 0; row < rowCount; row++) {
      int slot = nulls == null ? (int) ((values[row] - origin) >>> slotShift) : getSlot(row, nulls);
      minimums[slot] = Math.min(minimums[slot], values[row]);
      maximums[slot] = Math.max(maximums[slot], values[row]);
    }
  }

  private void sortValues() {
    slotCount = 0;
    slotShift = 0;
    sorter.reset(rowCount, nulls);
    sorter.sortBy(values);
    int[] order = sorter.getOrder();
    int valueCount = sorter.getCount();
    minimums = new long[valueCount];
    maximums = minimums;
    starts = new int[valueCount + 1];
    int cell = 0;
    long previous = ~origin;
    for (int i = 0; i < valueCount; i++) {
      long value = values[order[i]];
      minimums[cell] = value;
      starts[cell] = i;
      cell += (int) (((value ^ previous) | -(value ^ previous)) >>> 63);
      previous = value;
    }
    starts[cell] = valueCount;
    cellCount = cell;
  }
}
