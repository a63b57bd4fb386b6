package dev.trivet.columnar.encoding;

import dev.trivet.columnar.RowLayout;

/** Stores the words of packed rows without any unused bit, and reads rows back by their index. */
public final class BitRowCodec {
  private BitRowCodec() {}

  public static void encodeRows(RowLayout layout, long[][] words, int rowCount, ByteOutput output) {
    if (words.length == 1) {
      output.writeFields(words[0], rowCount, 0, layout.getWordBits(0));
    } else {
      for (int row = 0; row < rowCount; row++) {
        for (int word = 0; word < words.length; word++) {
          output.writeBits(words[word][row], layout.getWordBits(word));
        }
      }
      output.flushBits();
    }
    output.writePadding();
  }

  /** Sets row {@code i} of {@code words} to row {@code rows[i]} of {@code inputs[sources[i]]}. */
  public static void gatherRows(
      RowLayout layout, byte[][] inputs, int[] sources, int[] rows, int count, long[][] words) {
    int rowBitCount = layout.getBitCount();
    for (int word = 0, firstBit = 0; word < words.length; word++) {
      int width = layout.getWordBits(word);
      long[] output = words[word];
      for (int i = 0; i < count; i++) {
        output[i] =
            BitPacking.readField(inputs[sources[i]], 0, rows[i] * rowBitCount + firstBit, width);
      }
      firstBit += width;
    }
  }
}
