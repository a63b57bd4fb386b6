package dev.trivet.columnar.encoding;

/**
 * Entropy-codes symbols with tabled asymmetric numeral systems (tANS), which unlike a Huffman code
 * spends less than a bit on a very frequent symbol. Symbol {@code i} uses state {@code i % 4}, so
 * that {@link SymbolDecoder} has four independent chains of table lookups.
 */
final class SymbolEncoder {
  static final int STATE_COUNT = 4;

  /** States are below this power of two. */
  private static final int WIDTH_SHIFT = 16;

  private final int stateBits;

  /**
   * For each symbol, in the high half: the number that, added to a state and shifted by {@link
   * #WIDTH_SHIFT}, gives the count of the bits to write. In the low half: the number that, added to
   * the remaining bits, gives an index into {@link #transitions}.
   */
  private final long[] steps;

  private final short[] transitions;

  SymbolEncoder(SymbolWeights model) {
    stateBits = model.stateBits();
    int[] weights = model.weights();
    steps = new long[weights.length];
    int[] nextTransitions = new int[weights.length];
    for (int symbol = 0, first = 0; symbol < weights.length; first += weights[symbol++]) {
      int maxWidth = stateBits + 1 - BitPacking.getWidth(weights[symbol]);
      long widthOffset = ((long) maxWidth << WIDTH_SHIFT) - ((long) weights[symbol] << maxWidth);
      steps[symbol] =
          (widthOffset << Integer.SIZE) | Integer.toUnsignedLong(first - weights[symbol]);
      nextTransitions[symbol] = first;
    }
    int[] stateSymbols = new int[1 << stateBits];
    model.spreadSymbols(stateSymbols);
    transitions = new short[stateSymbols.length];
    for (int state = 0; state < stateSymbols.length; state++) {
      transitions[nextTransitions[stateSymbols[state]]++] = (short) (stateSymbols.length + state);
    }
  }

  /** Writes {@code symbols} from {@code start} up to {@code end}, which is above {@code start}. */
  void encode(short[] symbols, int start, int end, ByteOutput output) {
    int groupCount = Math.ceilDiv(end - start, STATE_COUNT);
    long[] fields = output.getFieldBuffer(groupCount);
    int firstState = 1 << stateBits;
    int[] states = {firstState, firstState, firstState, firstState};
    // The decoder undoes these steps last to first, so they run backward and are written forward.
    short[] lastGroup = new short[STATE_COUNT];
    for (int i = 0; i < STATE_COUNT; i++) {
      lastGroup[i] = symbols[Math.min(start + (groupCount - 1) * STATE_COUNT + i, end - 1)];
    }
    encodeGroups(lastGroup, 0, 1, states, fields);
    fields[groupCount - 1] = fields[0];
    encodeGroups(symbols, start, groupCount - 1, states, fields);
    for (int state : states) {
      output.writeBits(state - firstState, stateBits);
    }
    output.writeTaggedFields(fields, 0, groupCount);
    output.flushBits();
  }

  /** Gives each group of four symbols one tagged field. */
  private void encodeGroups(
      short[] symbols, int start, int groupCount, int[] states, long[] fields) {
    int mask = transitions.length - 1;
    int state0 = states[0];
    int state1 = states[1];
    int state2 = states[2];
    int state3 = states[3];
    for (int group = groupCount - 1; group >= 0; group--) {
      int row = start + group * STATE_COUNT;
      long step3 = steps[symbols[row + 3]];
      int width3 = (state3 + (int) (step3 >> Integer.SIZE)) >> WIDTH_SHIFT;
      long bits = state3 & ((1 << width3) - 1);
      state3 = transitions[((state3 >>> width3) + (int) step3) & mask];
      long step2 = steps[symbols[row + 2]];
      int width2 = (state2 + (int) (step2 >> Integer.SIZE)) >> WIDTH_SHIFT;
      bits = (bits << width2) | (state2 & ((1 << width2) - 1));
      state2 = transitions[((state2 >>> width2) + (int) step2) & mask];
      long step1 = steps[symbols[row + 1]];
      int width1 = (state1 + (int) (step1 >> Integer.SIZE)) >> WIDTH_SHIFT;
      bits = (bits << width1) | (state1 & ((1 << width1) - 1));
      state1 = transitions[((state1 >>> width1) + (int) step1) & mask];
      long step0 = steps[symbols[row]];
      int width0 = (state0 + (int) (step0 >> Integer.SIZE)) >> WIDTH_SHIFT;
      bits = (bits << width0) | (state0 & ((1 << width0) - 1));
      state0 = transitions[((state0 >>> width0) + (int) step0) & mask];
      fields[group] = (bits << ByteOutput.TAG_BITS) | (width0 + width1 + width2 + width3);
    }
    states[0] = state0;
    states[1] = state1;
    states[2] = state2;
    states[3] = state3;
  }
}
