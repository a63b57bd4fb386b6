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

  /** Returns the bin of each non-NULL row. */
  short[] assignSymbols(BinSelector bins) {
    short[] symbols = new short[rowCount];
    if (tableLength == 0) {
      int[] order = sorter.getOrder();
      for (int bin = 0; bin < bins.getBinCount(); bin++) {
        for (int position = bins.getStart(bin), end = bins.getStart(bin + 1);
            position < end;
            position++) {
          symbols[order[position]] = (short) bin;
        }
      }
    } else {
      lookUpSymbols(createSymbolTable(bins), symbols);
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

  private short[] createSymbolTable(BinSelector bins) {
    // A power of two, so that a mask keeps the arbitrary value of a NULL row within the table.
    short[] table = new short[Integer.highestOneBit(tableLength) * 2];
    int end = tableLength;
    for (int bin = bins.getBinCount() - 1; bin > 0; bin--) {
      int start = (int) (bins.getMinimum(bin) - minimum);
      Arrays.fill(table, start, end, (short) bin);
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
