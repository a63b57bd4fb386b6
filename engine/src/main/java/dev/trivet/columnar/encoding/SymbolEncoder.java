package dev.trivet.columnar.encoding;

/**
 * Entropy-codes symbols with tabled asymmetric numeral systems (tANS), which unlike a Huffman code
 * spends less than a bit on a very frequent symbol. Symbol {@code i} uses state {@code i % 4}, so
 * that {@link SymbolDecoder} has four independent chains of table lookups.
 */
final class SymbolEncoder {
  static final int STATE_COUNT = 4;

  private final int stateBits;
  private final int[] weights;
  private final int[] firstTransitions;
  private final int[] transitions;

  SymbolEncoder(SymbolWeights model) {
    stateBits = model.stateBits();
    weights = model.weights();
    firstTransitions = new int[weights.length];
    for (int symbol = 1; symbol < weights.length; symbol++) {
      firstTransitions[symbol] = firstTransitions[symbol - 1] + weights[symbol - 1];
    }
    int[] stateSymbols = new int[1 << stateBits];
    model.spreadSymbols(stateSymbols);
    transitions = new int[stateSymbols.length];
    int[] nextTransitions = firstTransitions.clone();
    for (int state = 0; state < stateSymbols.length; state++) {
      transitions[nextTransitions[stateSymbols[state]]++] = stateSymbols.length + state;
    }
  }

  /** Writes {@code symbols} from {@code start} up to {@code end}, which is above {@code start}. */
  void encode(short[] symbols, int start, int end, ByteOutput output) {
    int count = Math.ceilDiv(end - start, STATE_COUNT) * STATE_COUNT;
    long[] fields = output.getFieldBuffer(count);
    int firstState = 1 << stateBits;
    int[] states = {firstState, firstState, firstState, firstState};
    // The decoder undoes these steps last to first, so they run backward and are written forward.
    for (int i = count - 1; i >= 0; i--) {
      int symbol = symbols[Math.min(start + i, end - 1)];
      int state = states[i & (STATE_COUNT - 1)];
      int weight = weights[symbol];
      int width = Integer.numberOfLeadingZeros(weight) - Integer.numberOfLeadingZeros(state);
      width -= ((state >>> width) - weight) >>> 31;
      fields[i] = ((state & ((1L << width) - 1)) << ByteOutput.TAG_BITS) | width;
      states[i & (STATE_COUNT - 1)] =
          transitions[firstTransitions[symbol] + (state >>> width) - weight];
    }
    for (int state : states) {
      output.writeBits(state - firstState, stateBits);
    }
    output.writeTaggedFields(fields, count);
    output.flushBits();
  }
}
