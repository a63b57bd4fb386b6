package dev.trivet.columnar.encoding;

import static dev.trivet.columnar.encoding.RankClasses.CODED_SELECTOR_BITS;
import static dev.trivet.columnar.encoding.RankEncoder.GROUP_ROW_COUNT;

import dev.trivet.columnar.LongVector;

/**
 * Decodes what {@link RankEncoder} wrote. A group's selectors give a mask, with which one {@link
 * Long#expand} spreads its four offsets over the 16-bit fields of a word.
 */
final class RankDecoder implements ValueDecoder {
  /** A pair is the selectors of two rows, in one byte. */
  private static final int PAIR_COUNT = 1 << Byte.SIZE;

  private static final int PAIR_MASK = PAIR_COUNT - 1;
  private static final int CODED_PAIR_BITS = 2 * CODED_SELECTOR_BITS;
  private static final int FIELD_BITS = Character.SIZE;
  private static final long LOW_HALF_MASK = 0xFFFF_FFFFL;

  private final SymbolDecoder symbolDecoder = new SymbolDecoder();
  private final BinDecoder listDecoder = new BinDecoder();

  /**
   * Each pair's two offset masks in the low half, and its classes' first ranks in the high half.
   */
  private final long[] pairs = new long[PAIR_COUNT];

  /** Each pair's two values, unless a class {@link #hasOffsets}. */
  private final long[] pairValues = new long[2 * PAIR_COUNT];

  private final boolean[] pairNulls = new boolean[2 * PAIR_COUNT];
  private long[] valuesByRank = new long[0];
  private boolean isEntropyCoded;
  private boolean hasNulls;
  private boolean hasOffsets;

