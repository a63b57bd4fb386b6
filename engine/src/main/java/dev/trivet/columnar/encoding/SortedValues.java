package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a column's non-NULL values for {@link BinSelector}. Most columns span fewer values than
 * they have rows; those are counted, which is several times faster than a sort.
 */
final class SortedValues {
  private final long[] values;
  private final int rowCount;
  private final RadixSorter sorter;
  private final long minimum;

  /** The length of a table with an element for each value, or 0 if the rows are sorted instead. */
  private final int tableLength;

  /** Uses {@code sorter} until the last call of this object. */
  SortedValues(long[] values, boolean @Nullable [] nulls, int rowCount, RadixSorter sorter) {
    this.values = values;
    this.rowCount = rowCount;
    this.sorter = sorter;
    sorter.reset(rowCount, nulls);
    RadixSorter.KeyRange range = sorter.findRange(values);
    minimum = range.minimum();
    tableLength = Long.compareUnsigned(range.span(), rowCount) < 0 ? (int) range.span() + 1 : 0;
  }

  BinSelector selectBins() {
    if (tableLength == 0) {
      sorter.sortBy(values);
    } else {
      countValues(sorter.getOrder(), sorter.getCount());
    }
    return new BinSelector(values, sorter.getOrder(), sorter.getCount());
  }

  /** Returns the count of the non-NULL rows. */
  int getValueCount() {
    return sorter.getCount();
  }

  /**
   * Returns the value at a sorted position. Like the next two methods, it needs {@link #selectBins}
   * first.
   */
  long getValue(int position) {
    return values[sorter.getOrder()[position]];
  }

  /**
   * Returns the first sorted position of each distinct value and then the value count, or null if
   * there are more than {@code maxCount} distinct values.
   */
  int @Nullable [] findDistinctStarts(int maxCount) {
    int[] order = sorter.getOrder();
    int valueCount = getValueCount();
    int[] starts = new int[maxCount + 1];
    int count = 1;
    for (int position = 1; position < valueCount && count <= maxCount; position++) {
      if (values[order[position]] != values[order[position - 1]]) {
        starts[count++] = position;
      }
    }
    if (count > maxCount) {
      return null;
    }
    starts[count] = valueCount;
    return Arrays.copyOf(starts, count + 1);
  }

  /**
   * Returns for each non-NULL row the index of the last of {@code starts} up to its sorted
   * position.
   */
  short[] assignSymbols(int[] starts) {
    short[] symbols = new short[rowCount];
    if (tableLength == 0) {
      int[] order = sorter.getOrder();
      for (int symbol = 0; symbol + 1 < starts.length; symbol++) {
        for (int position = starts[symbol]; position < starts[symbol + 1]; position++) {
          symbols[order[position]] = (short) symbol;
        }
      }
    } else {
      lookUpSymbols(createSymbolTable(starts), symbols);
    }
    return symbols;
  }

  /** Replaces {@code rows} with rows whose values ascend: one row of each value, repeated. */
  private void countValues(int[] rows, int count) {
    int[] counts = new int[tableLength];
    int[] lastRows = new int[tableLength];
    for (int i = 0; i < count; i++) {
      int index = (int) (values[rows[i]] - minimum);
      counts[index]++;
      lastRows[index] = rows[i];
    }
    for (int index = 0, position = 0; index < tableLength; position += counts[index++]) {
      Arrays.fill(rows, position, position + counts[index], lastRows[index]);
    }
  }

  private short[] createSymbolTable(int[] starts) {
    // A power of two, so that a mask keeps the arbitrary value of a NULL row within the table.
    short[] table = new short[Integer.highestOneBit(tableLength) * 2];
    int end = tableLength;
    for (int symbol = starts.length - 2; symbol > 0; symbol--) {
      int start = (int) (getValue(starts[symbol]) - minimum);
      Arrays.fill(table, start, end, (short) symbol);
      end = start;
    }
    return table;
  }

  private void lookUpSymbols(short[] table, short[] symbols) {
    for (int row = 0; row < symbols.length; row++) {
      symbols[row] = table[(int) (values[row] - minimum) & (table.length - 1)];
    }
  }
}
