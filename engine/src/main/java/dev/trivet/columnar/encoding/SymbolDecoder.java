package dev.trivet.columnar.encoding;

/** Decodes what {@link SymbolEncoder} wrote. Its table and output are reused between models. */
final class SymbolDecoder {
  // A table entry holds, from the low end: the refill width, the symbol, the next state's base.
  private static final int WIDTH_MASK = 0xF;
  private static final int SYMBOL_SHIFT = 4;
  private static final int SYMBOL_MASK = (1 << SymbolWeights.MAX_STATE_BITS) - 1;
  private static final int BASE_SHIFT = SYMBOL_SHIFT + SymbolWeights.MAX_STATE_BITS;

  private int[] table = new int[0];
  private int[] entries = new int[0];
  private int stateBits;

  /** Returns the symbol of an element of {@link #decode}'s result. */
  static int getSymbol(int entry) {
    return (entry >>> SYMBOL_SHIFT) & SYMBOL_MASK;
  }

  void readModel(ByteInput input, int symbolCount) {
    SymbolWeights model = SymbolWeights.read(input, symbolCount);
    stateBits = model.stateBits();
    int stateCount = 1 << stateBits;
    if (table.length < stateCount) {
      table = new int[stateCount];
    }
    model.spreadSymbols(table);
    int[] nextRanks = model.weights();
    for (int state = 0; state < stateCount; state++) {
      int symbol = table[state];
      int rank = nextRanks[symbol]++;
      int width = Integer.numberOfLeadingZeros(rank) - Integer.numberOfLeadingZeros(stateCount);
      int base = (rank << width) - stateCount;
      table[state] = (base << BASE_SHIFT) | (symbol << SYMBOL_SHIFT) | width;
    }
  }

  /** Returns {@code count} entries for {@link #getSymbol}, valid until the next call. */
  int[] decode(ByteInput input, int count) {
    if (entries.length < count + SymbolEncoder.STATE_COUNT) {
      entries = new int[count + SymbolEncoder.STATE_COUNT];
    }
    int bitCount = decodeEntries(input.data, input.position, table, stateBits, entries, count);
    input.skipBytes(Math.ceilDiv(bitCount, Byte.SIZE));
    return entries;
  }

  /** Returns the number of bits read. The four states are locals so that they stay in registers. */
  private static int decodeEntries(
      byte[] data, int start, int[] table, int stateBits, int[] output, int count) {
    long bits = BitPacking.loadBits(data, start, 0);
    int stateMask = (1 << stateBits) - 1;
    int state0 = (int) bits & stateMask;
    int state1 = (int) (bits >>> stateBits) & stateMask;
    int state2 = (int) (bits >>> (2 * stateBits)) & stateMask;
    int state3 = (int) (bits >>> (3 * stateBits)) & stateMask;
    int bitOffset = 4 * stateBits;
    for (int i = 0; i < count; i += 4) {
      bits = BitPacking.loadBits(data, start, bitOffset);
      int entry0 = table[state0];
      int entry1 = table[state1];
      int entry2 = table[state2];
      int entry3 = table[state3];
      output[i] = entry0;
      output[i + 1] = entry1;
      output[i + 2] = entry2;
      output[i + 3] = entry3;
      int end0 = entry0 & WIDTH_MASK;
      int end1 = end0 + (entry1 & WIDTH_MASK);
      int end2 = end1 + (entry2 & WIDTH_MASK);
      bitOffset += end2 + (entry3 & WIDTH_MASK);
      state0 = getNextState(entry0, bits);
      state1 = getNextState(entry1, bits >>> end0);
      state2 = getNextState(entry2, bits >>> end1);
      state3 = getNextState(entry3, bits >>> end2);
    }
    return bitOffset;
  }

  private static int getNextState(int entry, long bits) {
    return (entry >>> BASE_SHIFT) + ((int) bits & ((1 << (entry & WIDTH_MASK)) - 1));
  }
}
