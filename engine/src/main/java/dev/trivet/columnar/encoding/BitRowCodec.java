package dev.trivet.columnar.encoding;

import dev.trivet.columnar.RowLayout;

/**
 * Stores the words of packed rows without any unused bit, and reads rows back by their index. The
 * low {@code skippedBitCount} bits of word 0 are not stored, and are read as zeros.
 */
public record BitRowCodec(RowLayout layout, int skippedBitCount) {
  public int getRowBitCount() {
    return layout.getBitCount() - skippedBitCount;
  }

  /** Appends the rows, and overwrites {@code words}. */
  public void encodeRows(long[][] words, int rowCount, ByteOutput output) {
    output.writeVarLong(rowCount);
    for (int word = 0; word < words.length; word++) {
      int width = getWidth(word);
      extractFields(words[word], rowCount, getShift(word), -1L >>> -width);
      output.writeFields(words[word], 0, rowCount, 0, width);
    }
    output.writePadding();
  }

  /**
   * Sets row {@code i} of {@code words} to row {@code rows[start + i]} of {@code source}, which
   * does not advance.
   */
  public void gatherRows(ByteInput source, char[] rows, int start, int count, long[][] words) {
    byte[] encoded = source.data;
    ByteInput input = new ByteInput(encoded, source.position);
    int rowCount = input.readVarInt();
    int offset = input.getPosition();
    for (int word = 0; word < words.length; word++) {
      int width = getWidth(word);
      int shift = getShift(word);
      long[] output = words[word];
      if (width <= BitPacking.MAX_SINGLE_LOAD_WIDTH) {
        long mask = (1L << width) - 1;
        for (int i = 0; i < count; i++) {
          output[i] =
              (BitPacking.loadBits(encoded, offset, rows[start + i] * width) & mask) << shift;
        }
      } else {
        for (int i = 0; i < count; i++) {
          output[i] =
              BitPacking.readField(encoded, offset, rows[start + i] * width, width) << shift;
        }
      }
      offset += Math.ceilDiv(rowCount * width, Byte.SIZE);
    }
  }

  private int getShift(int word) {
    return word == 0 ? skippedBitCount : 0;
  }

  private int getWidth(int word) {
    return layout.getWordBits(word) - getShift(word);
  }

  private static void extractFields(long[] words, int count, int shift, long mask) {
    for (int i = 0; i < count; i++) {
      words[i] = (words[i] >>> shift) & mask;
    }
  }
}
