package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes longs with {@link BinSelector}'s bins. NULL is one more symbol, after the bins.
 *
 * <p>Model: the bins, then the symbol weights if there are several symbols. A range of values: the
 * entropy-coded symbols if there are several, then the offsets.
 */
final class BinEncoder implements ValueEncoder {
  private final long[] values;
  private final short[] symbols;
  private final long[] binMinimums;
  private final int[] binWidths;
  private final int binCount;
  private final boolean hasNulls;
  private final int maxWidth;
  private final @Nullable SymbolWeights weights;
  private final @Nullable SymbolEncoder symbolEncoder;

  /** Overwrites the values of NULL rows. */
  BinEncoder(PagedLongs input, ValueHistogram histogram, BinSelector bins) {
    values = input.values();
    boolean[] nulls = input.nulls();
    int count = input.getRowCount();
    binCount = bins.getBinCount();
    hasNulls = histogram.getValueCount() < count;
    int[] symbolCounts = new int[binCount + (hasNulls ? 1 : 0)];
    binMinimums = new long[symbolCounts.length];
    binWidths = new int[symbolCounts.length];
    symbols = symbolCounts.length == 1 ? new short[0] : histogram.assignSymbols(bins.listStarts());
    for (int bin = 0; bin < binCount; bin++) {
      binMinimums[bin] = bins.getMinimum(bin);
      binWidths[bin] = bins.getWidth(bin);
      symbolCounts[bin] = histogram.countRows(bins.getStart(bin), bins.getStart(bin + 1));
    }
    if (nulls != null && hasNulls) {
      symbolCounts[binCount] = count - histogram.getValueCount();
      clearNullValues(nulls);
    }
    maxWidth = Arrays.stream(binWidths).max().orElseThrow();
    weights = symbolCounts.length > 1 ? SymbolWeights.fromCounts(symbolCounts) : null;
    symbolEncoder = weights == null ? null : new SymbolEncoder(weights);
  }

  /** Writes the first {@code count} values with a model of their own. */
  static void writeList(long[] values, int count, ByteOutput output) {
    ValueHistogram histogram = new ValueHistogram(values, null, count, new RadixSorter());
    BinEncoder encoder =
        new BinEncoder(
            PagedLongs.of(values, null, count, count), histogram, new BinSelector(histogram));
    encoder.writeModel(output);
    encoder.writeValues(0, count, output);
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }

  @Override
  public void writeModel(ByteOutput output) {
    output.writeVarLong(binCount);
    output.writeSignedVarLong(binMinimums[0]);
    for (int bin = 0; bin < binCount; bin++) {
      if (bin > 0) {
        output.writeGamma(binMinimums[bin] - binMinimums[bin - 1] - 1);
      }
      output.writeGamma(binWidths[bin]);
    }
    output.flushBits();
    if (weights != null) {
      weights.write(output);
    }
  }

  @Override
  public void writeValues(int start, int end, ByteOutput output) {
    if (symbolEncoder == null) {
      output.writeFields(values, start, end, binMinimums[0], binWidths[0]);
      return;
    }
    symbolEncoder.encode(symbols, start, end, output);
    if (maxWidth > ByteOutput.MAX_SINGLE_STORE_WIDTH) {
      for (int row = start; row < end; row++) {
        output.writeBits(values[row] - binMinimums[symbols[row]], binWidths[symbols[row]]);
      }
    } else if (maxWidth > 0) {
      writeNarrowOffsets(start, end - start, output);
    }
    output.flushBits();
  }

  private void writeNarrowOffsets(int start, int count, ByteOutput output) {
    long[] fields = output.getFieldBuffer(count);
    for (int i = 0; i < count; i++) {
      int symbol = symbols[start + i];
      fields[i] =
          ((values[start + i] - binMinimums[symbol]) << ByteOutput.TAG_BITS) | binWidths[symbol];
    }
    output.writeTaggedFields(fields, 0, count);
  }

  private void clearNullValues(boolean[] nulls) {
    for (int row = 0; row < symbols.length; row++) {
      values[row] &= (nulls[row] ? 1 : 0) - 1;
    }
  }
}
