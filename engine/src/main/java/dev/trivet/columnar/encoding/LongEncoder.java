package dev.trivet.columnar.encoding;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a column of longs as one model and independently decodable pages: common divisor, then
 * {@link Transform}, then {@link BinSelector}'s bins. NULL is one more symbol.
 *
 * <p>Model: flags, the divisor if flagged, the bins, and the symbol weights if there are several
 * symbols. Page: the transform's base, the symbols if there are several, then the offsets.
 */
final class LongEncoder {
  static final int TRANSFORM_MASK = 3;
  static final int HAS_NULLS = 4;
  static final int HAS_DIVISOR = 8;

  private static final int SAMPLE_SIZE = 2048;

  /** A transform costs decoding time, so it must save this share of the size. */
  private static final double REQUIRED_SIZE_RATIO = 0.97;

  private final RadixSorter sorter = new RadixSorter();
  private final long[] sample = new long[SAMPLE_SIZE];
  private long[] residuals = new long[0];
  private short[] symbols = new short[0];
  private long[] pageBases = new long[0];
  private long[] binMinimums = new long[0];
  private int[] binWidths = new int[0];
  private @Nullable SymbolEncoder symbolEncoder;
  private Transform transform = Transform.NONE;
  private double bitsPerValue;
  private int pageRowCount;
  private int rowCount;

  /** Returns the estimated size of a non-NULL value, from a sample. Overwrites {@code values}. */
  double estimateBitsPerValue(long[] values, boolean @Nullable [] nulls, int count, int pageSize) {
    reset(count, pageSize);
    removeDivisor(values, nulls);
    selectTransform(values, nulls);
    return bitsPerValue;
  }

  /** Writes the model of the values and prepares their pages. Overwrites {@code values}. */
  void writeModel(
      long[] values, boolean @Nullable [] nulls, int count, int pageSize, ByteOutput output) {
    reset(count, pageSize);
    long divisor = removeDivisor(values, nulls);
    selectTransform(values, nulls);
    applyTransform(transform, values, nulls);
    sorter.reset(count, nulls);
    sorter.sortBy(residuals);
    int nullCount = count - sorter.getCount();
    output.writeByte(
        transform.ordinal() | (nullCount > 0 ? HAS_NULLS : 0) | (divisor > 1 ? HAS_DIVISOR : 0));
    if (divisor > 1) {
      output.writeVarLong(divisor);
    }
    BinSelector bins = new BinSelector(residuals, sorter.getOrder(), sorter.getCount());
    int[] symbolCounts = assignSymbols(bins, nulls, nullCount);
    writeBins(bins.getBinCount(), output);
    symbolEncoder = null;
    if (symbolCounts.length > 1) {
      SymbolWeights weights = SymbolWeights.fromCounts(symbolCounts);
      weights.write(output);
      symbolEncoder = new SymbolEncoder(weights);
    }
  }

  /** Writes one page of the values of the last {@link #writeModel}. */
  void writePage(int page, ByteOutput output) {
    int start = page * pageRowCount;
    int end = Math.min(start + pageRowCount, rowCount);
    if (transform != Transform.NONE) {
      output.writeSignedVarLong(pageBases[page]);
    }
    if (symbolEncoder != null) {
      symbolEncoder.encode(symbols, start, end, output);
    }
    for (int row = start; row < end; row++) {
      output.writeBits(residuals[row] - binMinimums[symbols[row]], binWidths[symbols[row]]);
    }
    output.flushBits();
  }

  private void reset(int count, int pageSize) {
    rowCount = count;
    pageRowCount = pageSize;
    pageBases = new long[Math.ceilDiv(count, pageSize)];
    if (residuals.length < count) {
      residuals = new long[count];
      symbols = new short[count];
    }
  }

  /** Divides the values by their greatest common divisor, and returns it. */
  private long removeDivisor(long[] values, boolean @Nullable [] nulls) {
    long divisor = 0;
    for (int row = 0; row < rowCount && divisor != 1; row++) {
      long remainder = nulls != null && nulls[row] ? 0 : values[row];
      while (remainder != 0) {
        long next = divisor % remainder;
        divisor = remainder;
        remainder = next;
      }
      divisor = divisor == Long.MIN_VALUE ? 1 : Math.abs(divisor);
    }
    for (int row = 0; divisor > 1 && row < rowCount; row++) {
      values[row] /= divisor;
    }
    return divisor;
  }

  private void selectTransform(long[] values, boolean @Nullable [] nulls) {
    bitsPerValue = Double.MAX_VALUE;
    for (Transform candidate : Transform.values()) {
      applyTransform(candidate, values, nulls);
      double bits = estimateResidualBits(nulls);
      if (candidate != Transform.NONE) {
        bits += (double) BitPacking.getWidth(Math.abs(pageBases[0])) * pageBases.length / rowCount;
      }
      if (bits < bitsPerValue * REQUIRED_SIZE_RATIO) {
        bitsPerValue = bits;
        transform = candidate;
      }
    }
  }

  private void applyTransform(Transform candidate, long[] values, boolean @Nullable [] nulls) {
    for (int page = 0; page < pageBases.length; page++) {
      int start = page * pageRowCount;
      int end = Math.min(start + pageRowCount, rowCount);
      pageBases[page] = candidate.apply(values, nulls, start, end, residuals);
    }
  }

  private double estimateResidualBits(boolean @Nullable [] nulls) {
    // The seed is fixed because replicas must produce the same bytes.
    SplittableRandom random = new SplittableRandom(0);
    int stride = Math.ceilDiv(rowCount, SAMPLE_SIZE);
    int sampleCount = 0;
    for (int start = 0; start + stride <= rowCount; start += stride) {
      int row = start + random.nextInt(stride);
      if (nulls == null || !nulls[row]) {
        sample[sampleCount++] = residuals[row];
      }
    }
    sorter.reset(sampleCount, null);
    sorter.sortBy(sample);
    return new BinSelector(sample, sorter.getOrder(), sampleCount).getBitCount()
        / Math.max(sampleCount, 1);
  }

  /** Returns the row count of each symbol. The NULL symbol follows the bins and has offset 0. */
  private int[] assignSymbols(BinSelector bins, boolean @Nullable [] nulls, int nullCount) {
    int binCount = bins.getBinCount();
    int[] symbolCounts = new int[binCount + (nullCount > 0 ? 1 : 0)];
    binMinimums = new long[symbolCounts.length];
    binWidths = new int[symbolCounts.length];
    int[] order = sorter.getOrder();
    for (int bin = 0; bin < binCount; bin++) {
      binMinimums[bin] = bins.getMinimum(bin);
      binWidths[bin] = bins.getWidth(bin);
      int end = bins.getStart(bin + 1);
      symbolCounts[bin] = end - bins.getStart(bin);
      for (int position = bins.getStart(bin); position < end; position++) {
        symbols[order[position]] = (short) bin;
      }
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        symbols[row] = (short) binCount;
        residuals[row] = 0;
        symbolCounts[binCount]++;
      }
    }
    return symbolCounts;
  }

  private void writeBins(int binCount, ByteOutput output) {
    output.writeVarLong(binCount);
    output.writeSignedVarLong(binMinimums[0]);
    for (int bin = 0; bin < binCount; bin++) {
      if (bin > 0) {
        long gap = binMinimums[bin] - binMinimums[bin - 1] - 1;
        output.writeGamma(gap);
      }
      output.writeGamma(binWidths[bin]);
    }
    output.flushBits();
  }
}
