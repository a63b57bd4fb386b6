package dev.trivet.columnar.encoding;

import java.util.Arrays;

/**
 * Encodes keys whose order does not matter, in about {@code log2(range / count) + 2} bits each.
 *
 * <p>This is the Elias-Fano layout: the keys' high bits in unary, and their low bits verbatim. It
 * needs the keys ordered only by their high bits, so one pass of a counting sort suffices, where
 * {@link LongSetCodec} needs a full sort. Equal keys that become adjacent are encoded once. Keys
 * from a narrow range need no sort: a bitmap gives their ranks, and removes all duplicates.
 */
public final class KeySetCodec {
  public static final int MAX_KEY_COUNT = 1 << Character.SIZE;

  private int[] cellStarts = new int[0];
  private char[] inputIndexes = new char[0];
  private long[] values = new long[0];
  private long[] bitmap = new long[0];
  private long[] presentKeys = new long[0];

  /**
   * Appends 1 to {@link #MAX_KEY_COUNT} non-negative keys, and returns the index of each among the
   * decoded keys.
   */
  public char[] encodeKeys(long[] keys, int count, ByteOutput output) {
    reserveKeys(count);
    long minimum = keys[0];
    long maximum = minimum;
    for (int i = 1; i < count; i++) {
      minimum = Math.min(minimum, keys[i]);
      maximum = Math.max(maximum, keys[i]);
    }
    long range = maximum - minimum;
    char[] decodedIndexes = new char[count];
    Arrays.fill(bitmap, 0);
    int distinctCount;
    int lowBitCount;
    if (range / Long.SIZE < count) {
      distinctCount = markKeys(keys, count, minimum, (int) (range / Long.SIZE) + 1);
      lowBitCount = getLowBitCount(range, distinctCount);
      rankKeys(keys, minimum, lowBitCount, decodedIndexes);
    } else {
      lowBitCount = getLowBitCount(range, count);
      countCells(keys, count, minimum, lowBitCount, (int) (range >>> lowBitCount) + 1);
      sortByCell(keys, count, minimum, lowBitCount);
      distinctCount = splitKeys(count, lowBitCount, decodedIndexes);
    }
    int wordCount = Math.ceilDiv((int) (range >>> lowBitCount) + 1 + distinctCount, Long.SIZE);
    output.writeVarLong(distinctCount);
    output.writeVarLong(wordCount);
    output.writeVarLong(minimum);
    output.writeByte(lowBitCount);
    output.writeFields(values, 0, distinctCount, 0, lowBitCount);
    output.writeFields(bitmap, 0, wordCount, 0, Long.SIZE);
    output.writePadding();
    return decodedIndexes;
  }

  /** Decodes into {@link #getDecodedKeys}, and returns the key count. */
  public int decodeKeys(ByteInput input) {
    int count = input.readVarInt();
    int wordCount = input.readVarInt();
    long minimum = input.readVarLong();
    int lowBitCount = input.readByte();
    reserveKeys(count);
    long[] keys = values;
    BitPacking.unpack(input, lowBitCount, minimum, keys, 0, count);
    for (int word = 0, index = 0; word < wordCount; word++) {
      for (long bits = input.readBits(Long.SIZE); bits != 0; bits &= bits - 1, index++) {
        int cell = word * Long.SIZE + Long.numberOfTrailingZeros(bits) - index;
        keys[index] += (long) cell << lowBitCount;
      }
    }
    return count;
  }

  /** Returns an array that is valid until the next call of another method. */
  public long[] getDecodedKeys() {
    return values;
  }

  private static int getLowBitCount(long range, int count) {
    return Math.max(0, BitPacking.getWidth(range) - BitPacking.getWidth(count));
  }

  /** Sets each key's bit and the rank of each word's first key, and returns the distinct count. */
  private int markKeys(long[] keys, int count, long minimum, int wordCount) {
    if (presentKeys.length < wordCount) {
      presentKeys = new long[wordCount + wordCount / 4];
    }
    long[] words = presentKeys;
    Arrays.fill(words, 0, wordCount, 0);
    for (int i = 0; i < count; i++) {
      int value = (int) (keys[i] - minimum);
      words[value >>> 6] |= 1L << value;
    }
    int rank = 0;
    for (int word = 0; word < wordCount; word++) {
      cellStarts[word] = rank;
      rank += Long.bitCount(words[word]);
    }
    return rank;
  }

  /** Like {@link #splitKeys}, after {@link #markKeys}. */
  private void rankKeys(long[] keys, long minimum, int lowBitCount, char[] decodedIndexes) {
    int lowMask = (1 << lowBitCount) - 1;
    for (int i = 0; i < decodedIndexes.length; i++) {
      int value = (int) (keys[i] - minimum);
      int index = cellStarts[value >>> 6] + Long.bitCount(presentKeys[value >>> 6] << ~value) - 1;
      decodedIndexes[i] = (char) index;
      values[index] = value & lowMask;
      int bit = (value >>> lowBitCount) + index;
      bitmap[bit >>> 6] |= 1L << bit;
    }
  }

  private void countCells(long[] keys, int count, long minimum, int lowBitCount, int cellCount) {
    int[] starts = cellStarts;
    Arrays.fill(starts, 0, cellCount, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) ((keys[i] - minimum) >>> lowBitCount)]++;
    }
    for (int cell = 0, start = 0; cell < cellCount; cell++) {
      int keyCount = starts[cell];
      starts[cell] = start;
      start += keyCount;
    }
  }

  private void sortByCell(long[] keys, int count, long minimum, int lowBitCount) {
    for (int i = 0; i < count; i++) {
      long value = keys[i] - minimum;
      int position = cellStarts[(int) (value >>> lowBitCount)]++;
      values[position] = value;
      inputIndexes[position] = (char) i;
    }
  }

  /** Moves each distinct value's high bits to the bitmap, and returns the number of values. */
  private int splitKeys(int count, int lowBitCount, char[] decodedIndexes) {
    long lowMask = (1L << lowBitCount) - 1;
    long previous = -1;
    int index = -1;
    for (int position = 0; position < count; position++) {
      long value = values[position];
      long difference = value ^ previous;
      index += (int) ((difference | -difference) >>> (Long.SIZE - 1));
      previous = value;
      decodedIndexes[inputIndexes[position]] = (char) index;
      values[index] = value & lowMask;
      int bit = (int) (value >>> lowBitCount) + index;
      bitmap[bit >>> 6] |= 1L << bit;
    }
    return index + 1;
  }

  private void reserveKeys(int count) {
    if (values.length < count) {
      int capacity = count + count / 4;
      values = new long[capacity];
      inputIndexes = new char[capacity];
      cellStarts = new int[2 * capacity];
      bitmap = new long[Math.ceilDiv(3 * capacity, Long.SIZE)];
    }
  }
}
