package dev.trivet.columnar.encoding;

import java.util.function.IntUnaryOperator;

/** Decodes what {@link SymbolEncoder} wrote. Its table and output are reused between models. */
final class SymbolDecoder {
  /** The largest label of a symbol. */
  static final int MAX_LABEL = (1 << SymbolWeights.MAX_STATE_BITS) - 1;

  // A table entry holds, from the low end: the refill width, the label, the next state's base. A
  // shift uses only the low bits of its distance, so the entry itself serves as the width.
  private static final int LABEL_SHIFT = 6;
  private static final int WIDTH_MASK = (1 << LABEL_SHIFT) - 1;
  private static final int BASE_SHIFT = LABEL_SHIFT + SymbolWeights.MAX_STATE_BITS;

  private static final int RANK_SHIFT = SymbolWeights.MAX_STATE_BITS;
  private static final int LINE_BYTES = 64;
  private static final int INTS_PER_LINE = LINE_BYTES / Integer.BYTES;

  private int[] table = new int[0];
  private int[] entries = new int[0];
  private int stateBits;
  private float bytesPerSymbol;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchedSum;

  /** Returns the label of the symbol in an element of {@link #decode}'s result. */
  static int getLabel(int entry) {
    return (entry >>> LABEL_SHIFT) & MAX_LABEL;
  }

  /** Prepares to decode each symbol as its label. Overwrites the weights of {@code model}. */
  void setModel(SymbolWeights model, IntUnaryOperator labels) {
    stateBits = model.stateBits();
    int stateCount = 1 << stateBits;
    if (table.length < stateCount) {
      table = new int[stateCount];
    }
    model.spreadSymbols(table);
    // Each symbol's next rank, above its label.
    int[] counters = model.weights();
    for (int symbol = 0; symbol < counters.length; symbol++) {
      counters[symbol] = (counters[symbol] << RANK_SHIFT) | labels.applyAsInt(symbol);
    }
    int[] states = table;
    int widthSum = 0;
    for (int state = 0; state < stateCount; state++) {
      int counter = counters[states[state]];
      counters[states[state]] = counter + (1 << RANK_SHIFT);
      int rank = counter >>> RANK_SHIFT;
      int width = Integer.numberOfLeadingZeros(rank) - Integer.numberOfLeadingZeros(stateCount);
      int base = (rank << width) - stateCount;
      states[state] = (base << BASE_SHIFT) | ((counter & MAX_LABEL) << LABEL_SHIFT) | width;
      widthSum += width;
    }
    bytesPerSymbol = (float) widthSum / stateCount / Byte.SIZE;
  }

  /** Returns {@code count} entries for {@link #getLabel}, valid until the next call. */
  int[] decode(ByteInput input, int count) {
    if (entries.length < count + SymbolEncoder.STATE_COUNT) {
      entries = new int[count + SymbolEncoder.STATE_COUNT];
    }
    if (count >= (1 << stateBits) / INTS_PER_LINE) {
      prefetchedSum = prefetchLines(input.data, input.position, (int) (count * bytesPerSymbol));
    }
    int bitCount = decodeEntries(input.data, input.position, table, stateBits, entries, count);
    input.skipBytes(Math.ceilDiv(bitCount, Byte.SIZE));
    return entries;
  }

  /**
   * Loads the table and the input into the CPU cache, from which joins evict them between pages.
   * These loads overlap; the decoder's depend on each other, so it would wait for each miss.
   */
  private int prefetchLines(byte[] data, int start, int length) {
    int sum = 0;
    int end = start + Math.min(length, data.length - start);
    for (int offset = start; offset < end; offset += LINE_BYTES) {
      sum += data[offset];
    }
    int[] states = table;
    for (int state = 0; state < 1 << stateBits; state += INTS_PER_LINE) {
      sum += states[state];
    }
    return sum;
  }

  /** Returns the number of bits read. */
  private static int decodeEntries(
      byte[] data, int start, int[] table, int stateBits, int[] output, int count) {
    long bits = BitPacking.loadBits(data, start, 0);
    int stateMask = (1 << stateBits) - 1;
    int entry0 = table[(int) bits & stateMask];
    int entry1 = table[(int) (bits >>> stateBits) & stateMask];
    int entry2 = table[(int) (bits >>> (2 * stateBits)) & stateMask];
    int entry3 = table[(int) (bits >>> (3 * stateBits)) & stateMask];
    long bitPosition = (long) start * Byte.SIZE + 4L * stateBits;
    for (int i = 0; i < count; i += 4) {
      bits = (long) BitPacking.LONG_VIEW.get(data, (int) (bitPosition >>> 3)) >>> (bitPosition & 7);
      output[i] = entry0;
      output[i + 1] = entry1;
      output[i + 2] = entry2;
      output[i + 3] = entry3;
      bitPosition += (entry0 + entry1 + entry2 + entry3) & WIDTH_MASK;
      // Each entry is replaced as soon as it is used, so that all four stay in registers.
      int state = getNextState(entry0, bits);
      bits >>>= entry0;
      entry0 = table[state];
      state = getNextState(entry1, bits);
      bits >>>= entry1;
      entry1 = table[state];
      state = getNextState(entry2, bits);
      bits >>>= entry2;
      entry2 = table[state];
      entry3 = table[getNextState(entry3, bits)];
    }
    return (int) (bitPosition - (long) start * Byte.SIZE);
  }

  private static int getNextState(int entry, long bits) {
    return (entry >>> BASE_SHIFT) + ((int) bits & ~(-1 << entry));
  }
}
