package dev.trivet.columnar.encoding;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides sorted values into bins, so that each value is stored as its bin's entropy-coded symbol
 * and a fixed-width offset from the bin's first value.
 *
 * <p>One bin is frame-of-reference bit packing, bins of width 0 are a dictionary, and a narrow bin
 * beside a wide one is a frequent value with exceptions. The bins are the pruning of the values'
 * binary trie that minimizes the size of the data plus the model.
 */
final class BinSelector {
  /** Leaves one symbol for NULL. */
  private static final int MAX_BIN_COUNT = SymbolWeights.MAX_SYMBOL_COUNT - 1;

  /** One bin needs no entropy decoding and allows random access, which is worth this much size. */
  private static final double SINGLE_BIN_TOLERANCE = 1.06;

  /** Bins of one value each need no offsets, which is worth this much size. */
  private static final double DICTIONARY_TOLERANCE = 1.02;

  private static final double BITS_PER_NAT = 1 / StrictMath.log(2);
  private static final int MIN_SPLIT_COUNT = 4;
  private static final int MIN_SPLIT_BITS_PER_STATE_ROW = 4;

  /** An evenly filled range with a smaller share of the rows is not split. */
  private static final int MIN_ROWS_PER_EVEN_BIN_ROW = 256;

  /** Replicas must choose alike, which needs StrictMath, and that is too slow for every bin. */
  private static final double[] LOGS =
      IntStream.range(0, 4096).mapToDouble(StrictMath::log).toArray();

  private final ValueHistogram histogram;
  private final int count;
  private final double rowsPerState;
  private final double logCount;
  private final double logRowsPerState;
  private double binPenaltyBits = 3;
  private int[] binStarts = new int[16];
  private int binCount;
  private double bitCount;

  BinSelector(ValueHistogram histogram) {
    this.histogram = histogram;
    count = histogram.getValueCount();
    int cellCount = histogram.getCellCount();
    rowsPerState = (double) count / (1 << SymbolWeights.MAX_STATE_BITS);
    logCount = computeLog(count);
    logRowsPerState = logCount - SymbolWeights.MAX_STATE_BITS / BITS_PER_NAT;
    if (count == 0) {
      return;
    }
    bitCount = selectBins(0, cellCount);
    while (binCount > MAX_BIN_COUNT) {
      binCount = 0;
      binPenaltyBits *= 3;
      bitCount = selectBins(0, cellCount);
    }
    double singleBinBits = (double) count * getWidth(0, cellCount);
    if (singleBinBits <= bitCount * SINGLE_BIN_TOLERANCE) {
      binCount = 1;
      bitCount = singleBinBits;
    } else if (histogram.isExact() && cellCount <= MAX_BIN_COUNT) {
      preferDictionary();
    }
  }

  int getBinCount() {
    return binCount;
  }

  /** Returns the estimated size of the values and their model. */
  double getBitCount() {
    return bitCount;
  }

  /** Returns the bin's first cell, or the cell count after the last. */
  int getStart(int bin) {
    return bin == binCount ? histogram.getCellCount() : binStarts[bin];
  }

  /** Returns {@link #getStart} of each bin, and then the cell count. */
  int[] listStarts() {
    int[] starts = Arrays.copyOf(binStarts, binCount + 1);
    starts[binCount] = histogram.getCellCount();
    return starts;
  }

  long getMinimum(int bin) {
    return getValue(binStarts[bin]);
  }

  int getWidth(int bin) {
    return getWidth(binStarts[bin], getStart(bin + 1));
  }

  private int getWidth(int start, int end) {
    return BitPacking.getWidth(histogram.getMaximum(end - 1) - getValue(start));
  }

  /** Replaces the bins with one for each distinct value, if that costs little more. */
  private void preferDictionary() {
    double dictionaryBits = 0;
    for (int cell = 0; cell < histogram.getCellCount(); cell++) {
      dictionaryBits += estimateBits(cell, cell + 1);
      if (dictionaryBits > bitCount * DICTIONARY_TOLERANCE) {
        return;
      }
    }
    binCount = histogram.getCellCount();
    binStarts = IntStream.range(0, binCount).toArray();
    bitCount = dictionaryBits;
  }

  /** Appends the cheapest bins for the cells from start up to end; returns the cost. */
  private double selectBins(int start, int end) {
    int firstBin = binCount;
    double mergedBits = estimateBits(start, end);
    if (end - start > 1 && maySplitGain(start, end)) {
      int middle = findSplit(start, end);
      double splitBits = selectBins(start, middle) + selectBins(middle, end);
      if (splitBits < mergedBits) {
        return splitBits;
      }
    }
    if (firstBin == binStarts.length) {
      binStarts = Arrays.copyOf(binStarts, firstBin * 2);
    }
    binStarts[firstBin] = start;
    binCount = firstBin + 1;
    return mergedBits;
  }

  /** Another bin takes a state and a model entry, which the saved offset bits must outweigh. */
  private boolean maySplitGain(int start, int end) {
    int rowCount = histogram.countRows(start, end);
    return rowCount >= MIN_SPLIT_COUNT
        && (double) rowCount * getWidth(start, end) > MIN_SPLIT_BITS_PER_STATE_ROW * rowsPerState
        && (rowCount > count / MIN_ROWS_PER_EVEN_BIN_ROW || !histogram.isFilledEvenly(start, end));
  }

  /** Returns the first cell whose value has the highest bit in which the range differs. */
  private int findSplit(int start, int end) {
    long origin = getValue(0);
    long bit = Long.highestOneBit((getValue(start) - origin) ^ (getValue(end - 1) - origin));
    int low = start;
    int high = end - 1;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (((getValue(middle) - origin) & bit) == 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  private double estimateBits(int start, int end) {
    int rowCount = histogram.countRows(start, end);
    int width = getWidth(start, end);
    // A bin takes at least one state, and its unused probability lengthens all other symbols.
    double effectiveCount = Math.max(rowCount, rowsPerState);
    double symbolBits =
        (rowCount * (logCount - (rowCount < rowsPerState ? logRowsPerState : computeLog(rowCount)))
                + (effectiveCount - rowCount))
            * BITS_PER_NAT;
    int gapWidth =
        start == 0 ? 0 : BitPacking.getWidth(getValue(start) - histogram.getMaximum(start - 1) - 1);
    int modelBits =
        2 * (gapWidth + width + BitPacking.getWidth(width))
            + 2 * BitPacking.getWidth((long) (rowCount / Math.max(rowsPerState, 1)));
    return (double) rowCount * width + symbolBits + modelBits + binPenaltyBits;
  }

  private long getValue(int cell) {
    return histogram.getMinimum(cell);
  }

  private static double computeLog(int value) {
    return value < LOGS.length ? LOGS[value] : StrictMath.log(value);
  }
}