  private byte[] decodedPairs = new byte[0];
  private long[] groupRanks = new long[0];
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];

  @Override
  public void readModel(ByteInput input, boolean hasNulls) {
    this.hasNulls = hasNulls;
    int classCount = input.readByte();
    int[] firstRanks = new int[classCount + 1];
    for (int index = 0; index < classCount; index++) {
      firstRanks[index + 1] = firstRanks[index] + (1 << input.readByte());
    }
    int selectorBits = input.readByte();
    hasOffsets = firstRanks[classCount] > classCount;
    isEntropyCoded = selectorBits == CODED_SELECTOR_BITS;
    if (isEntropyCoded) {
      symbolDecoder.setModel(
          SymbolWeights.read(input, RankEncoder.countSymbols(classCount)),
          symbol -> toSelectors(symbol, classCount));
    }
    readDictionary(input, firstRanks.clone());
    fillPairs(firstRanks, selectorBits);
  }

  @Override
  public boolean isConstant() {
    return false;
  }

  @Override
  public LongVector readValues(ByteInput input, PageRows rows) {
    int groupCount = Math.ceilDiv(rows.rowCount(), GROUP_ROW_COUNT);
    if (groupRanks.length < groupCount) {
      decodedPairs = new byte[2 * groupCount];
      groupRanks = new long[groupCount];
      values = new long[groupCount * GROUP_ROW_COUNT];
      nulls = new boolean[values.length];
    }
    byte[] pagePairs = isEntropyCoded ? decodedPairs : input.data;
    int pairStart = isEntropyCoded ? 0 : input.position;
    if (isEntropyCoded) {
      splitLabels(symbolDecoder.decode(input, groupCount), decodedPairs, groupCount);
    } else {
      input.skipBytes(2 * groupCount);
    }
    if (rows.isVerySparse()) {
      expandRanks(pagePairs, pairStart, groupCount, input);
      lookUpSelected(rows.selection(), rows.selectedCount());
      return new LongVector(values, hasNulls ? nulls : null);
    }
    if (hasOffsets) {
      expandRanks(pagePairs, pairStart, groupCount, input);
      lookUpRanks(groupRanks, valuesByRank, values, groupCount);
    } else {
      lookUpPairs(pagePairs, pairStart, 2 * groupCount);
    }
    if (hasNulls) {
      flagNulls(pagePairs, pairStart, 2 * groupCount);
    }
    return new LongVector(values, hasNulls ? nulls : null);
  }

  private void fillPairs(int[] firstRanks, int selectorBits) {
    for (int second = 0; second + 1 < firstRanks.length; second++) {
      for (int first = 0; first + 1 < firstRanks.length; first++) {
        int pair = (second << selectorBits) | first;
        pairs[pair] =
            (describeClass(firstRanks, second) << FIELD_BITS) | describeClass(firstRanks, first);
        pairValues[2 * pair] = valuesByRank[firstRanks[first]];
        pairValues[2 * pair + 1] = valuesByRank[firstRanks[second]];
        pairNulls[2 * pair] = first == 0;
        pairNulls[2 * pair + 1] = second == 0;
      }
    }
  }

  private static long describeClass(int[] firstRanks, int index) {
    return ((long) firstRanks[index] << Integer.SIZE)
        | (firstRanks[index + 1] - firstRanks[index] - 1);
  }

  /** Converts the digits of {@code symbol} in base {@code classCount} to bit fields. */
  private static int toSelectors(int symbol, int classCount) {
    int selectors = 0;
    for (int digits = symbol, shift = 0;
        digits > 0;
        digits /= classCount, shift += CODED_SELECTOR_BITS) {
      selectors |= (digits % classCount) << shift;
    }
    return selectors;
  }

  /** Advances each class's element of {@code nextRanks} over the class's values. */
  private void readDictionary(ByteInput input, int[] nextRanks) {
    int count = input.readVarInt();
    if (valuesByRank.length <= count) {
      valuesByRank = new long[count + 1];
    }
    valuesByRank[0] = 0; // The value of NULL.
    long[] classes = listDecoder.readList(input, count);
    char[] ranks = new char[count];
    for (int index = 0; index < count; index++) {
      ranks[index] = (char) nextRanks[(int) classes[index]]++;
    }
    long[] distances = listDecoder.readList(input, count);
    long value = 0;
    for (int index = 0; index < count; index++) {
      value += distances[index];
      valuesByRank[ranks[index]] = value;
    }
  }

  private static void splitLabels(int[] entries, byte[] output, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      int label = SymbolDecoder.getLabel(entries[group]);
      output[2 * group] = (byte) (label & ((1 << CODED_PAIR_BITS) - 1));
      output[2 * group + 1] = (byte) (label >>> CODED_PAIR_BITS);
    }
  }

  private void expandRanks(byte[] pagePairs, int start, int groupCount, ByteInput offsets) {
    long[] table = pairs;
    long[] output = groupRanks;
    byte[] data = offsets.data;
    long bitPosition = (long) offsets.position * Byte.SIZE;
    for (int group = 0; group < groupCount; group++) {
      long low = table[pagePairs[start + 2 * group] & PAIR_MASK];
      long high = table[pagePairs[start + 2 * group + 1] & PAIR_MASK];
      long mask = (high << Integer.SIZE) | (low & LOW_HALF_MASK);
      long firstRanks = (high & ~LOW_HALF_MASK) | (low >>> Integer.SIZE);
      long bits =
          (long) BitPacking.LONG_VIEW.get(data, (int) (bitPosition >>> 3)) >>> (bitPosition & 7);
      output[group] = firstRanks + Long.expand(bits, mask);
      bitPosition += Long.bitCount(mask);
    }
    offsets.position = (int) Math.ceilDiv(bitPosition, Byte.SIZE);
  }

  private static void lookUpRanks(long[] groups, long[] dictionary, long[] output, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      long ranks = groups[group];
      int row = group * GROUP_ROW_COUNT;
      output[row] = dictionary[(char) ranks];
      output[row + 1] = dictionary[(int) ranks >>> FIELD_BITS];
      output[row + 2] = dictionary[(char) (ranks >>> (2 * FIELD_BITS))];
      output[row + 3] = dictionary[(int) (ranks >>> (3 * FIELD_BITS))];
    }
  }

  private void lookUpSelected(int[] selection, int selectedCount) {
    for (int i = 0; i < selectedCount; i++) {
      int row = selection[i];
      // A shift uses only the low six bits of its distance, which select the row's field.
      int rank = (char) (groupRanks[row >>> 2] >>> (row * FIELD_BITS));
      values[row] = valuesByRank[rank];
      nulls[row] = rank == 0;
    }
  }

  private void lookUpPairs(byte[] pagePairs, int start, int pairCount) {
    long[] table = pairValues;
    long[] output = values;
    for (int i = 0; i < pairCount; i++) {
      int index = 2 * (pagePairs[start + i] & PAIR_MASK);
      output[2 * i] = table[index];
      output[2 * i + 1] = table[index + 1];
    }
  }

  private void flagNulls(byte[] pagePairs, int start, int pairCount) {
    boolean[] table = pairNulls;
    boolean[] output = nulls;
    for (int i = 0; i < pairCount; i++) {
      int index = 2 * (pagePairs[start + i] & PAIR_MASK);
      output[2 * i] = table[index];
      output[2 * i + 1] = table[index + 1];
    }
  }
}
