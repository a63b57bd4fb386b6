package dev.trivet.columnar.encoding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The probabilities of an entropy coder's symbols: {@code weights[symbol]} of the coder's {@code
 * 2^stateBits} states belong to a symbol.
 */
record SymbolWeights(int stateBits, int[] weights) {
  /** Four states are refilled from one 57-bit load, and a decoding table fits 32 KB. */
  static final int MAX_STATE_BITS = 13;

  static final int MAX_SYMBOL_COUNT = 1 << (MAX_STATE_BITS - 1);
  private static final int MIN_STATE_BITS = 4;
  private static final int SMALL_ALPHABET_STATE_BITS = 10;

  /** Returns the weights that best approximate {@code counts}, of which at least one is not 0. */
  static SymbolWeights fromCounts(int[] counts) {
    long total = Arrays.stream(counts).asLongStream().sum();
    long symbolCount = Arrays.stream(counts).filter(count -> count > 0).count();
    int preferredBits = Math.max(BitPacking.getWidth(symbolCount) + 3, SMALL_ALPHABET_STATE_BITS);
    // Building a table costs time per state, so a short input gets a small one.
    int affordableBits =
        Math.max(BitPacking.getWidth(symbolCount) + 1, BitPacking.getWidth(total) - 3);
    int stateBits =
        Math.clamp(Math.min(preferredBits, affordableBits), MIN_STATE_BITS, MAX_STATE_BITS);
    int[] weights = new int[counts.length];
    for (int symbol = 0; symbol < counts.length; symbol++) {
      int share = (int) Math.round((double) counts[symbol] * (1 << stateBits) / total);
      weights[symbol] = counts[symbol] == 0 ? 0 : Math.max(1, share);
    }
    correctRounding(counts, weights, (1 << stateBits) - Arrays.stream(weights).sum());
    return new SymbolWeights(stateBits, weights);
  }

  static SymbolWeights read(ByteInput input, int symbolCount) {
    int stateBits = input.readByte();
    int[] weights = new int[symbolCount];
    for (int symbol = 0; symbol < symbolCount; symbol++) {
      weights[symbol] = (int) input.readGamma();
    }
    input.alignToByte();
    return new SymbolWeights(stateBits, weights);
  }

  void write(ByteOutput output) {
    output.writeByte(stateBits);
    for (int weight : weights) {
      output.writeGamma(weight);
    }
    output.flushBits();
  }

  /** Returns the expected value of a quantity of which each symbol has one element. */
  double computeMean(byte[] quantities) {
    long sum = 0;
    for (int symbol = 0; symbol < weights.length; symbol++) {
      sum += (long) weights[symbol] * quantities[symbol];
    }
    return (double) sum / (1 << stateBits);
  }

  /** Writes each state's symbol to {@code symbols}, scattering a symbol over the whole table. */
  void spreadSymbols(int[] symbols) {
    int stateCount = 1 << stateBits;
    int step = (stateCount >>> 1) + (stateCount >>> 3) + 3; // Odd, so it visits every state.
    int state = 0;
    for (int symbol = 0; symbol < weights.length; symbol++) {
      for (int i = 0; i < weights[symbol]; i++) {
        symbols[state] = symbol;
        state = (state + step) & (stateCount - 1);
      }
    }
  }

  /** Adds {@code difference} to the sum of the weights, one state at a time, at the least cost. */
  private static void correctRounding(int[] counts, int[] weights, int difference) {
    int step = Integer.signum(difference);
    PriorityQueue<Integer> candidates =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                symbol -> -step * (double) counts[symbol] / (weights[symbol] + step * 0.5)));
    for (int symbol = 0; step != 0 && symbol < counts.length; symbol++) {
      if (counts[symbol] > 0 && weights[symbol] + step > 0) {
        candidates.add(symbol);
      }
    }
    for (int i = 0; i < Math.abs(difference); i++) {
      int symbol = candidates.remove();
      weights[symbol] += step;
      if (weights[symbol] + step > 0) {
        candidates.add(symbol);
      }
    }
  }
}
