package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link LongEncoder} wrote, into reused arrays. */
final class LongDecoder {
  private static final Transform[] TRANSFORMS = Transform.values();

  private final SymbolDecoder symbolDecoder = new SymbolDecoder();
  private long[] binMinimums = new long[0];
  private byte[] binWidths = new byte[0];
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];
  private Transform transform = Transform.NONE;
  private long divisor;
  private int binCount;
  private boolean hasNulls;
  private boolean hasOffsets;

  void readModel(ByteInput input) {
    int flags = input.readByte();
    transform = TRANSFORMS[flags & LongEncoder.TRANSFORM_MASK];
    hasNulls = (flags & LongEncoder.HAS_NULLS) != 0;
    divisor = (flags & LongEncoder.HAS_DIVISOR) == 0 ? 1 : input.readVarLong();
    readBins(input);
    if (getSymbolCount() > 1) {
      symbolDecoder.readModel(input, getSymbolCount());
    }
  }

  /** Returns a page of {@code count} rows, valid until the next call. */
  LongVector readPage(ByteInput input, int count) {
    if (values.length < count) {
      values = new long[count];
      nulls = new boolean[count];
    }
    long base = transform == Transform.NONE ? 0 : input.readSignedVarLong();
    boolean[] pageNulls = readResiduals(input, count);
    transform.invert(values, count, base);
    if (divisor != 1) {
      multiply(values, count, divisor);
    }
    return new LongVector(values, pageNulls);
  }

  private int getSymbolCount() {
    return binCount + (hasNulls ? 1 : 0);
  }

  private void readBins(ByteInput input) {
    binCount = input.readVarInt();
    if (binMinimums.length <= binCount) {
      binMinimums = new long[binCount + 1];
      binWidths = new byte[binCount + 1];
    }
    hasOffsets = false;
    long minimum = input.readSignedVarLong();
    for (int bin = 0; bin < binCount; bin++) {
      minimum += bin == 0 ? 0 : input.readGamma() + 1;
      binMinimums[bin] = minimum;
      binWidths[bin] = (byte) input.readGamma();
      hasOffsets |= binWidths[bin] > 0;
    }
    binMinimums[binCount] = 0;
    binWidths[binCount] = 0;
    input.alignToByte();
  }

  /** Fills {@code values} and returns the NULL flags. */
  private boolean @Nullable [] readResiduals(ByteInput input, int count) {
    if (getSymbolCount() == 1) {
      BitPacking.unpack(input, binWidths[0], binMinimums[0], values, 0, count);
      if (hasNulls) {
        Arrays.fill(nulls, 0, count, true);
      }
    } else {
      int[] entries = symbolDecoder.decode(input, count);
      if (hasOffsets) {
        addOffsets(input, entries, count);
      } else {
        lookUpBins(entries, count);
      }
      if (hasNulls) {
        flagNulls(entries, count);
      }
    }
    return hasNulls ? nulls : null;
  }

  private void lookUpBins(int[] entries, int count) {
    long[] output = values;
    long[] minimums = binMinimums;
    for (int row = 0; row < count; row++) {
      output[row] = minimums[SymbolDecoder.getSymbol(entries[row])];
    }
  }

  private void addOffsets(ByteInput input, int[] entries, int count) {
    long[] output = values;
    long[] minimums = binMinimums;
    byte[] widths = binWidths;
    byte[] data = input.data;
    int start = input.position;
    int bitOffset = 0;
    for (int row = 0; row < count; row++) {
      int bin = SymbolDecoder.getSymbol(entries[row]);
      int width = widths[bin];
      output[row] = minimums[bin] + BitPacking.readField(data, start, bitOffset, width);
      bitOffset += width;
    }
    input.skipBytes(Math.ceilDiv(bitOffset, Byte.SIZE));
  }

  private void flagNulls(int[] entries, int count) {
    boolean[] output = nulls;
    int nullSymbol = binCount;
    for (int row = 0; row < count; row++) {
      output[row] = SymbolDecoder.getSymbol(entries[row]) == nullSymbol;
    }
  }

  private static void multiply(long[] values, int count, long factor) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }
}
