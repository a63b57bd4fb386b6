package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;
import java.util.Arrays;

/** Decodes what {@link BinEncoder} wrote. */
final class BinDecoder implements ValueDecoder {
  private static final int GROUP_SIZE = 4;

  /** Up to this mean width of the offsets, nearly every group fits one load. */
  private static final int MAX_NARROW_MEAN_WIDTH = 11;

  private static final int WIDTH_MASK = 0xFF;

  private final SymbolDecoder symbolDecoder = new SymbolDecoder();
  private long[] binMinimums = new long[0];
  private byte[] binWidths = new byte[0];

  /** Each bin's minimum above its width in the low byte; valid if {@code isPackable}. */
  private long[] packedBins = new long[0];

  private boolean isPackable;
  private boolean hasNarrowOffsets;

  /** Whether a symbol's label is its value's distance from the minimum, and not its bin. */
  private boolean hasValueLabels;

  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];
  private int[] bitOffsets = new int[0];
  private int binCount;
  private int symbolCount;
  private int maxWidth;

  /** Returns what {@link BinEncoder#writeList} wrote, valid until the next call. */
  long[] readList(ByteInput input, int count) {
    readModel(input, /* hasNulls= */ false);
    return readValues(input, PageRows.ofAll(count)).values();
  }

  @Override
  public void readModel(ByteInput input, boolean hasNulls) {
    binCount = input.readVarInt();
    symbolCount = binCount + (hasNulls ? 1 : 0);
    if (binMinimums.length <= binCount) {
      binMinimums = new long[binCount + 1];
      binWidths = new byte[binCount + 1];
      packedBins = new long[binCount + 1];
    }
    maxWidth = 0;
    isPackable = true;
    long minimum = input.readSignedVarLong();
    for (int bin = 0; bin < binCount; bin++) {
      minimum += bin == 0 ? 0 : input.readGamma() + 1;
      binMinimums[bin] = minimum;
      binWidths[bin] = (byte) input.readGamma();
      maxWidth = Math.max(maxWidth, binWidths[bin]);
      packedBins[bin] = (minimum << Byte.SIZE) | binWidths[bin];
      isPackable &=
          (packedBins[bin] >> Byte.SIZE) == minimum
              && binWidths[bin] <= BitPacking.MAX_SINGLE_LOAD_WIDTH;
    }
    binMinimums[binCount] = 0;
    binWidths[binCount] = 0;
    packedBins[binCount] = 0;
    input.alignToByte();
    if (symbolCount > 1) {
      long range = binMinimums[binCount - 1] - binMinimums[0];
      hasValueLabels = maxWidth == 0 && Long.compareUnsigned(range, SymbolDecoder.MAX_LABEL) < 0;
      SymbolWeights weights = SymbolWeights.read(input, symbolCount);
      hasNarrowOffsets = weights.computeMean(binWidths) <= MAX_NARROW_MEAN_WIDTH;
      symbolDecoder.setModel(weights, this::getLabel);
    }
  }

  @Override
  public boolean isConstant() {
    return symbolCount == 1 && maxWidth == 0;
  }

  @Override
  public LongVector readValues(ByteInput input, PageRows rows) {
    int count = rows.rowCount();
    if (values.length < count) {
      values = new long[count];
      nulls = new boolean[count];
    }
    boolean hasNulls = symbolCount > binCount;
    if (symbolCount == 1) {
      if (rows.isSparse()) {
        BitPacking.unpackSelected(input, binWidths[0], binMinimums[0], values, rows);
      } else {
        BitPacking.unpack(input, binWidths[0], binMinimums[0], values, 0, count);
      }
      Arrays.fill(nulls, 0, hasNulls ? count : 0, true);
    } else {
      int[] entries = symbolDecoder.decode(input, count);
      if (rows.isVerySparse() && isPackable && (!hasValueLabels || hasNulls)) {
        readSelectedValues(input, entries, rows);
      } else {
        readAllValues(input, entries, count);
      }
    }
    return new LongVector(values, hasNulls ? nulls : null);
  }

  private void readAllValues(ByteInput input, int[] entries, int count) {
    if (hasValueLabels) {
      addMinimum(entries, binMinimums[0], values, count);
    } else if (maxWidth == 0) {
      lookUpBins(entries, count);
    } else {
      addOffsets(input, entries, count);
    }
    if (symbolCount > binCount) {
      flagNulls(entries, count);
    }
  }

  /** Of the other rows, only the widths of their offsets matter. Leaves {@code input} unmoved. */
  private void readSelectedValues(ByteInput input, int[] entries, PageRows rows) {
    if (maxWidth > 0) {
      bitOffsets = bitOffsets.length < rows.rowCount() ? new int[rows.rowCount()] : bitOffsets;
      sumWidths(entries, binWidths, bitOffsets, rows.rowCount());
    }
    int[] selection = rows.selection();
    int nullLabel = getLabel(binCount);
    for (int i = 0; i < rows.selectedCount(); i++) {
      int row = selection[i];
      int label = SymbolDecoder.getLabel(entries[row]);
      nulls[row] = label == nullLabel;
      if (maxWidth > 0) {
        long bits = BitPacking.loadBits(input.data, input.position, bitOffsets[row]);
        values[row] = addOffset(packedBins[label], bits);
      } else {
        values[row] = hasValueLabels ? addToLabel(label, binMinimums[0]) : binMinimums[label];
      }
    }
  }

  private static void sumWidths(int[] entries, byte[] widths, int[] sums, int count) {
    for (int row = 0, sum = 0; row < count; row++) {
      sums[row] = sum;
      sum += widths[SymbolDecoder.getLabel(entries[row])];
    }
  }

  private int getLabel(int symbol) {
    if (!hasValueLabels) {
      return symbol;
    }
    return symbol == binCount
        ? SymbolDecoder.MAX_LABEL
        : (int) (binMinimums[symbol] - binMinimums[0]);
  }

  private static void addMinimum(int[] entries, long minimum, long[] output, int count) {
    for (int row = 0; row < count; row++) {
      output[row] = addToLabel(SymbolDecoder.getLabel(entries[row]), minimum);
    }
  }

  /** Returns 0 for the label of NULL. */
  private static long addToLabel(long label, long minimum) {
    return (label + minimum) & ((label - SymbolDecoder.MAX_LABEL) >> (Long.SIZE - 1));
  }

  private void lookUpBins(int[] entries, int count) {
    long[] output = values;
    long[] minimums = binMinimums;
    for (int row = 0; row < count; row++) {
      output[row] = minimums[SymbolDecoder.getLabel(entries[row])];
    }
  }

  private void addOffsets(ByteInput input, int[] entries, int count) {
    int row = 0;
    while (isPackable && row < count) {
      row = hasNarrowOffsets ? addOffsetGroups(input, entries, row, count) : row;
      // The tail, or a group that is too wide for one load.
      int end = hasNarrowOffsets ? Math.min(row + GROUP_SIZE, count) : count;
      addSingleOffsets(input, entries, row, end);
      row = end;
    }
    for (; row < count; row++) {
      int bin = SymbolDecoder.getLabel(entries[row]);
      values[row] = binMinimums[bin] + input.readBits(binWidths[bin]);
    }
    input.alignToByte();
  }

  private void addSingleOffsets(ByteInput input, int[] entries, int firstRow, int endRow) {
    long[] output = values;
    long[] bins = packedBins;
    byte[] data = input.data;
    int start = input.position;
    int bitOffset = input.bitOffset;
    for (int row = firstRow; row < endRow; row++) {
      long bin = bins[SymbolDecoder.getLabel(entries[row])];
      output[row] = addOffset(bin, BitPacking.loadBits(data, start, bitOffset));
      bitOffset += (int) bin & WIDTH_MASK;
    }
    input.skipBits(bitOffset - input.bitOffset);
  }

  /** Decodes four rows per load for as long as they fit one, and returns the next row. */
  private int addOffsetGroups(ByteInput input, int[] entries, int firstRow, int count) {
    long[] output = values;
    long[] bins = packedBins;
    byte[] data = input.data;
    int start = input.position;
    int bitOffset = input.bitOffset;
    int row = firstRow;
    for (; row < count - (GROUP_SIZE - 1); row += GROUP_SIZE) {
      long bin0 = bins[SymbolDecoder.getLabel(entries[row])];
      long bin1 = bins[SymbolDecoder.getLabel(entries[row + 1])];
      long bin2 = bins[SymbolDecoder.getLabel(entries[row + 2])];
      long bin3 = bins[SymbolDecoder.getLabel(entries[row + 3])];
      int width = (int) (bin0 + bin1 + bin2 + bin3) & WIDTH_MASK;
      if (width > BitPacking.MAX_SINGLE_LOAD_WIDTH) {
        break;
      }
      // A shift uses only the low six bits of its distance, which are the bin's width.
      long bits = BitPacking.loadBits(data, start, bitOffset);
      output[row] = addOffset(bin0, bits);
      bits >>>= bin0;
      output[row + 1] = addOffset(bin1, bits);
      bits >>>= bin1;
      output[row + 2] = addOffset(bin2, bits);
      output[row + 3] = addOffset(bin3, bits >>> bin2);
      bitOffset += width;
    }
    input.skipBits(bitOffset - input.bitOffset);
    return row;
  }

  private static long addOffset(long packedBin, long bits) {
    return (packedBin >> Byte.SIZE) + (bits & ~(-1L << packedBin));
  }

  private void flagNulls(int[] entries, int count) {
    boolean[] output = nulls;
    int nullLabel = getLabel(binCount);
    for (int row = 0; row < count; row++) {
      output[row] = SymbolDecoder.getLabel(entries[row]) == nullLabel;
    }
  }
}
