package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;
import java.util.Arrays;

/** Decodes what {@link BinEncoder} wrote, into reused arrays. A NULL row's value is 0. */
final class BinDecoder {
  private static final int GROUP_SIZE = 4;
  private static final int WIDTH_MASK = 0xFF;

  private final SymbolDecoder symbolDecoder = new SymbolDecoder();
  private long[] binMinimums = new long[0];
  private byte[] binWidths = new byte[0];

  /** Each bin's minimum above its width in the low byte; valid if {@code isPackable}. */
  private long[] packedBins = new long[0];

  private boolean isPackable;
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];
  private int binCount;
  private int symbolCount;
  private int maxWidth;

  void readModel(ByteInput input, boolean hasNulls) {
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
      isPackable &= (packedBins[bin] >> Byte.SIZE) == minimum && binWidths[bin] < Long.SIZE;
    }
    binMinimums[binCount] = 0;
    binWidths[binCount] = 0;
    packedBins[binCount] = 0;
    input.alignToByte();
    if (symbolCount > 1) {
      symbolDecoder.readModel(input, symbolCount);
    }
  }

  /** Returns {@code count} values, valid until the next call. */
  LongVector readValues(ByteInput input, int count) {
    if (values.length < count) {
      values = new long[count];
      nulls = new boolean[count];
    }
    boolean hasNulls = symbolCount > binCount;
    if (symbolCount == 1) {
      BitPacking.unpack(input, binWidths[0], binMinimums[0], values, 0, count);
      Arrays.fill(nulls, 0, hasNulls ? count : 0, true);
    } else {
      int[] entries = symbolDecoder.decode(input, count);
      if (maxWidth == 0) {
        lookUpBins(entries, count);
      } else {
        addOffsets(input, entries, count);
      }
      if (hasNulls) {
        flagNulls(entries, count);
      }
    }
    return new LongVector(values, hasNulls ? nulls : null);
  }

  private void lookUpBins(int[] entries, int count) {
    long[] output = values;
    long[] minimums = binMinimums;
    for (int row = 0; row < count; row++) {
      output[row] = minimums[SymbolDecoder.getSymbol(entries[row])];
    }
  }

  private void addOffsets(ByteInput input, int[] entries, int count) {
    int row = 0;
    while (row < count) {
      row = isPackable ? addOffsetGroups(input, entries, row, count) : row;
      // The tail, or a group that is too wide for one load.
      for (int end = Math.min(row + GROUP_SIZE, count); row < end; row++) {
        int bin = SymbolDecoder.getSymbol(entries[row]);
        values[row] = binMinimums[bin] + input.readBits(binWidths[bin]);
      }
    }
    input.alignToByte();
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
      long bin0 = bins[SymbolDecoder.getSymbol(entries[row])];
      long bin1 = bins[SymbolDecoder.getSymbol(entries[row + 1])];
      long bin2 = bins[SymbolDecoder.getSymbol(entries[row + 2])];
      long bin3 = bins[SymbolDecoder.getSymbol(entries[row + 3])];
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
    int nullSymbol = binCount;
    for (int row = 0; row < count; row++) {
      output[row] = SymbolDecoder.getSymbol(entries[row]) == nullSymbol;
    }
  }
}
